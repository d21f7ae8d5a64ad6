package s3api

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
)

const (
	maxUserMetadataBytes = 2 << 10
	maxStoredHeaderBytes = 8 << 10
	defaultContentType   = "binary/octet-stream"
	overridePrefix       = "response-"
)

// collectStoredHeaders returns the request headers that are kept with an object.
func (x *exchange) collectStoredHeaders() ([]model.Field, error) {
	if x.LegacyAuthorization != nil {
		if err := x.RemoveUnsignedMetadata(); err != nil {
			return nil, err
		}
	}
	var stored []model.Field
	var userBytes, totalBytes int
	for _, header := range x.HTTP.Headers {
		if !model.IsStoredHeader(header.Name) {
			continue
		}
		if header.Name == "content-encoding" {
			header.Value = removeChunkedEncoding(header.Value)
		}
		if name, isUserMetadata := strings.CutPrefix(header.Name, model.UserMetadataPrefix); isUserMetadata {
			userBytes += len(name) + measureMetadataValue(header.Value)
		} else if header.Value == "" {
			continue
		}
		if totalBytes += len(header.Name) + len(header.Value); userBytes > maxUserMetadataBytes || totalBytes > maxStoredHeaderBytes {
			return nil, model.ErrMetadataTooLarge
		}
		if index := model.IndexField(stored, header.Name); index >= 0 {
			stored[index].Value = x.HTTP.Arena.Concatenate(stored[index].Value, ",", header.Value)
			continue
		}
		stored = append(stored, header)
	}
	return stored, nil
}

// collectMetadata returns the stored headers and the tags of a new object.
func (x *exchange) collectMetadata() (headers, tags []model.Field, err error) {
	if headers, err = x.collectStoredHeaders(); err == nil {
		tags, err = x.parseTaggingHeader()
	}
	return headers, tags, cmp.Or(err, x.CheckNewTags(tags))
}

// removeChunkedEncoding removes "aws-chunked", which describes the request and
// not the object.
func removeChunkedEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), payload.IsChunkedEncoding)
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// applyOverrides returns the stored headers as changed by response-* parameters.
func (x *exchange) applyOverrides(stored []model.Field) ([]model.Field, error) {
	for _, parameter := range x.Query {
		name, isOverride := strings.CutPrefix(parameter.Name, overridePrefix)
		if !isOverride {
			continue
		}
		if !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return nil, model.ErrInvalidArgument.WithMessage("The parameter %s is not a valid header value.", parameter.Name)
		}
		stored = slices.DeleteFunc(slices.Clone(stored), func(field model.Field) bool { return field.Name == name })
		stored = append(stored, model.Field{Name: name, Value: parameter.Value})
	}
	return stored, nil
}

func (x *exchange) addStoredHeaders(stored []model.Field) {
	if model.IndexField(stored, "content-type") < 0 {
		x.response.AddHeader("Content-Type", defaultContentType)
	}
	x.response.AddHeader(model.EncryptionHeader, model.EncryptionAlgorithm)
	for _, header := range stored {
		if header.Name == model.EncryptionHeader {
			continue // Releases before 0.3.0 stored it.
		}
		switch {
		case header.Name == "content-type":
			header.Name = "Content-Type"
		case strings.HasPrefix(header.Name, model.AmzPrefix):
			header.Value = encodeMetadataValue(header.Value)
		default:
			header.Name = http.CanonicalHeaderKey(header.Name)
		}
		x.response.AddHeader(header.Name, header.Value)
	}
}

// encodeMetadataValue returns non-ASCII text as RFC 2047 words, as S3 does, because clients read headers as Latin-1.
// A value that is not UTF-8 was sent in Latin-1, and is returned unchanged.
func encodeMetadataValue(value string) string {
	if utf8.RuneCountInString(value) == len(value) || !utf8.ValidString(value) {
		return value
	}
	var encoded string
	keymem.Protect(func() { encoded = mime.BEncoding.Encode("UTF-8", value) })
	return encoded
}

// measureMetadataValue counts RFC 2047 words by their decoded size, so that a client can store again what it has read.
func measureMetadataValue(value string) int {
	if !strings.HasPrefix(value, "=?") {
		return len(value)
	}
	sizeBytes := len(value)
	keymem.Protect(func() {
		if decoded, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
			sizeBytes = min(sizeBytes, len(decoded))
		}
	})
	return sizeBytes
}
