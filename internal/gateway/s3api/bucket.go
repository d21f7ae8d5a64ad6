package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

const (
	defaultRegion     = "us-east-1"
	maxBucketPageSize = 10000
	// settingSigningTolerance is how far a client's clock may be behind when it replaces another
	// client's change of a setting. S3 clients do not copy adminapi.MinSigningTimeHeader.
	settingSigningTolerance = 5 * time.Second
)

func (x *exchange) createBucket() error {
	if x.HTTP.ContentLength != 0 {
		// Any location is accepted, as is a signature for any region.
		var request struct {
			XMLName            xml.Name `xml:"CreateBucketConfiguration"`
			LocationConstraint string
			Unknown            []s3xml.Element `xml:",any"`
		}
		if err := x.readXML(&request); err != nil {
			return err
		}
		if err := s3xml.RejectElements(request.Unknown); err != nil {
			return err
		}
	}
	if err := x.backend.CreateBucket(x.Context, x.Bucket); err != nil {
		return err
	}
	x.response.AddHeader("Location", "/"+x.Bucket)
	return nil
}

func (x *exchange) headBucket() error {
	if err := x.backend.HeadBucket(x.Context, x.Bucket); err != nil {
		return err
	}
	x.response.AddHeader("x-amz-bucket-region", x.handler.config.Region)
	return nil
}

func (x *exchange) deleteBucket() error {
	if err := x.checkUnreadTime(); err != nil {
		return err
	}
	signedAt := x.ReceivedAt // Signature Version 2 has no such time.
	if x.LegacyAuthorization == nil {
		// An SDK that follows the Date header signs up to a second early.
		signedAt = x.Authorization.GetSigningTime().Add(time.Second)
	}
	x.response.Status = http.StatusNoContent
	return x.backend.DeleteBucket(x.Context, x.Bucket, &model.AdminRequest{
		AccessKey: x.AccessKey, Source: x.describeSource(), ReceivedAt: x.getArrivalTime(), SignedAt: signedAt, Path: "/" + x.Bucket,
	})
}

func (x *exchange) getBucketLocation() error {
	if err := x.backend.HeadBucket(x.Context, x.Bucket); err != nil {
		return err
	}
	document := x.startXML("LocationConstraint")
	if region := x.handler.config.Region; region != defaultRegion {
		document.AddEscaped(region)
	}
	document.Finish()
	return nil
}

func (x *exchange) listBuckets() (err error) {
	query := model.BucketQuery{Prefix: x.GetParameter("prefix"), Token: x.GetParameter("continuation-token")}
	if query.MaxCount, err = x.GetIntegerParameter("max-buckets", maxBucketPageSize, 1, maxBucketPageSize); err != nil {
		return err
	}
	var listing model.BucketListing
	region := x.handler.config.Region
	if cmp.Or(x.GetParameter("bucket-region"), region) == region {
		if listing, err = x.backend.ListBuckets(x.Context, query); err != nil {
			return err
		}
	}
	document := x.startXML("ListAllMyBucketsResult")
	document.AddOwner("Owner")
	document.OpenElement("Buckets")
	for _, bucket := range listing.Buckets {
		document.OpenElement("Bucket")
		document.AddText("Name", bucket.Name)
		document.AddTime("CreationDate", cmp.Or(bucket.Created, time.Unix(0, 0)))
		document.AddText("BucketRegion", region)
		document.CloseElement("Bucket")
	}
	document.CloseElement("Buckets")
	document.AddOptionalText("Prefix", query.Prefix)
	document.AddOptionalText("ContinuationToken", listing.NextToken)
	document.Finish()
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
	return x.backend.UpdateBucketConfig(x.Context, x.Bucket, model.SettingChange{
		Setting: setting, ReceivedAt: x.getArrivalTime(), SignedAt: signedAt.Add(settingSigningTolerance), Update: update,
	})
}

func (x *exchange) getBucketVersioning() error {
	config, err := x.backend.GetBucketConfig(x.Context, x.Bucket)
	if err != nil {
		return err
	}
	document := x.startXML("VersioningConfiguration")
	document.AddOptionalText("Status", string(config.Versioning))
	document.Finish()
	return nil
}

func (x *exchange) putBucketVersioning() error {
	var request struct {
		XMLName   xml.Name `xml:"VersioningConfiguration"`
		Status    model.VersioningStatus
		MfaDelete string
		Unknown   []s3xml.Element `xml:",any"`
	}
	switch err := x.readXML(&request); {
	case err != nil:
		return err
	case len(request.Unknown) > 0:
		return s3xml.RejectElements(request.Unknown)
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
