package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

func (x *exchange) parseTaggingHeader() ([]model.Field, error) {
	tags, err := incoming.ParseQuery(&x.HTTP.Arena, x.GetHeader("x-amz-tagging"))
	if err != nil {
		return nil, model.ErrInvalidArgument.WithMessage("x-amz-tagging is not a percent-encoded UTF-8 query string.")
	}
	return tags, validation.CheckTags(tags, validation.MaxObjectTagCount)
}

func (x *exchange) readTagging(maxCount int) ([]model.Field, error) {
	document, err := x.readXMLDocument()
	if err != nil {
		return nil, err
	}
	return validation.ParseTagging(document, maxCount)
}

// writeTagging sorts the tags by key, as S3 does.
func (x *exchange) writeTagging(tags []model.Field) {
	document := x.startXML("Tagging")
	document.OpenElement("TagSet")
	addTags(document, slices.SortedFunc(slices.Values(tags), func(left, right model.Field) int { return strings.Compare(left.Name, right.Name) }))
	document.CloseElement("TagSet")
	document.Finish()
}

func addTags(w *s3xml.Writer, tags []model.Field) {
	for _, tag := range tags {
		w.OpenElement("Tag")
		w.AddText("Key", tag.Name)
		w.AddText("Value", tag.Value)
		w.CloseElement("Tag")
	}
}

func (x *exchange) getObjectTags() error {
	info, _, err := x.backend.GetObject(x.Context, x.GetObjectRef(), &x.HTTP.Arena)
	if err != nil {
		return err
	}
	if info.DeleteMarker {
		return model.ErrMethodNotAllowed
	}
	x.addOptionalHeader("x-amz-version-id", info.VersionID)
	x.writeTagging(info.Tags)
	return nil
}

func (x *exchange) putObjectTags() error {
	tags, err := x.readTagging(validation.MaxObjectTagCount)
	if err != nil {
		return err
	}
	return x.setObjectTags(tags)
}

func (x *exchange) deleteObjectTags() error {
	x.response.Status = http.StatusNoContent
	return x.setObjectTags(nil)
}

func (x *exchange) setObjectTags(tags []model.Field) error {
	result, err := x.backend.SetObjectTags(x.Context, x.GetObjectRef(), tags)
	x.addOptionalHeader("x-amz-version-id", result.VersionID)
	return err
}

func (x *exchange) getBucketTags() error {
	config, err := x.backend.GetBucketConfig(x.Context, x.Bucket)
	if err != nil {
		return err
	}
	if len(config.Tags) == 0 {
		return model.ErrNoSuchTagSet
	}
	x.writeTagging(config.Tags)
	return nil
}

func (x *exchange) putBucketTags() error {
	tags, err := x.readTagging(validation.MaxBucketTagCount)
	if err != nil {
		return err
	}
	return x.updateBucketConfig("tags", http.StatusNoContent, func(config *model.BucketConfig) { config.Tags = tags })
}

func (x *exchange) deleteBucketTags() error {
	return x.updateBucketConfig("tags", http.StatusNoContent, func(config *model.BucketConfig) { config.Tags = nil })
}
