package keyservice

import (
	"context"
	"regexp"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
)

var unarchivedChangePattern = regexp.MustCompile("the change is in force, .*the key archive")

// retryingClient repeats a change whose wait for the archive has timed out, as the clients of a gateway do.
type retryingClient struct{ *keyclient.Client }

func retryUntilArchived[Request, Reply any](ctx context.Context, call func(context.Context, Request) (Reply, error), request Request) (Reply, error) {
	for {
		if reply, err := call(ctx, request); err == nil || !unarchivedChangePattern.MatchString(err.Error()) {
			return reply, err
		}
	}
}

func (c retryingClient) SubmitErasures(ctx context.Context, submission keyapi.ErasureSubmission) ([]adminapi.Erasure, error) {
	return retryUntilArchived(ctx, c.Client.SubmitErasures, submission)
}

func (c retryingClient) CancelErasures(ctx context.Context, cancellation keyapi.Cancellation) (keyapi.SchedulePage, error) {
	return retryUntilArchived(ctx, c.Client.CancelErasures, cancellation)
}

func (c retryingClient) ChangeHolds(ctx context.Context, change keyapi.HoldChange) (keyapi.SchedulePage, error) {
	return retryUntilArchived(ctx, c.Client.ChangeHolds, change)
}
