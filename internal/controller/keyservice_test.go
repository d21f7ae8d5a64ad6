package controller

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

var errArchiveFailing = fmt.Errorf("the test's key archive fails: %w", wire.ErrOverloaded)

// testKeyArchive answers the calls about the recoveryState. Like a key service after a recovery, it returns only what a caller has waited for.
type testKeyArchive struct {
	saved, archived atomic.Pointer[keyapi.ControllerState]
	isFailing       atomic.Bool
}

func (a *testKeyArchive) registerHandlers(endpoint *transport.Endpoint) {
	transport.HandleJSON(endpoint, keyapi.MethodSaveControllerState, wire.RoleKey, func(_ context.Context, _ transport.Peer, state keyapi.ControllerState) (struct{}, error) {
		a.saved.Store(&state)
		return struct{}{}, nil
	})
	transport.HandleJSON(endpoint, keyapi.MethodGetControllerState, wire.RoleKey, func(context.Context, transport.Peer, struct{}) (*keyapi.ControllerState, error) {
		return a.archived.Load(), nil
	})
	transport.HandleJSON(endpoint, keyapi.MethodRemoveNodes, wire.RoleKey, func(context.Context, transport.Peer, []wire.NodeID) (struct{}, error) {
		return struct{}{}, nil
	})
	transport.HandleJSON(endpoint, keyapi.MethodWaitUntilArchived, wire.RoleKey, func(context.Context, transport.Peer, struct{}) (struct{}, error) {
		if a.isFailing.Load() {
			return struct{}{}, errArchiveFailing
		}
		a.archived.Store(a.saved.Load())
		return struct{}{}, nil
	})
}

// getArchivedState returns the zero state if none is archived.
func (a *testKeyArchive) getArchivedState() (state recoveryState) {
	if archived := a.archived.Load(); archived != nil {
		_ = json.Unmarshal(archived.Document, &state)
	}
	return state
}
