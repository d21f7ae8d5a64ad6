package keyservice

import "github.com/harbornote/shredstore/internal/api/wire"

// followClusterVersion returns the controller's cluster version, and passes it to the endpoint.
func (r *replica) followClusterVersion() wire.ClusterVersion {
	version := r.Settings.InitialVersion
	if r.GetClusterVersion != nil {
		version = r.GetClusterVersion()
	}
	r.Endpoint.RaiseClusterVersion(max(version, r.machine.getView().Version))
	return version
}
