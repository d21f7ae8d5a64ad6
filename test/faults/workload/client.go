// Package workload sends S3 and erasure requests to a test cluster, each exactly
// once, and records them in a history.
package workload

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// requestTimeout exceeds the 10 s after which a gateway answers 503.
	requestTimeout = 15 * time.Second
	receiptWait    = "2s"
)

// Client is a recording client of one gateway. It is safe for concurrent use.
type Client struct {
	// Timeout bounds each request.
	Timeout time.Duration

	ctx      context.Context
	gateway  string
	recorder *history.Recorder
	contents *contentIndex
	s3       *s3.Client
	admin    *client.Client
}

func (w *Workload) newClient(t testing.TB, gateway Gateway) *Client {
	httpClient, err := w.target.NewHTTPClient()
	harness.RequireNoError(t, err)
	admin, err := client.New(client.Config{
		Endpoints: []string{gateway.URL}, HTTPClient: httpClient, RetryTimeout: time.Nanosecond,
		AccessKeyID: w.target.AccessKey.ID, SecretAccessKey: w.target.AccessKey.Secret,
	})
	harness.RequireNoError(t, err)
	t.Cleanup(admin.Close)
	s3HTTPClient, err := w.target.NewHTTPClient()
	harness.RequireNoError(t, err)
	t.Cleanup(s3HTTPClient.CloseIdleConnections)
	return &Client{
		Timeout: requestTimeout, ctx: t.Context(), gateway: gateway.Name, recorder: w.Recorder, contents: &w.contents, admin: admin,
		s3: w.target.NewS3Client(gateway, s3HTTPClient, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }),
	}
}

// record classifies the error of send, which fills in the other fields of the reply.
func (c *Client) record(request history.Request, send func(context.Context, *history.Reply) error) history.Reply {
	ctx, cancel := context.WithTimeout(c.ctx, c.Timeout)
	defer cancel()
	return c.recorder.Record(c.gateway, request, func() history.Reply {
		reply := history.Reply{Status: history.OK}
		if err := send(ctx, &reply); err != nil {
			reply.Status, reply.Error = classifyError(err), err.Error()
		}
		if reply.Status != history.OK && reply.Status != history.Unknown && reply.Status != history.Invalid {
			reply.Error = ""
		}
		return reply
	})
}

func classifyError(err error) history.Status {
	switch harness.GetErrorCode(err) {
	case "":
	case "NoSuchKey", "NoSuchVersion", "NotFound", "MethodNotAllowed": // The last is for a delete marker.
		return history.NotFound
	case "PreconditionFailed":
		return history.PreconditionFailed
	case "NoSuchBucket":
		return history.NoSuchUser
	case "UserErased", "Gone":
		return history.Erased
	case "ServiceUnavailable", "SlowDown", "RequestTimeout":
		return history.Unknown
	default:
		return history.Invalid
	}
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	_, isSendError := errors.AsType[*smithyhttp.RequestSendError](err)
	_, isHTTPError := errors.AsType[*url.Error](err)
	switch {
	case isNetworkError && networkError.Op == "dial":
		return history.NotSent
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case isNetworkError, isSendError, isHTTPError, errors.Is(err, client.ErrUnavailable), errors.Is(err, io.ErrUnexpectedEOF),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return history.Unknown
	}
	return history.Invalid
}

// CreateBucket creates a user through the S3 API.
func (c *Client) CreateBucket(userID string) history.Reply {
	return c.record(history.Request{Kind: history.CreateUser, User: userID}, func(ctx context.Context, _ *history.Reply) error {
		_, err := c.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &userID})
		return err
	})
}

// CreateUser creates a user through the user API.
func (c *Client) CreateUser(userID string) history.Reply {
	return c.record(history.Request{Kind: history.CreateUser, User: userID}, func(ctx context.Context, reply *history.Reply) error {
		var response client.UsersResponse
		err := c.postUser(ctx, "users", userID, &response)
		if err == nil && response.Users[0].State == client.UserErased {
			reply.Status = history.Erased
		}
		return err
	})
}

// RequestErasure requests the erasure of a user.
func (c *Client) RequestErasure(userID string) history.Reply {
	return c.record(history.Request{Kind: history.RequestErasure, User: userID}, func(ctx context.Context, reply *history.Reply) error {
		var response client.ErasuresResponse
		err := c.postUser(ctx, "erasures", userID, &response)
		reply.Existed = err == nil && response.Erasures[0].Existed
		return err
	})
}

func (c *Client) postUser(ctx context.Context, path, userID string, response any) error {
	body := client.UsersRequest{Users: []string{userID}}
	return c.admin.Call(ctx, client.Request{Method: http.MethodPost, Path: path, Body: body, AtMostOnce: true}, response)
}

// GetErasure waits briefly for the receipt of a user.
func (c *Client) GetErasure(userID string) history.Reply {
	return c.record(history.Request{Kind: history.GetErasure, User: userID}, func(ctx context.Context, reply *history.Reply) error {
		var status client.ErasureStatus
		err := c.admin.Call(ctx, client.Request{
			Method: http.MethodGet, Path: "erasures/" + userID, Query: url.Values{"wait": {receiptWait}}, AtMostOnce: true,
		}, &status)
		if reply.Receipt = string(status.Receipt); err == nil && (status.State == client.ErasureComplete) != (reply.Receipt != "") {
			return errors.New("the state of the erasure contradicts its receipt")
		}
		return err
	})
}
