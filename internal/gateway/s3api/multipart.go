package s3api

import (
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const (
	maxPartCount = 10000
	minPartBytes = 5 << 20
)

// checksumScheme says how a multipart object's checksum derives from its parts.
// The zero value means that the object has none.
type checksumScheme struct {
	algorithm *checksum.Algorithm
	// checksumType is CompositeChecksum or FullObjectChecksum.
	checksumType string
}

// newChecksumScheme applies S3's default type and its restrictions.
func newChecksumScheme(algorithm *checksum.Algorithm, checksumType string) (checksumScheme, error) {
	switch {
	case algorithm == nil && checksumType == "":
		return checksumScheme{}, nil
	case algorithm == nil:
		return checksumScheme{}, model.ErrInvalidRequest.WithMessage("x-amz-checksum-type requires x-amz-checksum-algorithm.")
	case algorithm.SupportsComposite() && (checksumType == "" || checksumType == model.CompositeChecksum):
		return checksumScheme{algorithm, model.CompositeChecksum}, nil
	case algorithm.IsCRC() && (checksumType == "" || checksumType == model.FullObjectChecksum):
		return checksumScheme{algorithm, model.FullObjectChecksum}, nil
	}
	return checksumScheme{}, model.ErrInvalidRequest.WithMessage("The checksum type %q cannot be used with %s.", checksumType, algorithm.Name)
}

func getChecksumScheme(u model.UploadInfo) checksumScheme {
	name, checksumType, _ := strings.Cut(u.ChecksumScheme, ":")
	return checksumScheme{checksum.FindByName(name), checksumType}
}

func (x *exchange) createUpload() (err error) {
	upload := model.UploadInfo{Key: x.Key}
	if upload.Headers, upload.Tags, err = x.collectMetadata(); err != nil {
		return err
	}
	algorithm, err := x.findRequestedAlgorithm()
	if err != nil {
		return err
	}
	scheme, err := newChecksumScheme(algorithm, x.GetHeader("x-amz-checksum-type"))
	if err != nil {
		return err
	}
	if algorithm != nil {
		upload.ChecksumScheme = algorithm.Name + ":" + scheme.checksumType
		x.response.AddHeader("x-amz-checksum-algorithm", algorithm.Name)
		x.response.AddHeader("x-amz-checksum-type", scheme.checksumType)
	}
	created, err := x.backend.CreateUpload(x.Context, x.Bucket, upload)
	if err != nil {
		return err
	}
	x.response.AddHeader(model.EncryptionHeader, model.EncryptionAlgorithm)
	x.addAbortHeader(created.ExpiresAt)
	document := x.startObjectXML("InitiateMultipartUploadResult")
	document.AddText("UploadId", created.UploadID)
	document.Finish()
	return nil
}

func (x *exchange) startObjectXML(root string) *s3xml.Writer {
	document := x.startXML(root)
	document.AddText("Bucket", x.Bucket)
	document.AddText("Key", x.Key)
	return document
}

// preparePart checks that the upload exists before any bytes are transferred.
func (x *exchange) preparePart() (partNumber int, scheme checksumScheme, err error) {
	if !x.HasParameter("partNumber") {
		return 0, scheme, model.ErrInvalidArgument.WithMessage("The parameter partNumber is missing.")
	}
	if partNumber, err = x.GetIntegerParameter("partNumber", 0, 1, maxPartCount); err != nil {
		return 0, scheme, err
	}
	upload, err := x.backend.GetUpload(x.Context, x.GetUploadRef())
	return partNumber, getChecksumScheme(upload), err
}

func (x *exchange) uploadPart() error {
	partNumber, scheme, err := x.preparePart()
	if err != nil {
		return err
	}
	body, err := x.openPayload(scheme.algorithm)
	if err != nil {
		return err
	}
	if err := x.backend.PutPart(x.Context, x.GetUploadRef(), partNumber, body); err != nil {
		return err
	}
	x.addETagHeader(body.Digest())
	x.response.AddHeader(model.EncryptionHeader, model.EncryptionAlgorithm)
	if algorithm, value := body.Digest().SplitChecksum(); algorithm != nil {
		x.response.AddHeader(algorithm.Header, value)
	}
	return nil
}

func (x *exchange) abortUpload() error {
	const conditionHeader = "x-amz-if-match-initiated-time"
	initiated, err := validation.ParseConditionTime(conditionHeader, x.GetHeader(conditionHeader))
	if err != nil {
		return err
	}
	if !initiated.IsZero() {
		// The time of an upload never changes, so it need not be checked atomically.
		if upload, err := x.backend.GetUpload(x.Context, x.GetUploadRef()); err != nil {
			return err
		} else if upload.Initiated.Unix() != initiated.Unix() {
			return model.ErrPreconditionFailed
		}
	}
	x.response.Status = http.StatusNoContent
	return x.backend.AbortUpload(x.Context, x.GetUploadRef())
}

func (x *exchange) listParts() error {
	maxCount, err := x.getPageSize("max-parts")
	if err != nil {
		return err
	}
	marker, err := x.GetIntegerParameter("part-number-marker", 0, 0, math.MaxInt32)
	if err != nil {
		return err
	}
	upload, err := x.backend.GetUpload(x.Context, x.GetUploadRef())
	if err != nil {
		return err
	}
	parts, err := x.backend.ListParts(x.Context, x.GetUploadRef())
	if err != nil {
		return err
	}
	start, _ := findPart(parts, marker+1)
	page := parts[start:min(len(parts), start+maxCount)]

	x.addAbortHeader(upload.ExpiresAt)
	document := x.startObjectXML("ListPartsResult")
	document.AddText("UploadId", x.GetParameter("uploadId"))
	addUploadDetails(document, &upload)
	document.AddInteger("PartNumberMarker", int64(marker))
	if len(page) > 0 {
		document.AddInteger("NextPartNumberMarker", int64(page[len(page)-1].Number))
	}
	document.AddInteger("MaxParts", int64(maxCount))
	document.AddBoolean("IsTruncated", maxCount > 0 && start+len(page) < len(parts))
	for _, part := range page {
		document.OpenElement("Part")
		document.AddInteger("PartNumber", int64(part.Number))
		document.AddTime("LastModified", part.LastModified)
		document.AddDigest(part.Digest)
		document.AddInteger("Size", part.Size)
		document.CloseElement("Part")
	}
	document.Finish()
	return nil
}

func findPart(parts []model.PartInfo, number int) (index int, found bool) {
	return slices.BinarySearchFunc(parts, number, func(part model.PartInfo, number int) int { return part.Number - number })
}

func addUploadDetails(w *s3xml.Writer, upload *model.UploadInfo) {
	w.AddOwner("Initiator")
	w.AddOwner("Owner")
	w.AddText("StorageClass", model.StorageClass)
	if scheme := getChecksumScheme(*upload); scheme.algorithm != nil {
		w.AddText("ChecksumAlgorithm", scheme.algorithm.Name)
		w.AddText("ChecksumType", scheme.checksumType)
	}
}
