package keyservice

import (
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
