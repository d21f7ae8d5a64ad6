package s3api

import (
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
)

// recordOutcome ends the request's last stage, and reports the request to the metrics and the traces.
func (x *exchange) recordOutcome(err error) {
	x.Stages.EndStage(stages.Gateway)
	x.handler.metrics.observeRequest(x.operationName, x.response.Status, x.Stages.GetElapsed())
	receivedBytes, sentBytes := max(x.HTTP.ContentLength, 0), int64(len(x.response.Body)+len(x.response.BorrowedBody))
	if x.response.Stream != nil {
		sentBytes += x.response.ContentLength
	}
	if err == nil {
		x.handler.metrics.countBodyBytes(receivedBytes, sentBytes)
	}
	if x.handler.config.Traces == nil || x.operationName == healthCheckOperationName {
		return
	}
	request := tracing.Request{
		ID: x.requestID, Operation: x.operationName, Status: x.response.Status, ReceivedAt: x.ReceivedAt, Stages: &x.Stages,
		SizeBytes:   receivedBytes + sentBytes,
		TraceParent: x.GetHeader("traceparent"),
		IsUntimed:   x.operationName == adminOperationName || x.isLongPoll(),
		IsAdmin:     x.operationName == adminOperationName,
	}
	if err != nil {
		request.ErrorCode = model.ClassifyError(err).Code
	}
	// Anyone can send an unsigned request for any bucket, so it does not count as that user's.
	if x.AccessKey != nil && x.Session != nil {
		request.UserID = x.Session.Bucket // Its holder cannot make another user look busy.
	} else if x.AccessKey != nil {
		request.UserID = x.Bucket
	}
	x.handler.config.Traces.RecordRequest(&request)
}
