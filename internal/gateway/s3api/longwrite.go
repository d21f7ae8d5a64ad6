package s3api

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// keepAliveInterval is the period of the whitespace, and of the checks for a closed connection.
	keepAliveInterval = 250 * time.Millisecond
	// A copy of more than largeCopyBytes, or a completion of more than largePartCount parts, may be slow in a healthy cluster.
	largeCopyBytes = 1 << 20
	largePartCount = 100
	// smallWriteStallFactor times the stall timeout is the keep-alive delay of any other copy or completion. During a
	// failover it therefore still gets its real status.
	smallWriteStallFactor = 2
)

var (
	errClientClosed     = fmt.Errorf("the client closed its connection: %w", context.Canceled)
	errVersionOvertaken = &Error{http.StatusServiceUnavailable, "ServiceUnavailable",
		"The object or the bucket's versioning changed after this response had named the new version. Nothing was written. Retry."}
)

// LongWrite supervises a copy or completion, during which the client only waits. It ends the request when the client
// closes its connection. Like S3, it answers a slow request with 200 and whitespace, and then with the result or the error.
type LongWrite struct {
	request *httpserver.Request
	isLarge bool
	// headers is the head of the early response, without the version ID.
	headers []Field

	mutex sync.Mutex
	// versionID is that of the last Confirm. It is final once isResponseStarted is set.
	versionID         string
	isResponseStarted bool
}

type longWriteKey struct{}

// GetLongWrite returns nil unless ctx belongs to a copy or completion.
func GetLongWrite(ctx context.Context) *LongWrite {
	write, _ := ctx.Value(longWriteKey{}).(*LongWrite)
	return write
}

// IsLarge reports that the response is likely to start before the commit. The backend should then choose the version ID
// before it reads any data, and pass it to Confirm.
func (w *LongWrite) IsLarge() bool { return w != nil && w.isLarge }

// Confirm must precede each attempt to commit. versionID is empty for a part and for a null version. The backend must
// return an error of Confirm, and commit nothing.
func (w *LongWrite) Confirm(versionID string) error {
	if w.request.Control.HasClientClosed() {
		return errClientClosed
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isResponseStarted && versionID != w.versionID {
		return errVersionOvertaken
	}
	w.versionID = versionID
	return nil
}

// runLongWrite calls write under the supervision of a LongWrite. The request's body must have been read.
func (x *exchange) runLongWrite(isLarge bool, write func() error) error {
	supervised := &LongWrite{request: x.request, isLarge: isLarge}
	supervised.headers = append(slices.Clone(x.response.Headers),
		Field{Name: encryptionHeader, Value: encryptionAlgorithm}, Field{Name: "Content-Type", Value: "application/xml"})
	limits := x.handler.config.Limits
	delay := limits.KeepAliveDelay
	if !isLarge {
		delay = max(delay, smallWriteStallFactor*limits.StallTimeout)
	}
	// The connection's own stall timeout would take the whitespace for progress.
	parent := x.ctx
	ctx, cancel := progress.WithStallTimeout(context.WithValue(parent, longWriteKey{}, supervised), limits.StallTimeout)
	var supervisor sync.WaitGroup
	startAt := x.startedAt.Add(delay)
	supervisor.Go(func() {
		supervised.keepAlive(ctx, startAt)
		cancel()
	})
	defer func() {
		cancel()
		supervisor.Wait()
		x.ctx, x.hasSentXMLHeader = parent, supervised.isResponseStarted
	}()
	x.ctx = ctx
	return write()
}

// keepAlive sends whitespace from startAt on. It returns when ctx ends or the client has left.
func (w *LongWrite) keepAlive(ctx context.Context, startAt time.Time) {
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

func (w *LongWrite) sendWhitespace() error {
	text := " "
	w.mutex.Lock()
	if !w.isResponseStarted {
		w.isResponseStarted, text = true, xml.Header // No whitespace may precede the declaration.
		if w.versionID != "" {
			w.headers = append(w.headers, Field{Name: "x-amz-version-id", Value: w.versionID})
		}
	}
	w.mutex.Unlock()
	return w.request.Early.WriteEarly(w.headers, text)
}

// removeSentXMLHeader leaves in the response's body what follows the whitespace of a LongWrite.
func (x *exchange) removeSentXMLHeader() {
	if x.hasSentXMLHeader {
		x.response.Body = slices.Delete(x.response.Body, 0, len(xml.Header))
	}
}
