package s3api

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// maxUnreadTime bounds how long a change may have waited in the socket of a paused gateway. Its
// client may have abandoned it, and sent a conflicting one to another gateway.
const maxUnreadTime = 2 * time.Second

var errUnreadTooLong = model.ErrUnavailable.WithMessage("The request waited for the gateway for over %s, and was not executed.", maxUnreadTime)

func (x *exchange) findAdminRoute() (*model.AdminRoute, map[string]string, error) {
	err := model.ErrNotImplemented
	for index := range x.handler.config.AdminRoutes {
		route := &x.handler.config.AdminRoutes[index]
		if values, ok := route.MatchPath(strings.TrimPrefix(x.Path, model.AdminPathPrefix)); ok {
			if route.Method == x.HTTP.Method {
				return route, values, nil
			}
			err = model.ErrMethodNotAllowed
		}
	}
	return nil, nil, err
}

// serveAdmin answers an admin request. These have a limit of their own, so that
// neither long polls nor an overload of S3 requests can starve the other kind.
func (x *exchange) serveAdmin() error {
	x.Bucket = ""
	if err := x.authenticatePermanentKey(); err != nil {
		return err
	}
	route, pathValues, err := x.findAdminRoute()
	if err != nil {
		return err
	}
	x.Bucket = pathValues["user"] // The trace names this user.
	if err := x.RequirePermission(route.Permission); err != nil {
		return err
	}
	if err := x.checkSafeguardHeaders(); err != nil {
		return err
	}
	request := &model.AdminRequest{
		AccessKey: x.AccessKey, Source: x.describeSource(), PollContext: x.handler.pollContext,
		IdempotencyKey: strings.Clone(x.GetHeader(adminapi.IdempotencyKeyHeader)),
		ErasureDelay:   strings.Clone(x.GetHeader(adminapi.ErasureDelayHeader)),
		Path:           strings.Clone(x.Path), PathValues: pathValues, Query: url.Values{},
	}
	for _, parameter := range x.Query {
		// X-Amz-* parameters carry the signature of a presigned URL.
		if !slices.Contains(route.Parameters, parameter.Name) && !strings.HasPrefix(parameter.Name, "X-Amz-") {
			return model.ErrInvalidArgument.WithMessage("The query parameter %.64q is not supported on this request.", parameter.Name)
		}
		if request.Query.Has(parameter.Name) {
			return model.ErrInvalidArgument.WithMessage("The query parameter %.64q is repeated.", parameter.Name)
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
	request.Body, request.ReceivedAt = body, x.getArrivalTime()
	status, response, err := x.runAdminRoute(route, request)
	if err != nil {
		return err
	}
	return x.writeJSON(status, response)
}

// checkSafeguardHeaders refuses an empty or repeated header of a safeguard, which would otherwise be dropped.
func (x *exchange) checkSafeguardHeaders() error {
	for _, name := range []string{adminapi.IdempotencyKeyHeader, adminapi.ErasureDelayHeader, adminapi.PositionHeader} {
		index := model.IndexField(x.HTTP.Headers, name)
		if index >= 0 && (x.HTTP.Headers[index].Value == "" || model.IndexField(x.HTTP.Headers[index+1:], name) >= 0) {
			return model.ErrInvalidArgument.WithMessage("The header %s is empty or repeated.", name)
		}
	}
	return nil
}

// checkUnreadTime refuses a change that has waited for over maxUnreadTime.
func (x *exchange) checkUnreadTime() error {
	if x.HTTP.Method != http.MethodGet && x.HTTP.Control.GetInputAge() > maxUnreadTime {
		return errUnreadTooLong
	}
	return nil
}

// getArrivalTime returns the value of AdminRequest.ReceivedAt.
func (x *exchange) getArrivalTime() time.Time {
	if x.HTTP.Method == http.MethodGet {
		return x.ReceivedAt
	}
	const inputAgeErrorBound = 20 * time.Millisecond // The kernel counts in ticks of up to 10 ms.
	inputAge := x.HTTP.Control.GetInputAge() - inputAgeErrorBound
	return x.ReceivedAt.Add(min(time.Since(x.StartedAt)-inputAge, 0))
}

// getSigningTime returns the value of AdminRequest.SignedAt.
func (x *exchange) getSigningTime() (time.Time, error) {
	signedAt, text := x.ReceivedAt, x.GetHeader(adminapi.MinSigningTimeHeader)
	if !x.Authorization.Presigned {
		signedAt = x.Authorization.GetSigningTime()
	}
	if text == "" {
		return signedAt, nil
	}
	seconds, err := strconv.ParseInt(text, 10, 64)
	if err != nil || seconds > x.ReceivedAt.Add(wire.RequestRetention).Unix() {
		return signedAt, model.ErrInvalidArgument.WithMessage("The header %s must have the value from the previous response.", adminapi.MinSigningTimeHeader)
	}
	if seconds > signedAt.Unix() {
		signedAt = time.Unix(seconds, 0)
	}
	return signedAt, nil
}

func (x *exchange) getSeenPosition() (wire.SeenPosition, error) {
	text := x.GetHeader(adminapi.PositionHeader)
	position, err := strconv.ParseUint(text, 10, 64)
	if err != nil && text != "" {
		return wire.SeenPosition{}, model.ErrInvalidArgument.WithMessage("The header %s must be 0, or a position from an earlier response.", adminapi.PositionHeader)
	}
	return wire.SeenPosition{HasPosition: text != "", Position: position}, nil
}

func (x *exchange) isLongPoll() bool { return x.HasParameter("wait") }

func (x *exchange) runAdminRoute(route *model.AdminRoute, request *model.AdminRequest) (status int, response any, err error) {
	x.openedUsers = new(model.OpenedUsers)
	ctx := model.WithOpenedUsers(x.handler.adminContext, x.openedUsers)
	if !x.isLongPoll() {
		return route.Handle(ctx, request)
	}
	monitor := pollMonitor{control: x.HTTP.Control}
	request.PollContext, monitor.endPoll = context.WithTimeout(request.PollContext, x.LimitWait(math.MaxInt64))
	defer monitor.endPoll()
	x.HTTP.Control.SetMonitor(monitor)
	defer x.HTTP.Control.SetMonitor(nil)
	if status, response, err = route.Handle(ctx, request); err == nil {
		err = x.RecheckAccessKey() // The answer can be minutes newer than the request.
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
	if encoded, isEncoded := value.(model.EncodedJSON); isEncoded {
		x.response.Body = append(httpserver.GrowBody(x.response.Body, len(encoded)), encoded...)
		return nil
	}
	body := bytes.NewBuffer(x.response.Body)
	err := json.NewEncoder(body).Encode(value)
	x.response.Body = body.Bytes()
	return err
}

// writeAdminError keeps the message, which may quote the request, out of memory that nobody zeroes.
func (x *exchange) writeAdminError(failure *model.Error) {
	keymem.Protect(func() {
		encoded, _ := model.EncodeJSON(failure) // Encoding two strings cannot fail.
		_ = x.writeJSON(failure.Status, encoded)
	})
}
