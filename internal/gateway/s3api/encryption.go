package s3api

import (
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

func (x *exchange) getBucketEncryption() error {
	if err := x.backend.HeadBucket(x.Context, x.Bucket); err != nil {
		return err
	}
	document := x.startXML("ServerSideEncryptionConfiguration")
	document.OpenElement("Rule")
	document.OpenElement("ApplyServerSideEncryptionByDefault")
	document.AddText("SSEAlgorithm", model.EncryptionAlgorithm)
	document.CloseElement("ApplyServerSideEncryptionByDefault")
	document.AddBoolean("BucketKeyEnabled", false)
	document.CloseElement("Rule")
	document.Finish()
	return nil
}

func (x *exchange) putBucketEncryption() error {
	var request struct {
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Rules   []struct {
			Default *struct{ SSEAlgorithm, KMSMasterKeyID string } `xml:"ApplyServerSideEncryptionByDefault"`
			// BucketKeyEnabled has a meaning only for KMS.
			BucketKeyEnabled bool
			BlockedTypes     []string        `xml:"BlockedEncryptionTypes>EncryptionType"`
			Unknown          []s3xml.Element `xml:",any"`
		} `xml:"Rule"`
	}
	if err := x.readXML(&request); err != nil {
		return err
	}
	if len(request.Rules) != 1 {
		return model.ErrMalformedXML.WithMessage("The configuration has %d rules, not 1.", len(request.Rules))
	}
	switch rule := request.Rules[0]; {
	case len(rule.Unknown) > 0:
		return s3xml.RejectElements(rule.Unknown)
	case rule.Default != nil && (rule.Default.SSEAlgorithm != model.EncryptionAlgorithm || rule.Default.KMSMasterKeyID != ""):
		return model.ErrNotImplemented.WithMessage("The only supported SSEAlgorithm is %s, without a KMS key.", model.EncryptionAlgorithm)
	case slices.ContainsFunc(rule.BlockedTypes, func(blocked string) bool { return blocked != "SSE-C" }):
		return model.ErrNotImplemented.WithMessage("SSE-C is always blocked.")
	}
	return x.backend.HeadBucket(x.Context, x.Bucket)
}

func (x *exchange) deleteBucketEncryption() error {
	x.response.Status = http.StatusNoContent
	return x.backend.HeadBucket(x.Context, x.Bucket)
}
