package keyservice

import (
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func (c leaderCall) saveControllerState(saved keyapi.ControllerState) (_ struct{}, err error) {
	_, err = c.propose(c.ctx, &state.SaveControllerState{ControllerState: saved})
	return struct{}{}, err
}

func (c leaderCall) getControllerState(struct{}) (keyapi.ControllerState, error) {
	return c.state.GetControllerState()
}
