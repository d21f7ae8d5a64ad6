package transfer

import (
	"context"
	"io"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// guardedReader holds the keys of the users of a response, and checks for a revocation before it releases each piece.
type guardedReader struct {
	requests     []*userdata.Request
	body, unread []byte
}

// OpenGuardedBody implements model.Backend.OpenGuardedBody.
func OpenGuardedBody(ctx context.Context, store *userdata.Store, body model.GuardedBody) (io.ReadCloser, error) {
	if body.IsForAdmin {
		ctx = userdata.ExemptFromRestrictions(ctx)
	}
	reader := &guardedReader{body: body.Bytes, unread: body.Bytes}
	for _, userID := range body.Users {
		request, err := store.OpenRequest(ctx, userID)
		if err != nil {
			_ = reader.Close() // It never fails.
			return nil, err
		}
		reader.requests = append(reader.requests, request)
	}
	return reader, nil
}

func (r *guardedReader) checkKeys() error {
	for _, request := range r.requests {
		if err := request.KeyHandle.Check(); err != nil {
			return err
		}
	}
	return nil
}

func (r *guardedReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		return 0, io.EOF
	} else if err := r.checkKeys(); err != nil {
		return 0, err
	}
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *guardedReader) WriteTo(destination io.Writer) (written int64, err error) {
	if interrupter, isInterrupter := destination.(model.Interrupter); isInterrupter {
		for _, request := range r.requests {
			_ = request.KeyHandle.SetInterrupter(interrupter) // checkKeys reports a handle that has ended.
		}
	}
	for len(r.unread) > 0 && err == nil {
		if err = r.checkKeys(); err == nil {
			var count int
			count, err = destination.Write(r.unread[:min(len(r.unread), pieceBytes)])
			written, r.unread = written+int64(count), r.unread[count:]
		}
	}
	return written, err
}

func (r *guardedReader) Close() error {
	clear(r.body)
	for _, request := range r.requests {
		request.Close()
	}
	r.requests, r.body, r.unread = nil, nil, nil
	return nil
}
