package placement

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// IncarnationIndexGap is the least distance between the first log indexes of two incarnations.
const IncarnationIndexGap = 1 << 32

// NewOriginIndex returns the Assignment.OriginIndex of a partition that is re-created at now. The
// last index of its lost predecessor is unknown, but no log grows by 65,536 entries a second.
// The result stays below 2^48, which leaves room for the flags that gateways cache with a revision.
func NewOriginIndex(now time.Time) uint64 {
	const indexBitsPerSecond, maxUnixSeconds = 16, 15 << 28
	return uint64(min(max(now.Unix(), 1), maxUnixSeconds)) << indexBitsPerSecond
}

// controllerIndexBits is the part of an incarnation below the key service's incarnation.
const controllerIndexBits = 44

// NewIncarnation returns the incarnation of the partitions that are re-created or
// recovered at logIndex of the controller. A recovery of the key service restarts that
// log and raises keyIncarnation, so the result exceeds every earlier one. It needs
// wire.ClusterVersion3.
func NewIncarnation(keyIncarnation, logIndex uint64) uint64 {
	return keyIncarnation<<controllerIndexBits | logIndex<<1
}

// GetKeyIncarnation returns the keyIncarnation passed to NewIncarnation, or 0 for an incarnation without an order.
func GetKeyIncarnation(incarnation uint64) uint64 {
	return GetIncarnationOrder(incarnation) >> controllerIndexBits
}

// GetIncarnationOrder returns a number that is higher for a later incarnation. Below
// wire.ClusterVersion3 incarnations are random and odd. Those all count as the first.
func GetIncarnationOrder(incarnation uint64) uint64 {
	if incarnation%2 == 1 {
		return 0
	}
	return incarnation
}

// GetIncarnationOrder returns the order of a.Incarnation, which the group also stores.
func (a *Assignment) GetIncarnationOrder() uint64 { return GetIncarnationOrder(a.Incarnation) }

// RangeIncarnation is the order of an incarnation that holds the users of Range.
type RangeIncarnation struct {
	Range wire.Range `json:"range"`
	Order uint64     `json:"order,omitempty"`
}

// StoredIncarnations describes those replicas of a store that hold data. Release 0.4.0 omits
// it, and the controller does not log it.
type StoredIncarnations map[wire.PartitionID]RangeIncarnation

// IsIncomplete reports whether a restore or a recovery of the partition is unfinished.
func (a *Assignment) IsIncomplete() bool { return a.IsRestoring || a.IsFilling || a.IsRecovering }

// GroupState is the part of an Assignment that the partition's group owns. The
// controller's copy follows the reports of the leader.
type GroupState struct {
	IncarnationOrder   uint64 `json:"incarnation"`
	IsFilling          bool   `json:"filling,omitempty"`
	IsRecovering       bool   `json:"recovering,omitempty"`
	HasMissingReplicas bool   `json:"missing_replicas,omitempty"`
}

// GetGroupState returns the controller's copy of the group's state.
func (a *Assignment) GetGroupState() GroupState {
	return GroupState{IncarnationOrder: a.GetIncarnationOrder(), IsFilling: a.IsFilling, IsRecovering: a.IsRecovering, HasMissingReplicas: a.HasMissingReplicas}
}

// SetGroupState replaces the controller's copy of the group's state.
func (a *Assignment) SetGroupState(state GroupState) {
	a.Incarnation, a.IsFilling = state.IncarnationOrder, state.IsFilling
	a.IsRecovering, a.HasMissingReplicas = state.IsRecovering, state.HasMissingReplicas
}

// IsRecoveryUnfinished reports whether the partition continues from a survivor and does not serve yet.
func (a *Assignment) IsRecoveryUnfinished() bool { return a.RecoveredReplica != 0 || a.IsRecovering }
