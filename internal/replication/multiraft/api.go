// Package multiraft runs many etcd/raft groups over one write-ahead log, one
// endpoint, one pool of workers and one failure detector.
//
// Host and Group own the goroutines, timers, network and snapshot transfers. They drive these packages:
//
//   - core: the deterministic protocol logic of one replica.
//   - raftlog: each group's records in the shared log, and their format.
//   - statemachine: the interfaces that a replicated service implements.
//
// docs/design/replication.md describes the protocol and the log format.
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
