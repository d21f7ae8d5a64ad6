package state

import "github.com/harbornote/shredstore/internal/api/wire"

// RaiseVersion copies the cluster version from the controller, so that apply can
// depend on it and the key archive holds it.
type RaiseVersion struct {
	Version wire.ClusterVersion `json:"version"`
}

func (c *RaiseVersion) apply(tx *transaction) (any, error) {
	if tx.next.Version < wire.ClusterVersion5 && c.Version >= wire.ClusterVersion5 {
		tx.editControl().UpgradeChunkCount = new(tx.next.ListingChunkCount)
	}
	if c.Version > tx.next.Version {
		tx.editControl().Version = c.Version
	}
	return nil, nil
}
