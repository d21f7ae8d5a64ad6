// Package longwrite keeps the connection of a slow copy or multipart completion alive, and keeps the version ID
// that an early response has announced consistent with the commit.
package longwrite

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// keepAliveInterval is the period of the whitespace, and of the checks for a closed connection.
const keepAliveInterval = 250 * time.Millisecond

var (
	errClientClosed     = fmt.Errorf("the client closed its connection: %w", context.Canceled)
	errVersionOvertaken = model.NewError(http.StatusServiceUnavailable, "ServiceUnavailable",
		"The object or the bucket's versioning changed after this response had named the new version. Nothing was written. Retry.")
)

// Supervisor supervises a copy or completion, during which the client only waits. It ends the request when the client
// closes its connection. Like S3, it answers a slow request with 200 and whitespace, and then with the result or the error.
type Supervisor struct {
	request *httpserver.Request
	isLarge bool
	// checkAccess fails once the request's access key has been revoked, or the source of a copy is no longer served.
	checkAccess func() error
	// headers is the head of the early response, without the version ID.
	headers []model.Field

	mutex sync.Mutex
	// versionID is that of the last Confirm. It is final once isResponseStarted is set.
	versionID         string
	isResponseStarted bool
	// awaitsVersionID is set from ExpectVersionID until the next Confirm.
	awaitsVersionID bool
}

// NewSupervisor returns the supervisor of request. An early response has the given headers, and the version ID.
func NewSupervisor(request *httpserver.Request, headers []model.Field, isLarge bool, checkAccess func() error) *Supervisor {
	return &Supervisor{request: request, headers: headers, isLarge: isLarge, checkAccess: checkAccess}
}

type longWriteKey struct{}

// NewContext returns a context that carries supervisor to the backend.
func NewContext(ctx context.Context, supervisor *Supervisor) context.Context {
	return context.WithValue(ctx, longWriteKey{}, supervisor)
}

// FromContext returns nil unless ctx belongs to a copy or completion.
func FromContext(ctx context.Context) *Supervisor {
	write, _ := ctx.Value(longWriteKey{}).(*Supervisor)
	return write
}

// IsLarge reports that the response is likely to start before the commit. The backend should then choose the version ID
// before it reads any data, and pass it to Confirm.
func (w *Supervisor) IsLarge() bool { return w != nil && w.isLarge }

// ExpectVersionID delays the early response of a large write until the next Confirm, because it could not name the
// version afterwards. The stall timeout bounds that delay.
func (w *Supervisor) ExpectVersionID() {
	if w.IsLarge() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.awaitsVersionID = true
	}
}

// Confirm must precede each attempt to commit. versionID is empty for a part and for a null version. The backend must
// return an error of Confirm, and commit nothing.
func (w *Supervisor) Confirm(versionID string) error {
	if w.request.Control.HasClientClosed() {
		return errClientClosed
	} else if err := w.checkAccess(); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isResponseStarted && versionID != w.versionID {
		return errVersionOvertaken
	}
	w.versionID, w.awaitsVersionID = versionID, false
	return nil
}

// KeepAlive sends whitespace from startAt on. It returns when ctx ends or the client has left.
func (w *Supervisor) KeepAlive(ctx context.Context, startAt time.Time) {
	ticker := time.NewTicker(keepAliveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if w.request.Control.HasClientClosed() {
			return
		}
		if w.request.Early != nil && time.Now().After(startAt) && w.sendWhitespace() != nil {
			return
		}
	}
}

func (w *Supervisor) sendWhitespace() error {
	text := " "
	w.mutex.Lock()
	if !w.isResponseStarted && w.awaitsVersionID {
		w.mutex.Unlock()
		return nil
	}
	if !w.isResponseStarted {
		w.isResponseStarted, text = true, xml.Header // No whitespace may precede the declaration.
		if w.versionID != "" {
			w.headers = append(w.headers, model.Field{Name: "x-amz-version-id", Value: w.versionID})
		}
	}
	w.mutex.Unlock()
	return w.request.Early.WriteEarly(w.headers, text)
}

// HasStartedResponse reports whether KeepAlive, which must have returned, has sent the head of the response.
func (w *Supervisor) HasStartedResponse() bool { return w.isResponseStarted }
