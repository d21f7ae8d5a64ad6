package validation

import (
	"encoding/xml"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

// Limits of tags.
const (
	MaxObjectTagCount     = 10
	MaxBucketTagCount     = 50
	maxTagKeyCharacters   = 128
	maxTagValueCharacters = 256
)

// CheckTags refuses more than maxCount tags, a repeated key, and a key or value of an invalid length.
func CheckTags(tags []model.Field, maxCount int) error {
	if len(tags) > maxCount {
		return model.ErrInvalidTag.WithMessage("There are %d tags, more than the limit of %d.", len(tags), maxCount)
	}
	for index, tag := range tags {
		switch {
		case tag.Name == "" || utf8.RuneCountInString(tag.Name) > maxTagKeyCharacters:
			return model.ErrInvalidTag.WithMessage("The key of tag %d does not have 1 to %d characters.", index+1, maxTagKeyCharacters)
		case utf8.RuneCountInString(tag.Value) > maxTagValueCharacters:
			return model.ErrInvalidTag.WithMessage("The value of tag %d exceeds %d characters.", index+1, maxTagValueCharacters)
		case model.IndexField(tags, tag.Name) != index:
			return model.ErrInvalidTag.WithMessage("The tag key %q is repeated.", tag.Name)
		}
	}
	return nil
}

// tagInput is a tag as XML and JSON documents spell it.
type tagInput struct {
	Key, Value string
	Unknown    []s3xml.Element `xml:",any" json:"-"`
}

func convertTags(inputs []tagInput, maxCount int) (tags []model.Field, _ error) {
	for _, tag := range inputs {
		if err := s3xml.RejectElements(tag.Unknown); err != nil {
			return nil, err
		}
		tags = append(tags, model.Field{Name: tag.Key, Value: tag.Value})
	}
	return tags, CheckTags(tags, maxCount)
}

// ParseTagging decodes and checks a Tagging document of up to maxCount tags.
func ParseTagging(document []byte, maxCount int) ([]model.Field, error) {
	var request struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  *struct {
			Tags    []tagInput      `xml:"Tag"`
			Unknown []s3xml.Element `xml:",any"`
		}
	}
	if err := s3xml.Decode(document, &request); err != nil {
		return nil, err
	}
	if request.TagSet == nil || len(request.TagSet.Unknown) > 0 {
		return nil, model.ErrMalformedXML
	}
	return convertTags(request.TagSet.Tags, maxCount)
}
