// Package incoming decodes the URL of an S3 request into a bucket, a key and parameters, and looks up its headers.
package incoming

import (
	"context"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// Request is an HTTP request with its decoded URL. It is valid until the response has been built.
type Request struct {
	Target
	Context context.Context
	HTTP    *httpserver.Request
	// StartedAt measures durations. ReceivedAt is the same instant on the node's wall clock.
	StartedAt  time.Time
	ReceivedAt time.Time
	// Stages divides the time since StartedAt.
	Stages stages.Record
}

// GetHeader returns the first value of the header name, which is in lower case, or the empty string.
func (r *Request) GetHeader(name string) string {
	value, _ := sigv4.FindField(r.HTTP.Headers, name)
	return value
}

// GetParameter returns the first value of the query parameter name, or the empty string.
func (r *Request) GetParameter(name string) string {
	value, _ := sigv4.FindField(r.Query, name)
	return value
}

// HasParameter reports whether the query has the parameter name, with or without a value.
func (r *Request) HasParameter(name string) bool {
	_, found := sigv4.FindField(r.Query, name)
	return found
}

// GetIntegerParameter returns fallback if the parameter is absent.
func (r *Request) GetIntegerParameter(name string, fallback, minimum, maximum int) (int, error) {
	text, found := sigv4.FindField(r.Query, name)
	if !found {
		return fallback, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, model.ErrInvalidArgument.WithMessage("The parameter %s is %q, not an integer from %d to %d.", name, text, minimum, maximum)
	}
	return value, nil
}

// GetObjectRef returns the version that the URL names.
func (r *Request) GetObjectRef() model.ObjectRef {
	return model.ObjectRef{Bucket: r.Bucket, Key: r.Key, VersionID: r.GetParameter("versionId"), Stages: &r.Stages}
}

// GetUploadRef returns the multipart upload that the URL names.
func (r *Request) GetUploadRef() model.UploadRef {
	return model.UploadRef{Bucket: r.Bucket, Key: r.Key, UploadID: r.GetParameter("uploadId"), Stages: &r.Stages}
}
