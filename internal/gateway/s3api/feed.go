package s3api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// maxFeedWait is the longest wait of a request for changes. A longer one is shortened.
	maxFeedWait = 5 * time.Minute
	// minFeedReadInterval limits the reads of a waiting request whose user keeps writing outside its prefix.
	minFeedReadInterval = 25 * time.Millisecond
	// maxChecksPerClosureTest spaces the system calls by which a waiting request notices that its client has left.
	maxChecksPerClosureTest = 20
	// Waiting requests get at most feedWaitPercent of the connections, and one bucket at most maxBucketFeedWaits,
	// so that other requests can always connect.
	feedWaitPercent    = 75
	maxBucketFeedWaits = 256
)

var errTooManyWaits = model.ErrSlowDown.WithMessage("Too many requests wait for changes at this gateway, or for this user.")

// feedRetryBackoff spreads the reads of all waiting requests after a failure.
var feedRetryBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 2 * time.Second, Jitter: wait.FullJitter}

// readChanges serves GET /BUCKET?changes.
func (x *exchange) readChanges() error {
	query := model.ChangeQuery{Bucket: x.Bucket, Prefix: x.GetParameter("prefix"), Cursor: x.GetParameter("cursor"), Stages: &x.Stages}
	waitDuration, err := x.parseFeedParameters(&query)
	if err != nil {
		return err
	}
	document := changeDocument{response: x.response}
	query.AddChange = func(object *model.ObjectInfo, hasHeaders bool) bool {
		// A listing shows no headers, so temporary credentials get them only for an object that they could read.
		return document.addChange(object, hasHeaders && x.CheckScope(temporary.GetObject, model.ObjectRef{Bucket: x.Bucket, Key: object.Key}) == nil)
	}
	document.start()
	page, err := x.backend.ReadChanges(x.Context, query)
	if err == nil && document.changeCount == 0 && !page.HasMore && waitDuration > 0 {
		page, err = x.awaitChanges(query, page, &document, waitDuration)
	}
	if err != nil {
		return err
	}
	x.isEmptyFeedPage = document.changeCount == 0 && !page.HasMore
	document.finish(page)
	x.response.AddHeader("Content-Type", "application/json")
	x.response.AddHeader("Cache-Control", "no-store")
	return nil
}

// parseFeedParameters sets query.MaxCount, and returns how long the request may wait.
func (x *exchange) parseFeedParameters(query *model.ChangeQuery) (waitDuration time.Duration, err error) {
	if query.MaxCount, err = x.getPageSize("max-keys"); err != nil {
		return 0, err
	} else if query.MaxCount == 0 {
		return 0, model.ErrInvalidArgument.WithMessage("The parameter max-keys is 0, expected at least 1.")
	}
	if !x.isLongPoll() {
		return 0, nil
	}
	if waitDuration, err = time.ParseDuration(x.GetParameter("wait")); err != nil || waitDuration < 0 {
		return 0, model.ErrInvalidArgument.WithMessage("The parameter wait is %.64q, not a duration such as 30s.", x.GetParameter("wait"))
	}
	return min(waitDuration, maxFeedWait), nil
}

// awaitChanges continues the feed after page, which is empty, until document has a change or waitDuration has passed. That
// page was a correct answer, so it outlasts an overload or a failover. The request holds a permit only while it reads.
func (x *exchange) awaitChanges(query model.ChangeQuery, page model.ChangePage, document *changeDocument, waitDuration time.Duration) (model.ChangePage, error) {
	bucketWaitCount := x.handler.bucketWaitCounts.GetCounter(x.Bucket)
	permit, isAdmitted := x.handler.feedWaits.TryAdmit(bucketWaitCount)
	defer permit.Release()
	if !isAdmitted || bucketWaitCount.Load() > maxBucketFeedWaits {
		return page, errTooManyWaits
	}
	ctx, cancel := context.WithTimeout(x.handler.pollContext, x.LimitWait(waitDuration))
	defer cancel()
	monitor := &feedMonitor{control: x.HTTP.Control, endWait: cancel}
	defer x.HTTP.Control.SetMonitor(nil)
	var readErr error
	for failureCount, readAt := 0, (time.Time{}); document.changeCount == 0 && !page.HasMore; readAt = time.Now() {
		x.leaveQueue()
		x.HTTP.Control.SetMonitor(monitor)
		if readErr == nil {
			// The next read reports why the key was revoked. While the leader refuses watches, the request polls.
			if err := x.backend.AwaitChange(ctx, x.Bucket, page.Cursor); errors.Is(err, wire.ErrOverloaded) {
				_ = wait.Sleep(ctx, feedRetryBackoff.MaxDelay+rand.N(feedRetryBackoff.MaxDelay)) // ctx is checked below.
			}
			failureCount = 0
		} else {
			_ = feedRetryBackoff.Sleep(ctx, failureCount) // ctx is checked below.
			failureCount++
		}
		if wait.Sleep(ctx, minFeedReadInterval-time.Since(readAt)) != nil || ctx.Err() != nil {
			break
		}
		query.Cursor = page.Cursor
		var next model.ChangePage
		if next, readErr = x.rereadChanges(ctx, query); readErr == nil {
			page = next
		} else if model.ClassifyError(readErr).Status == http.StatusServiceUnavailable {
			document.start()
		} else {
			return page, readErr
		}
	}
	return page, x.RecheckAccessKey() // The answer can be minutes newer than the request.
}

// rereadChanges ends with ctx, which bounds the wait.
func (x *exchange) rereadChanges(ctx context.Context, query model.ChangeQuery) (model.ChangePage, error) {
	x.HTTP.Control.SetMonitor(nil)
	if err := x.enterQueue(x.handler.requests); err != nil {
		return model.ChangePage{}, err
	}
	// The end of the wait must be a cancellation. After a timeout, the gateway would doubt the partition's leader.
	readContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	return x.backend.ReadChanges(readContext, query)
}

// feedMonitor is the httpserver.Monitor of a waiting request. It keeps the request from being taken for a stalled one.
type feedMonitor struct {
	control    httpserver.Control
	endWait    context.CancelFunc
	checkCount int
}

func (m *feedMonitor) CheckRequest() {
	m.control.ReportProgress()
	if m.checkCount++; m.checkCount%maxChecksPerClosureTest == 0 && m.control.HasClientClosed() {
		m.endWait()
	}
}
