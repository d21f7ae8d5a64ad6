package multiraft

import (
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
)

// These aliases let a caller of Host and Group import only this package.
type (
	// GroupConfig configures one replica.
	GroupConfig = core.GroupConfig
	// Proposal is a command to replicate.
	Proposal = core.Proposal
	// ProposalTiming divides the time of a Proposal.
	ProposalTiming = core.ProposalTiming
	// Status is a recent view of one replica.
	Status = core.Status
	// Membership lists a group's replicas.
	Membership = raftlog.Membership
	// Origin is the start of a group whose state machine was derived from another one.
	Origin = raftlog.Origin
	// StoredGroup describes what the log holds of a group.
	StoredGroup = raftlog.Description
	// StateMachine is the replicated state of one group.
	StateMachine = statemachine.StateMachine
	// Entry is a committed log entry.
	Entry = statemachine.Entry
	// Leadership is a replica's view of who leads its group.
	Leadership = statemachine.Leadership
	// Snapshot is a point-in-time view of a state machine.
	Snapshot = statemachine.Snapshot
)

// MaxEntryBytes bounds Proposal.Data.
const MaxEntryBytes = core.MaxEntryBytes

// ErrRolledBack is core.ErrRolledBack: the node must rejoin under a new generation.
var ErrRolledBack = core.ErrRolledBack
