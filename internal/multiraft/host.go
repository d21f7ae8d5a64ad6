// Package multiraft runs many Raft groups over one log and one endpoint.
package multiraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/wal"
	"github.com/harbornote/shredstore/internal/wire"
)

// ErrRolledBack means that this node once acknowledged entries that its log
// lacks. It matches wire.ErrStale. The node must rejoin under a new generation.
var ErrRolledBack = fmt.Errorf("the log was rolled back: %w", wire.ErrStale)

// Host runs a node's replicas. It is safe for concurrent use.
type Host struct{}

// Open replays the log and increments its boot count. It starts no group. It
// fails with wire.ErrCorrupt if the log is damaged.
func Open(config Config) (*Host, error) { return nil, errors.ErrUnsupported }

// Close stops every group and closes the log. No state machine is called after
// it returns.
func (h *Host) Close() error { return nil }

// Log returns the shared log.
func (h *Host) Log() *wal.Log { return nil }

// GetPosition returns the durable position to report to witnesses.
func (h *Host) GetPosition() wal.Position { return wal.Position{} }

// GetPositionAtOpen returns the position that Open found on disk, which is zero
// for an empty directory. If it IsBehind a position reported before this boot,
// the disk was rolled back and no group may be started from it.
func (h *Host) GetPositionAtOpen() wal.Position { return wal.Position{} }

// Failed is closed when the host has stopped for the reason that Err returns.
func (h *Host) Failed() <-chan struct{} { return nil }

// Err returns nil or why the host failed: ErrRolledBack or wire.ErrCorrupt,
// which need a new generation, or an I/O or Apply error, after which the same
// directory may be opened again.
func (h *Host) Err() error { return nil }

// ListStoredGroups returns the replica ID of each group that the log holds,
// started or not. Each must be started or removed, or it retains the log.
func (h *Host) ListStoredGroups() map[wire.GroupID]wire.ReplicaID { return nil }

// StartGroup starts a replica without waiting for a sync. It fails with
// wire.ErrConflict if the group is running or stored under another replica ID,
// and with wire.ErrCorrupt if the state machine's durable index is outside the log.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) { return nil, errors.ErrUnsupported }

// GetGroup returns a started group, or nil.
func (h *Host) GetGroup(id wire.GroupID) *Group { return nil }

// RemoveGroup stops a replica, if it runs, and durably discards its log. Call
// it once the replica is no longer a member, and delete the state machine's
// data afterwards. The same replica ID may join the group again later.
func (h *Host) RemoveGroup(id wire.GroupID) error { return nil }

// Group is a running replica. It is safe for concurrent use, and only its
// methods that take a context block.
type Group struct{}

// Propose replicates a command. Proposals are appended in the order of the
// calls, batched, and never forwarded to another node.
func (g *Group) Propose(proposal Proposal) {}

// ProposeAndWait is the blocking form of Propose. If ctx ends first, the error
// also matches wire.ErrUnavailable.
func (g *Group) ProposeAndWait(ctx context.Context, data []byte) (any, error) { return nil, nil }

// ReadIndex calls done once a majority has confirmed, after this call, that the
// replica leads, and the replica has applied index. Concurrent calls share one
// round trip. done is called exactly once and must not block.
func (g *Group) ReadIndex(done func(index uint64, err error)) {}

// ReadIndexAndWait is the blocking form of ReadIndex.
func (g *Group) ReadIndexAndWait(ctx context.Context) (uint64, error) { return 0, nil }

// TransferLeadership makes one attempt to hand leadership to the voter on node.
// It does nothing unless this replica leads and that voter is caught up.
func (g *Group) TransferLeadership(node wire.NodeID) {}

// SetTarget makes the leader change the membership, one replica at a time,
// until it equals voters and learners: it adds new replicas as learners,
// promotes each once it is caught up and passes its PromotionGate, and then
// removes the others, after handing over leadership if it is one of them. An
// older generation of a node is removed just before the newer one is promoted.
// The call does nothing on a follower, and the target is forgotten when
// leadership is lost, so callers repeat it; that is cheap.
func (g *Group) SetTarget(voters, learners []wire.ReplicaID) {}

// GetStatus returns the replica's status without waiting for its worker.
func (g *Group) GetStatus() Status { return Status{} }

// LoggedEntry is an entry found by ReadEntries.
type LoggedEntry struct {
	Group wire.GroupID
	Index uint64
	Term  uint64
	Data  []byte
}

// ReadEntries passes visit every command that can still be found in one log
// file (wal.IsSegmentFile), read-only: also uncommitted, overwritten and
// truncated ones and remnants in a recycled file. It skips damaged parts.
// Values written by AppendValues have Group 0. visit may retain Data.
func ReadEntries(path string, visit func(LoggedEntry) error) error { return nil }
