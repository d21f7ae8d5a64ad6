package s3api

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	maxObjectTagCount     = 10
	maxBucketTagCount     = 50
	maxTagKeyCharacters   = 128
	maxTagValueCharacters = 256
)

func validateTags(tags []model.Field, maxCount int) error {
	if len(tags) > maxCount {
		return model.ErrInvalidTag.WithMessage("There are %d tags, more than the limit of %d.", len(tags), maxCount)
	}
	for index, tag := range tags {
		switch {
		case tag.Name == "" || utf8.RuneCountInString(tag.Name) > maxTagKeyCharacters:
			return model.ErrInvalidTag.WithMessage("The key of tag %d does not have 1 to %d characters.", index+1, maxTagKeyCharacters)
		case utf8.RuneCountInString(tag.Value) > maxTagValueCharacters:
			return model.ErrInvalidTag.WithMessage("The value of tag %d exceeds %d characters.", index+1, maxTagValueCharacters)
		case indexField(tags, tag.Name) != index:
			return model.ErrInvalidTag.WithMessage("The tag key %q is repeated.", tag.Name)
		}
	}
	return nil
}

func (x *exchange) parseTaggingHeader() ([]model.Field, error) {
	tags, err := parseQuery(&x.request.Arena, x.getHeader("x-amz-tagging"))
	if err != nil {
		return nil, model.ErrInvalidArgument.WithMessage("x-amz-tagging is not a percent-encoded UTF-8 query string.")
	}
	return tags, validateTags(tags, maxObjectTagCount)
}

// tagInput is a tag as XML and JSON documents spell it.
type tagInput struct{ Key, Value string }

func convertTags(inputs []tagInput, maxCount int) (tags []model.Field, _ error) {
	for _, tag := range inputs {
		tags = append(tags, model.Field{Name: tag.Key, Value: tag.Value})
	}
	return tags, validateTags(tags, maxCount)
}

func (x *exchange) readTagging(maxCount int) ([]model.Field, error) {
	document, err := x.readXMLDocument()
	if err != nil {
		return nil, err
	}
	return parseTagging(document, maxCount)
}

func parseTagging(document []byte, maxCount int) ([]model.Field, error) {
	var request struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  *struct {
			Tags []tagInput `xml:"Tag"`
		}
	}
	if err := decodeXML(document, &request); err != nil {
		return nil, err
	}
	if request.TagSet == nil {
		return nil, model.ErrMalformedXML
	}
	return convertTags(request.TagSet.Tags, maxCount)
}

// writeTagging sorts the tags by key, as S3 does.
func (x *exchange) writeTagging(tags []model.Field) {
	document := x.startXML("Tagging")
	document.openElement("TagSet")
	document.addTags(slices.SortedFunc(slices.Values(tags), func(left, right model.Field) int { return strings.Compare(left.Name, right.Name) }))
	document.closeElement("TagSet")
	document.finish()
}

func (w *xmlWriter) addTags(tags []model.Field) {
	for _, tag := range tags {
		w.openElement("Tag")
		w.addText("Key", tag.Name)
		w.addText("Value", tag.Value)
		w.closeElement("Tag")
	}
}

func (x *exchange) getObjectTags() error {
	info, _, err := x.backend.GetObject(x.ctx, x.getObjectRef(), &x.request.Arena)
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
	tags, err := x.readTagging(maxObjectTagCount)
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
	result, err := x.backend.SetObjectTags(x.ctx, x.getObjectRef(), tags)
	x.addOptionalHeader("x-amz-version-id", result.VersionID)
	return err
}

func (x *exchange) getBucketTags() error {
	config, err := x.backend.GetBucketConfig(x.ctx, x.bucket)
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
	tags, err := x.readTagging(maxBucketTagCount)
	if err != nil {
		return err
	}
	return x.updateBucketConfig("tags", http.StatusNoContent, func(config *model.BucketConfig) { config.Tags = tags })
}

func (x *exchange) deleteBucketTags() error {
	return x.updateBucketConfig("tags", http.StatusNoContent, func(config *model.BucketConfig) { config.Tags = nil })
}
