package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	defaultRegion     = "us-east-1"
	maxBucketPageSize = 10000
	// settingSigningTolerance is how far a client's clock may be behind when it replaces another
	// client's change of a setting. S3 clients do not copy adminapi.MinSigningTimeHeader.
	settingSigningTolerance = 5 * time.Second
)

func (x *exchange) createBucket() error {
	if x.request.ContentLength != 0 {
		// Any location is accepted, as is a signature for any region.
		var request struct {
			XMLName            xml.Name `xml:"CreateBucketConfiguration"`
			LocationConstraint string
			Unknown            []xmlElement `xml:",any"`
		}
		if err := x.readXML(&request); err != nil {
			return err
		}
		if err := rejectElements(request.Unknown); err != nil {
			return err
		}
	}
	if err := x.backend.CreateBucket(x.ctx, x.bucket); err != nil {
		return err
	}
	x.response.AddHeader("Location", "/"+x.bucket)
	return nil
}

func (x *exchange) headBucket() error {
	if err := x.backend.HeadBucket(x.ctx, x.bucket); err != nil {
		return err
	}
	x.response.AddHeader("x-amz-bucket-region", x.handler.config.Region)
	return nil
}

func (x *exchange) deleteBucket() error {
	if err := x.checkUnreadTime(); err != nil {
		return err
	}
	signedAt := x.receivedAt // Signature Version 2 has no such time.
	if x.legacyAuthorization == nil {
		// An SDK that follows the Date header signs up to a second early.
		signedAt = x.authorization.GetSigningTime().Add(time.Second)
	}
	x.response.Status = http.StatusNoContent
	return x.backend.DeleteBucket(x.ctx, x.bucket, &model.AdminRequest{
		AccessKey: x.accessKey, Source: x.describeSource(), ReceivedAt: x.getArrivalTime(), SignedAt: signedAt, Path: "/" + x.bucket,
	})
}

func (x *exchange) getBucketLocation() error {
	if err := x.backend.HeadBucket(x.ctx, x.bucket); err != nil {
		return err
	}
	document := x.startXML("LocationConstraint")
	if region := x.handler.config.Region; region != defaultRegion {
		document.addEscaped(region)
	}
	document.finish()
	return nil
}

func (x *exchange) listBuckets() (err error) {
	query := model.BucketQuery{Prefix: x.getParameter("prefix"), Token: x.getParameter("continuation-token")}
	if query.MaxCount, err = x.getIntegerParameter("max-buckets", maxBucketPageSize, 1, maxBucketPageSize); err != nil {
		return err
	}
	var listing model.BucketListing
	region := x.handler.config.Region
	if cmp.Or(x.getParameter("bucket-region"), region) == region {
		if listing, err = x.backend.ListBuckets(x.ctx, query); err != nil {
			return err
		}
	}
	document := x.startXML("ListAllMyBucketsResult")
	document.addOwner("Owner")
	document.openElement("Buckets")
	for _, bucket := range listing.Buckets {
		document.openElement("Bucket")
		document.addText("Name", bucket.Name)
		document.addTime("CreationDate", cmp.Or(bucket.Created, time.Unix(0, 0)))
		document.addText("BucketRegion", region)
		document.closeElement("Bucket")
	}
	document.closeElement("Buckets")
	document.addOptionalText("Prefix", query.Prefix)
	document.addOptionalText("ContinuationToken", listing.NextToken)
	document.finish()
	return nil
}

// updateBucketConfig applies update, which changes only setting, and answers with status.
func (x *exchange) updateBucketConfig(setting string, status int, update func(*model.BucketConfig)) error {
	if err := x.checkUnreadTime(); err != nil {
		return err
	}
	signedAt, err := x.getSigningTime()
	if err != nil {
		return err
	}
	x.response.Status = status
	return x.backend.UpdateBucketConfig(x.ctx, x.bucket, model.SettingChange{
		Setting: setting, ReceivedAt: x.getArrivalTime(), SignedAt: signedAt.Add(settingSigningTolerance), Update: update,
	})
}

func (x *exchange) getBucketVersioning() error {
	config, err := x.backend.GetBucketConfig(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	document := x.startXML("VersioningConfiguration")
	document.addOptionalText("Status", string(config.Versioning))
	document.finish()
	return nil
}

func (x *exchange) putBucketVersioning() error {
	var request struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    model.VersioningStatus
		MfaDelete string
		Unknown   []xmlElement `xml:",any"`
	}
	switch err := x.readXML(&request); {
	case err != nil:
		return err
	case len(request.Unknown) > 0:
		return rejectElements(request.Unknown)
	case request.MfaDelete != "" && request.MfaDelete != "Disabled":
		return model.ErrNotImplemented.WithMessage("MfaDelete is not supported.")
	case request.Status != model.VersioningEnabled && request.Status != model.VersioningSuspended:
		return model.ErrMalformedXML.WithMessage("The versioning status is %q, not Enabled or Suspended.", request.Status)
	}
	if err := x.updateBucketConfig("versioning", http.StatusOK, func(config *model.BucketConfig) { config.Versioning = request.Status }); err != nil {
		return err
	}
	// Versioning decides whether an expiration deletes a version or hides it.
	return x.applyLifecycle()
}
