package model

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/strictjson"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// AdminPathPrefix starts the path of every admin route.
const AdminPathPrefix = "/_shredstore/v1/"

// AdminRoute is a signed JSON endpoint below AdminPathPrefix.
type AdminRoute struct {
	Method string
	// Path follows AdminPathPrefix. A segment in braces, as in
	// "erasures/{user}", matches any one segment.
	Path string
	// Parameters names the query parameters that Handle reads. Any other is
	// refused: a caller who adds ?dry_run=true must not erase a user.
	Parameters []string
	// Permission admits an access key that has any permission of the mask.
	Permission wire.Permission
	// Handle returns the HTTP status and a value to send as JSON. Errors map to
	// statuses as for a Backend, and their text is sent to the client. ctx has
	// no deadline; it is canceled when a shutdown times out.
	Handle func(ctx context.Context, request *AdminRequest) (status int, response any, err error)
}

// MatchPath returns the values of the route's wildcards if path matches.
func (r *AdminRoute) MatchPath(path string) (values map[string]string, ok bool) {
	patterns, segments := strings.Split(r.Path, "/"), strings.Split(path, "/")
	if len(patterns) != len(segments) {
		return nil, false
	}
	values = map[string]string{}
	for index, pattern := range patterns {
		if strings.HasPrefix(pattern, "{") {
			values[strings.Trim(pattern, "{}")] = strings.Clone(segments[index])
		} else if pattern != segments[index] {
			return nil, false
		}
	}
	return values, true
}

// EncodedJSON is a response of an AdminRoute that is sent as it is.
type EncodedJSON []byte

// EncodeJSON returns the response with value. Call it under keymem.Protect, so that the collector zeroes each copy of its texts.
func EncodeJSON(value any) (EncodedJSON, error) {
	encoded, err := wipe.MarshalJSON(value)
	return append(encoded, '\n'), err
}

// AdminRequest is an authenticated request for an AdminRoute.
type AdminRequest struct {
	AccessKey *wire.AccessKey
	// Source is the client's network address.
	Source string
	// ReceivedAt is when a change reached the socket. It precedes the check of the signature's time.
	ReceivedAt time.Time
	// SignedAt is by the client's clock. For the presigned URL of an admin route it is the gateway's time.
	// adminapi.MinSigningTimeHeader can raise it.
	SignedAt time.Time
	// SeenPosition is the value of adminapi.PositionHeader.
	SeenPosition wire.SeenPosition
	// IsRepeated means that an earlier attempt was applied. Only a route that changes a partition learns that.
	IsRepeated bool
	// PollContext ends a few seconds after the server begins to stop, or when the client closes its
	// connection. A long poll then answers.
	PollContext context.Context
	// IdempotencyKey and ErasureDelay are the values of the headers that package adminapi names, or empty.
	IdempotencyKey, ErasureDelay string
	// Path is decoded, and starts with AdminPathPrefix.
	Path string
	// PathValues holds the decoded segment for each name in braces.
	PathValues map[string]string
	Query      url.Values
	// Body is the verified payload. It is zeroed after the response.
	Body []byte
}

// DecodeJSON decodes the body into target. What strictjson.Decode refuses, and a member
// that is not in lower case, give an error that is sent as status 400.
func (r *AdminRequest) DecodeJSON(target any) error {
	err := strictjson.DecodeWithCheck(r.Body, target, func(value strictjson.Value) error {
		if value.Depth == 1 && value.Name != strictjson.FoldName(value.Name) {
			return fmt.Errorf("the name of the member %.64q is not in lower case", value.Name)
		}
		return nil
	})
	if err != nil {
		return NewInvalidJSONError(err)
	}
	return nil
}

// NewInvalidJSONError returns the response to a body that package strictjson has refused with cause.
func NewInvalidJSONError(cause error) *Error {
	return ErrInvalidArgument.WithMessage("The body is not the expected JSON: %.200s.", cause.Error())
}
