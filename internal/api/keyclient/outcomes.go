package keyclient

import (
	"cmp"
	"context"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// FindOutcome reports whether CommitOutcome has ended a copy of the request of ctx, and returns its refusal.
func (c *Client) FindOutcome(ctx context.Context) (found bool, _ error) {
	identity, hasIdentity := wire.GetRequestIdentity(ctx)
	if !hasIdentity {
		return false, nil
	}
	return transport.CallJSON[bool](ctx, c.leader, transport.LaneDefault, keyapi.MethodFindOutcome, identity)
}

// CommitOutcome stores requestErr, if it is final, for a request that changes neither the key service
// nor the controller. It returns the error to send. The message of requestErr must have no user ID.
func (c *Client) CommitOutcome(ctx context.Context, requestErr error) error {
	if _, hasIdentity := wire.GetRequestIdentity(ctx); !hasIdentity || !wire.IsFinalOutcome(requestErr) {
		return requestErr
	}
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneDefault, keyapi.MethodCommitOutcome, wire.EncodeRefusal(requestErr))
	return cmp.Or(err, requestErr)
}
