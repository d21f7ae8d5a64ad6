package s3api

import (
	"errors"
	"net/http"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

var errResponseWithheld = model.ErrUnavailable.WithMessage("The request may have taken effect, but the access to its user has just changed.")

// prepareLargeBody sends a body above maxBufferedBytes like a download, because its client sets the pace. An
// erasure or a suspension of one of its users then ends it, as does the revocation of its access key.
func (x *exchange) prepareLargeBody() error {
	isRead := x.HTTP.Method == http.MethodGet
	if isRead {
		if err := x.reserveResponse(len(x.response.Body)); err != nil {
			return err
		}
	}
	body := model.GuardedBody{Bytes: x.response.Body, Users: x.openedUsers.ListUsers(), IsForAdmin: x.operationName == adminOperationName}
	if !body.IsForAdmin && x.Bucket != "" {
		body.Users = []string{x.Bucket}
	}
	reader, err := x.backend.OpenGuardedBody(x.Context, body)
	if err != nil && !body.IsForAdmin && (isRead || errors.Is(err, wire.ErrErased)) {
		return err
	} else if err != nil {
		return errResponseWithheld
	}
	x.handler.transferCount.Add(1)
	x.response.Stream = &download{reader: reader, handler: x.handler, control: x.HTTP.Control, accessKeyID: strings.Clone(x.PermanentKeyID)}
	x.response.ContentLength = int64(len(body.Bytes))
	return nil
}
