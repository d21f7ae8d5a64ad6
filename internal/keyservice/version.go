package keyservice

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// raiseVersion commits the controller's cluster version if it is newer.
func (t *term) raiseVersion() error {
	version := t.Settings.InitialVersion
	if t.GetClusterVersion != nil {
		version = t.GetClusterVersion()
	}
	t.Endpoint.RaiseClusterVersion(max(version, t.state.View().Version))
	if version <= max(t.state.View().Version, wire.ClusterVersion1) {
		return nil
	}
	_, err := t.propose(t.ctx, &state.RaiseVersion{Version: version})
	return err
}

// followVersion passes the replica's cluster version to the endpoint, which then
// refuses older nodes without waiting for the controller.
func (r *replica) followVersion(ctx context.Context) error {
	for {
		changed := r.machine.controlChanged.subscribe()
		r.Endpoint.RaiseClusterVersion(r.machine.getView().Version)
		if !waitForEvent(ctx, time.Hour, changed) {
			return nil
		}
	}
}
