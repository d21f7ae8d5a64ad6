package state

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/events"
)

// A recovery loses the unarchived tail of the history. Each incarnation starts
// its counters above any value that such a tail can have used.
const (
	generationsPerIncarnation = 1 << 16
	// countersPerIncarnation applies to epoch numbers, feed positions and access
	// key versions. With reused epoch numbers a lost checkpoint could recur, and
	// a seal key generated for the lost one would count as fresh.
	countersPerIncarnation = 1_000_000_000_000
)

// GetFirstGeneration returns the replica generation of the initial voters of an
// incarnation.
func GetFirstGeneration(incarnation uint64) uint32 {
	return uint32(incarnation-1) * generationsPerIncarnation
}

func (c *Control) getCounterBase() uint64 {
	return (c.Incarnation-1)*countersPerIncarnation + c.SkippedPositionCount
}

func (c *Control) startIncarnation(incarnation uint64) {
	c.Incarnation, c.SkippedPositionCount = incarnation, 0
	c.Epoch = c.getCounterBase()
	c.AccessKeyVersion = c.getCounterBase()
	c.LastGeneration = GetFirstGeneration(incarnation)
	for _, member := range c.ListParticipants() {
		member.Replica, member.JoinID = wire.NewReplicaID(member.Node, c.LastGeneration), ""
	}
}

// Genesis is the first command of a cluster.
type Genesis struct {
	Members []Member    `json:"members"`
	Epoch   CommitEpoch `json:"epoch"`
}

func (c *Genesis) apply(tx *transaction) (any, error) {
	if tx.next.Incarnation != 0 {
		return nil, fmt.Errorf("genesis in incarnation %d: %w", tx.next.Incarnation, wire.ErrStale)
	}
	control := tx.editControl()
	control.Members = c.Members
	control.InitialSigners = control.ListSigners()
	if err := control.validateMembers(); err != nil {
		return nil, err
	}
	control.startIncarnation(1)
	return c.Epoch.apply(tx)
}

// StartIncarnation is the first command after a recovery from the key archive.
type StartIncarnation struct {
	Incarnation uint64 `json:"incarnation"`
	// Addresses are those of the members that took part in the recovery.
	Addresses []wire.NamedAddress `json:"addresses"`
	AtMillis  int64               `json:"at_millis,omitempty"`
	// MayLackChanges sets keyapi.ControllerState.MayBeOutdated.
	MayLackChanges bool `json:"may_lack_changes,omitempty"`
	// IsOriginUnverified sets the field of ArchiveRecord. Release 0.5.0 ignores it, and no command depends on that field.
	IsOriginUnverified bool `json:"origin_unverified,omitempty"`
}

func (c *StartIncarnation) apply(tx *transaction) (any, error) {
	if tx.next.Incarnation == 0 || c.Incarnation <= tx.next.Incarnation {
		return nil, fmt.Errorf("incarnation %d cannot follow %d: %w", c.Incarnation, tx.next.Incarnation, wire.ErrStale)
	}
	if c.MayLackChanges {
		if err := tx.markControllerStateOutdated(); err != nil {
			return nil, err
		}
	}
	control := tx.editControl()
	control.Archive.OriginIncarnation, control.Archive.OriginSequence = control.Incarnation, tx.View().Mark.Sequence
	control.Archive.IsOriginUnverified, control.Archive.DivergedMirrors = c.IsOriginUnverified, nil
	control.startIncarnation(c.Incarnation)
	control.NeedsFenceScan = true
	for _, moved := range c.Addresses {
		if member := control.FindMemberByName(moved.Name); member != nil {
			member.Address = moved.Address
		}
	}
	tx.addLostLeases()
	if control.Version >= wire.ClusterVersion3 {
		tx.appendEvents(&events.Batch{
			Type: adminapi.EventKeyServiceRecovered, AtMillis: c.AtMillis, Details: map[string]string{"incarnation": fmt.Sprint(c.Incarnation)},
		})
	}
	return nil, nil
}

// SkipPositions moves the positions of commands, the feed position and the access key version
// above those of the commands that a rollback of every key node has discarded.
type SkipPositions struct {
	AtMillis int64 `json:"at_millis"`
}

func (c *SkipPositions) apply(tx *transaction) (any, error) {
	// The count grows with the time, so that a second rollback to the same state skips further.
	const originMillis, millisPerPosition = 1_700_000_000_000, 2
	const minSkipCount, maxTimedCount = countersPerIncarnation / 1000, countersPerIncarnation / 10 * 8
	timedCount := uint64(min(max(c.AtMillis-originMillis, 0)/millisPerPosition, maxTimedCount))
	control := tx.editControl()
	skippedCount := max(control.SkippedPositionCount+minSkipCount, timedCount)
	control.AccessKeyVersion += skippedCount - control.SkippedPositionCount
	control.SkippedPositionCount = skippedCount
	if control.Version >= wire.ClusterVersion5 {
		tx.addLostLeases()
	}
	return nil, nil
}

// FinishFenceScan records that every fenced user has a tombstone again.
type FinishFenceScan struct{}

func (*FinishFenceScan) apply(tx *transaction) (any, error) {
	tx.editControl().NeedsFenceScan = false
	return nil, nil
}
