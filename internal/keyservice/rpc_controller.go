package keyservice

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func (c leaderCall) saveControllerState(saved keyapi.ControllerState) (_ struct{}, err error) {
	// The controller raises the version first, so the error is transient.
	if version := c.state.View().Version; version < wire.ClusterVersion3 {
		return struct{}{}, fmt.Errorf("the key service is at cluster version %d, expected %d: %w", version, wire.ClusterVersion3, wire.ErrUnavailable)
	}
	_, err = c.propose(c.ctx, &state.SaveControllerState{ControllerState: saved})
	return struct{}{}, err
}

func (c leaderCall) getControllerState(struct{}) (keyapi.ControllerState, error) {
	return c.state.GetControllerState()
}
