package s3api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/url"

	"github.com/harbornote/shredstore/internal/wire"
)

// AdminPathPrefix starts the path of every admin route.
const AdminPathPrefix = "/_shredstore/v1/"

// AdminRoute is a signed JSON endpoint below AdminPathPrefix.
type AdminRoute struct {
	Method string
	// Path follows AdminPathPrefix. A segment in braces, as in
	// "erasures/{user}", matches any one segment.
	Path string
	// Permission admits an access key that has any permission of the mask.
	Permission wire.Permission
	// Handle returns the HTTP status and a value to send as JSON. Errors map to
	// statuses as for a Backend, and their text is sent to the client. ctx has
	// no deadline; it is canceled when the server stops.
	Handle func(ctx context.Context, request *AdminRequest) (status int, response any, err error)
}

// AdminRequest is an authenticated request for an AdminRoute.
type AdminRequest struct {
	AccessKey *wire.AccessKey
	// PathValues holds the decoded segment for each name in braces.
	PathValues map[string]string
	Query      url.Values
	// Body is the verified payload.
	Body []byte
}

// DecodeJSON decodes the body into target. Malformed JSON, an unknown field or
// trailing data gives an error that is sent as status 400.
func (r *AdminRequest) DecodeJSON(target any) error {
	decoder := json.NewDecoder(bytes.NewReader(r.Body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return ErrInvalidArgument.WithMessage("The body is not the expected JSON: %v.", err)
	}
	if len(bytes.TrimSpace(r.Body[decoder.InputOffset():])) > 0 {
		return ErrInvalidArgument.WithMessage("The body has data after the JSON value at offset %d.", decoder.InputOffset())
	}
	return nil
}
