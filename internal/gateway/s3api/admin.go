package s3api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/sys/strictjson"
)

// AdminPathPrefix starts the path of every admin route.
const AdminPathPrefix = "/_shredstore/v1/"

// maxUnreadTime bounds how long a change may have waited in the socket of a paused gateway. Its
// client may have abandoned it, and sent a conflicting one to another gateway.
const maxUnreadTime = 2 * time.Second

var errUnreadTooLong = errUnavailable.WithMessage("The request waited for the gateway for over %s, and was not executed.", maxUnreadTime)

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

// EncodedJSON is a response of an AdminRoute that is sent as it is.
type EncodedJSON []byte

// AdminRequest is an authenticated request for an AdminRoute, which may retain it.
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
	// Body is the verified payload.
	Body []byte
}

// DecodeJSON decodes the body into target. Malformed JSON, trailing data, and a member that is
// unknown, repeated or not in lower case give an error that is sent as status 400.
func (r *AdminRequest) DecodeJSON(target any) error {
	body := bytes.TrimPrefix(r.Body, []byte("\uFEFF"))
	if err := strictjson.Decode(body, target); err != nil {
		return ErrInvalidArgument.WithMessage("The body is not the expected JSON: %v.", err)
	}
	if _, keepsNames := target.(*map[string]json.RawMessage); keepsNames {
		return nil
	}
	var members map[string]json.RawMessage
	_ = json.Unmarshal(body, &members) // Any value but an object has no members.
	for name := range members {
		if name != strings.ToLower(strings.ToUpper(name)) {
			return ErrInvalidArgument.WithMessage("The name of the JSON member %.64q is not in lower case.", name)
		}
	}
	return nil
}

