package keyservice

import (
	"errors"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// confirmationTimeout ends one attempt of the client, so that the error that it
// reports says what the node waits for.
const confirmationTimeout = 4 * time.Second

func (c leaderCall) confirmNode(request keyapi.ConfirmRequest) (struct{}, error) {
	if request.IsDestroyed {
		command, err := membership.BuildDestructionRecord(c.state.View(), request.Name)
		if err == nil {
			_, err = c.propose(c.ctx, command)
		}
		return struct{}{}, err
	}
	clock := systemClock{}
	for requestedAt := clock.GetMonotonicTime(); ; {
		command, err := c.logic.Members.ConfirmNode(c.state.View(), request.Name, requestedAt)
		if command != nil {
			_, err = c.propose(c.ctx, command)
		}
		isDue := clock.GetMonotonicTime()-requestedAt > confirmationTimeout
		if !errors.Is(err, wire.ErrUnavailable) || isDue || !waitForEvent(c.ctx, retryDelay, nil) {
			return struct{}{}, err
		}
	}
}

// recordDestruction accepts a key node's report that it has reset a seal store.
func (c leaderCall) recordDestruction(signingKey receipt.PublicKey) (_ struct{}, err error) {
	if err = c.checkCandidate(signingKey); err == nil && c.state.View().Version >= wire.ClusterVersion2 {
		_, err = c.propose(c.ctx, &state.RecordDestruction{SigningKeys: []receipt.PublicKey{signingKey}})
	}
	return struct{}{}, err
}
