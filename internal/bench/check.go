package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

var errRejected = errors.New("the server is overloaded or unavailable")

// finishOperation checks the answer to op, sets its outcome and updates the model.
func (r *run) finishOperation(op *operation, response httpconn.Response, transportErr error) {
	op.Completed, op.Outcome = time.Now(), report.Failed
	switch status := response.StatusCode; {
	case r.isTruncatedByErasure(op, status, transportErr):
		op.Outcome, op.err = report.Erased, nil
	case transportErr != nil:
		if networkErr, ok := errors.AsType[*net.OpError](transportErr); ok {
			networkErr.Source = nil // The local port would make every message distinct.
		}
		op.err = transportErr
		r.recordError(op.err)
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		op.Outcome, op.err = report.Rejected, errRejected
	case status >= http.StatusInternalServerError:
		op.err = newStatusError(response)
		r.recordError(op.err)
	default:
		if op.Outcome, op.err = r.checkAnswer(op, response); op.err != nil {
			op.Outcome, op.err = report.Failed, wrongAnswerError{fmt.Errorf("%s %s: %w", op.Kind, r.formatResource(op), op.err)}
			r.recordWrongAnswer(op.err)
		}
	}
	if op.version != model.Absent {
		r.objects.EndWrite(op.object, op.version, op.Outcome == report.Succeeded)
	}
	if op.Kind == report.Photo && op.Outcome == report.Succeeded {
		r.photos.addPhoto(op.object)
	}
}

// isTruncatedByErasure reports whether a download ended early after its user's erasure was requested. A gateway
// that has sent the status line can refuse the rest only by closing the connection.
func (r *run) isTruncatedByErasure(op *operation, status int, transportErr error) bool {
	isTruncated := errors.Is(transportErr, io.ErrUnexpectedEOF) && (status == http.StatusOK || status == http.StatusPartialContent)
	return isTruncated && op.isRead() && !op.hadReceipt && r.population.GetState(op.object.User) != model.Live
}

func (op *operation) isRead() bool {
	return op.Kind == report.Read || op.Kind == report.Range || op.Kind == report.PhotoRead
}

// wrongAnswerError is an answer that the model rules out.
type wrongAnswerError struct{ error }

func (r *run) formatResource(op *operation) string {
	if op.Kind == report.Signup {
		return "/" + op.bucket
	}
	return r.names.formatObjectPath(op.object)
}

func newStatusError(response httpconn.Response) error {
	code, _ := cutElement(response.Body, "Code")
	return fmt.Errorf("unexpected status %d %.40q", response.StatusCode, code)
}

func (r *run) checkAnswer(op *operation, response httpconn.Response) (report.Outcome, error) {
	switch status := response.StatusCode; {
	case op.Kind == report.Signup:
		// The bucket of a generic S3 server may exist; a new user may not.
		if status != http.StatusOK && (status != http.StatusConflict || op.bucket != r.config.Bucket) {
			return report.Failed, newStatusError(response)
		}
		return report.Succeeded, nil
	case status == http.StatusGone && r.population.GetState(op.object.User) == model.Live:
		return report.Failed, errors.New("status 410 for a user whose erasure was not requested")
	case status == http.StatusGone:
		return report.Erased, nil
	case op.hadReceipt:
		return report.Failed, fmt.Errorf("status %d after the user's receipt, expected 410", status)
	case op.isRead():
		return report.Succeeded, r.checkRead(op, response)
	case op.Kind == report.Delete && status == http.StatusNoContent:
		return report.Succeeded, nil
	case status != http.StatusOK || op.Kind == report.Delete:
		return report.Failed, newStatusError(response)
	case op.Kind == report.List:
		return report.Succeeded, r.checkListing(op, response.Body)
	case r.config.Store == nil && !bytes.Equal(response.ETag, op.expectedETag[:]):
		return report.Failed, fmt.Errorf("ETag is %.40q, expected %q", response.ETag, op.expectedETag[:])
	}
	return report.Succeeded, nil
}

func (r *run) checkRead(op *operation, response httpconn.Response) error {
	expectedStatus := http.StatusOK
	if op.Kind == report.Range {
		expectedStatus = http.StatusPartialContent
	}
	switch {
	case response.StatusCode == http.StatusNotFound && !bytes.Contains(response.Body, []byte("NoSuchBucket")):
		if !r.objects.EndRead(op.object, op.snapshot, model.Absent) {
			return errors.New("lost write: status 404 for an object that was stored")
		}
		return nil
	case response.StatusCode != expectedStatus:
		return newStatusError(response)
	case len(response.Body) != op.length:
		return fmt.Errorf("body has %d bytes, expected %d", len(response.Body), op.length)
	}
	version, found := r.values.FindVersion(op.object, r.objects.GetLatestVersion(op.object), op.offset, response.Body)
	if !found && r.isReused(op.object) && r.values.IsFromEarlierRun(op.object, response.Body) {
		version, found = model.Inherited, true
	}
	if !found {
		return errors.New("body matches no version that was written")
	}
	if !r.objects.EndRead(op.object, op.snapshot, version) {
		return fmt.Errorf("stale read: version %d was superseded before the read began, at version %d", version, op.snapshot.Latest)
	}
	return nil
}