// matchPath returns the values of the route's wildcards if path matches.
func (r *AdminRoute) matchPath(path string) (values map[string]string, ok bool) {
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

func (x *exchange) findAdminRoute() (*AdminRoute, map[string]string, error) {
	err := ErrNotImplemented
	for index := range x.handler.config.AdminRoutes {
		route := &x.handler.config.AdminRoutes[index]
		if values, ok := route.matchPath(strings.TrimPrefix(x.path, AdminPathPrefix)); ok {
			if route.Method == x.request.Method {
				return route, values, nil
			}
			err = ErrMethodNotAllowed
		}
	}
	return nil, nil, err
}

// serveAdmin answers an admin request. These have a limit of their own, so that
// neither long polls nor an overload of S3 requests can starve the other kind.
func (x *exchange) serveAdmin() error {
	if err := x.authenticatePermanentKey(); err != nil {
		return err
	}
	route, pathValues, err := x.findAdminRoute()
	if err != nil {
		return err
	}
	if err := x.requirePermission(route.Permission); err != nil {
		return err
	}
	request := &AdminRequest{
		AccessKey: x.accessKey, Source: x.describeSource(), PollContext: x.handler.pollContext,
		IdempotencyKey: strings.Clone(x.getHeader(adminapi.IdempotencyKeyHeader)),
		ErasureDelay:   strings.Clone(x.getHeader(adminapi.ErasureDelayHeader)),
		Path:           strings.Clone(x.path), PathValues: pathValues, Query: url.Values{},
	}
	for _, parameter := range x.query {
		// X-Amz-* parameters carry the signature of a presigned URL.
		if !slices.Contains(route.Parameters, parameter.Name) && !strings.HasPrefix(parameter.Name, "X-Amz-") {
			return ErrInvalidArgument.WithMessage("The query parameter %.64q is not supported on this request.", parameter.Name)
		}
		request.Query.Add(strings.Clone(parameter.Name), strings.Clone(parameter.Value))
	}
	body, err := x.readDocument()
	if err != nil {
		return err
	}
	if err := x.enterQueue(x.handler.adminRequests); err != nil {
		return err
	}
	if err := x.checkUnreadTime(); err != nil {
		return err
	}
	if request.SignedAt, err = x.getSigningTime(); err != nil {
		return err
	}
	if request.SeenPosition, err = x.getSeenPosition(); err != nil {
		return err
	}
	request.Body, request.ReceivedAt = bytes.Clone(body), x.getArrivalTime()
	status, response, err := x.runAdminRoute(route, request)
	if err != nil {
		return err
	}
	return x.writeJSON(status, response)
}

// checkUnreadTime refuses a change that has waited for over maxUnreadTime.
func (x *exchange) checkUnreadTime() error {
	if x.request.Method != http.MethodGet && x.request.Control.GetInputAge() > maxUnreadTime {
		return errUnreadTooLong
	}
	return nil
}

// getArrivalTime returns the value of AdminRequest.ReceivedAt.
func (x *exchange) getArrivalTime() time.Time {
	if x.request.Method == http.MethodGet {
		return x.receivedAt
	}
	const inputAgeErrorBound = 20 * time.Millisecond // The kernel counts in ticks of up to 10 ms.
	inputAge := x.request.Control.GetInputAge() - inputAgeErrorBound
	return x.receivedAt.Add(min(time.Since(x.startedAt)-inputAge, 0))
}

// getSigningTime returns the value of AdminRequest.SignedAt.
func (x *exchange) getSigningTime() (time.Time, error) {
	signedAt, text := x.receivedAt, x.getHeader(adminapi.MinSigningTimeHeader)
	if !x.authorization.Presigned {
		signedAt = x.authorization.GetSigningTime()
	}
	if text == "" {
		return signedAt, nil
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil || seconds > x.receivedAt.Add(wire.RequestRetention).Unix() {
		return signedAt, ErrInvalidArgument.WithMessage("The header %s must have the value from the previous response.", adminapi.MinSigningTimeHeader)
	}
	if seconds > signedAt.Unix() {
		signedAt = time.Unix(seconds, 0)
	}
	return signedAt, nil
}

func (x *exchange) getSeenPosition() (wire.SeenPosition, error) {
	text := x.getHeader(adminapi.PositionHeader)
	position, err := strconv.ParseUint(text, 10, 64)
	if err != nil && text != "" {
		return wire.SeenPosition{}, ErrInvalidArgument.WithMessage("The header %s must be 0, or a position from an earlier response.", adminapi.PositionHeader)
	}
	return wire.SeenPosition{HasPosition: text != "", Position: position}, nil
}

func (x *exchange) isLongPoll() bool { return x.hasParameter("wait") }

func (x *exchange) runAdminRoute(route *AdminRoute, request *AdminRequest) (status int, response any, err error) {
	if !x.isLongPoll() {
		return route.Handle(x.handler.adminContext, request)
	}
	monitor := pollMonitor{control: x.request.Control}
	request.PollContext, monitor.endPoll = context.WithCancel(request.PollContext)
	defer monitor.endPoll()
	x.request.Control.SetMonitor(monitor)
	defer x.request.Control.SetMonitor(nil)
	if status, response, err = route.Handle(x.handler.adminContext, request); err == nil {
		err = x.recheckAccessKey() // The answer can be minutes newer than the request.
	}
	return status, response, err
}

// pollMonitor ends a long poll whose client has closed its connection.
type pollMonitor struct {
	control httpserver.Control
	endPoll context.CancelFunc
}

func (m pollMonitor) CheckRequest() {
	if m.control.HasClientClosed() {
		m.endPoll()
	}
}

func (x *exchange) writeJSON(status int, value any) error {
	x.response.Status = status
	if status == http.StatusNoContent {
		return nil
	}
	x.response.AddHeader("Content-Type", "application/json")
	if encoded, isEncoded := value.(EncodedJSON); isEncoded {
		x.response.Body = append(x.response.Body, encoded...)
		return nil
	}
	body := bytes.NewBuffer(x.response.Body)
	err := json.NewEncoder(body).Encode(value)
	x.response.Body = body.Bytes()
	return err
}
