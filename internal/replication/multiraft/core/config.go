package core

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// GroupConfig configures one replica.
type GroupConfig struct {
	ID wire.GroupID
	// Replica must equal the stored replica ID if the log holds the group. A
	// node whose log was lost or rolled back must use a new generation.
	Replica wire.ReplicaID
	// InitialVoters creates the group, and must be the same set on each of
	// them. It is ignored if the log holds or ever held the group, or if it
	// lacks Replica. Without it the replica starts empty and waits for a leader
	// to add it and send a snapshot.
	InitialVoters []wire.ReplicaID
	// Origin, unless nil, creates the log of a replica whose state machine was
	// derived from another one. It replaces a log of another replica ID, and is
	// ignored if Replica's own log holds an entry or awaits a snapshot.
	Origin *raftlog.Origin
	// IsFirstStart means that the replica is known never to have held an entry, so it
	// compares logs with only a majority before it votes.
	IsFirstStart bool
	// SilentVoters is Entry.SilentVoters of the split that has created the group. The
	// replica does not repeat its parent's wait for them.
	SilentVoters []wire.ReplicaID
	// AbsentNodes is set by the host. No message of those nodes has caused a record in a batch that the log may have
	// lost, so the replica has committed none of its lost entries with them alone.
	AbsentNodes []wire.NodeID
	// AssignedReplicas may be the group's voters. While a partition's replica is empty, it compares logs with them
	// before it votes.
	AssignedReplicas []wire.ReplicaID
	// PreferredLeader, if set, campaigns before the other replicas.
	PreferredLeader wire.NodeID
	StateMachine    statemachine.StateMachine
}

// Proposal is a command to replicate.
type Proposal struct {
	// Data must not be empty, exceed MaxEntryBytes, or ever be modified again.
	Data []byte
	// Term, if not zero, refuses the proposal in any other term.
	Term uint64
	// Context reaches Apply on this node as Entry.Context.
	Context any
	// Done, if not nil, is called exactly once, possibly before Propose returns,
	// and must not block. A nil error means that a majority synced the entry, perhaps
	// without this replica, and that this replica applied it. After wire.ErrUnavailable the outcome is unknown.
	// After *wire.NotLeaderError, wire.ErrOverloaded or wire.ErrInvalid the
	// entry will never be applied.
	Done func(result any, err error)
	// Timing, if not nil, is filled before Done is called with a nil error.
	Timing *ProposalTiming
}

// MaxEntryBytes bounds Proposal.Data.
const MaxEntryBytes = 16 << 20

// Status is a recent view of one replica. Its slices must not be modified.
type Status struct {
	statemachine.Leadership
	Replica      wire.ReplicaID
	Membership   raftlog.Membership
	LastTerm     uint64
	LastIndex    uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// IsRecovering means that the replica has not caught up with a leader since
	// it started, or that it waits for a snapshot.
	IsRecovering bool
	// IsDiverged means that the replica of a partition has committed an entry that its group
	// has lost. It ignores its peers, and must be removed and then started empty. In a key
	// node's group, the host fails with ErrRolledBack instead.
	IsDiverged bool
	// Lagging lists, on the leader, the members that are unreachable or not
	// caught up.
	Lagging []wire.ReplicaID
	// IsMembershipDurable means, on the leader, that a majority of the voters has
	// synced the commit of Membership. Until then an election may still need the
	// votes of former members, so those must not be deleted.
	IsMembershipDurable bool

	Stored raftlog.Description
}

// ListSuccessors returns, on the leader, the other voters that are caught up.
func (s Status) ListSuccessors() []wire.ReplicaID {
	return slices.DeleteFunc(slices.Clone(s.Membership.Voters), func(voter wire.ReplicaID) bool {
		return voter == s.Replica || slices.Contains(s.Lagging, voter)
	})
}

// ErrRolledBack means that this node once acknowledged entries that its log
// lacks. It matches wire.ErrStale. The node must rejoin under a new generation.
var ErrRolledBack = fmt.Errorf("the log was rolled back: %w", wire.ErrStale)

// LacksCurrentMajority reports, on the leader, whether commits need a lagging voter.
func (s Status) LacksCurrentMajority() bool {
	return len(s.Lagging) > 0 && !s.Membership.HasMajority(func(voter wire.ReplicaID) bool { return !slices.Contains(s.Lagging, voter) })
}
