package controller

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

// keyGatedMachine lets the key service's replica decide whether a restarted node may vote without a voter that may have
// a longer log. Both replicas share one disk, and only that one can detect its rollback, through the key archive.
type keyGatedMachine struct {
	*machine
	// keyGroup is nil if the host runs no key service.
	keyGroup *multiraft.Group
}

// GetObservedEntry implements statemachine.ObservedMachine. It names no entry, but withholds the answer until the key
// service's voter has caught up with a leader. A voter that returns diverged can then rejoin through that leader.
func (m keyGatedMachine) GetObservedEntry() (term, index uint64, isKnown bool) {
	if m.keyGroup == nil {
		return 0, 0, true
	}
	status := m.keyGroup.GetStatus()
	return 0, 0, !status.IsRecovering || !status.Membership.HasVoter(status.Replica)
}

// IsNodeRemoved implements statemachine.ObservedMachine. The key service's replica accounts for removals.
func (keyGatedMachine) IsNodeRemoved(wire.NodeID) bool { return false }
