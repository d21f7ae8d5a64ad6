// Package machinetest provides a state machine for the tests of packages multiraft and core.
package machinetest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/raftlog"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// AppliedEntry is the part of an Entry that is the same on every replica.
type AppliedEntry struct {
	Term    uint64
	Command string
	Voters  string
}

// HistoryMachine is a state machine whose state is the list of applied entries.
// It flushes only on request, restores non-atomically and sends incremental
// snapshots, which is the least that the StateMachine contract allows.
type HistoryMachine struct {
	// SilentVoters is from the last entry that was applied while catching up.
	SilentVoters []wire.ReplicaID

	// ReadAt, if not nil, lets Apply check each Entry.Location.
	ReadAt                  func(id wal.SegmentID, offset int64, buffer []byte) error
	IsNotReady, IsWarmingUp atomic.Bool
	// RunAfterSync, if not nil, runs flush once the log's present records are durable. It enables CanApplyBeforeSync.
	RunAfterSync func(flush func())

	mutex        sync.Mutex
	history      []AppliedEntry
	DurableCount int
	isRestoring  bool
	restoreCount int
}

// ShouldDeferCampaign returns IsWarmingUp.
func (m *HistoryMachine) ShouldDeferCampaign() bool { return m.IsWarmingUp.Load() }

// ToIndex returns the index of the last entry of a history of entryCount entries.
func ToIndex(entryCount int) uint64 { return raftlog.BootstrapPosition.Index + uint64(entryCount) }

// Apply fails unless entries continue the history, and their locations hold their data.
func (m *HistoryMachine) Apply(entries []statemachine.Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if expected := ToIndex(len(m.history) + 1); entry.Index != expected || m.isRestoring {
			return fmt.Errorf("index = %d, expected %d; isRestoring = %t", entry.Index, expected, m.isRestoring)
		}
		if m.ReadAt != nil && len(entry.Data) > 0 {
			stored := make([]byte, entry.Location.Length)
			if err := m.ReadAt(entry.Location.Segment, int64(entry.Location.Offset), stored); err != nil || string(stored) != string(entry.Data) {
				return fmt.Errorf("location %+v does not hold entry %d: %w", entry.Location, entry.Index, err)
			}
		}
		m.history = append(m.history, AppliedEntry{entry.Term, string(entry.Data), fmt.Sprint(entry.Voters)})
		if entry.IsCatchingUp {
			m.SilentVoters = entry.SilentVoters
		}
		entry.Result = entry.Index
	}
	return nil
}

// GetDurableIndex implements statemachine.StateMachine.
func (m *HistoryMachine) GetDurableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.DurableCount == 0 {
		return 0
	}
	return ToIndex(m.DurableCount)
}

// CanApplyBeforeSync implements statemachine.EarlyApplier. Commands that end with 7 stand for splits.
func (m *HistoryMachine) CanApplyBeforeSync(data []byte) bool {
	return m.RunAfterSync != nil && !bytes.HasSuffix(data, []byte("7"))
}

// RequestFlush makes the whole history durable: at once, or with RunAfterSync.
func (m *HistoryMachine) RequestFlush() {
	count := len(m.GetHistory())
	flush := func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.DurableCount = max(m.DurableCount, min(count, len(m.history)))
	}
	if m.RunAfterSync == nil {
		flush()
	} else {
		m.RunAfterSync(flush)
	}
}

// DiscardUnflushed simulates a crash.
func (m *HistoryMachine) DiscardUnflushed() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history = slices.Clip(m.history[:m.DurableCount])
}

// GetHistory returns the applied entries.
func (m *HistoryMachine) GetHistory() []AppliedEntry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.history)
}

// GetRestoreCount returns the number of successful calls of RestoreSnapshot.
func (m *HistoryMachine) GetRestoreCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.restoreCount
}

// OpenSnapshot captures only the durable entries.
func (m *HistoryMachine) OpenSnapshot() (statemachine.Snapshot, uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return historySnapshot(m.history[:m.DurableCount]), ToIndex(m.DurableCount), nil
}

// StartRestoring makes Apply fail until a snapshot has been restored.
func (m *HistoryMachine) StartRestoring() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRestoring = true
}

// RestoreSnapshot loses all state if it fails.
func (m *HistoryMachine) RestoreSnapshot(_ context.Context, index uint64, reader io.Reader) error {
	m.StartRestoring()
	var changes []AppliedEntry
	err := json.NewDecoder(reader).Decode(&changes)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keptCount := int(index-raftlog.BootstrapPosition.Index) - len(changes)
	if err != nil || keptCount > len(m.history) {
		m.history, m.DurableCount = nil, 0
		return fmt.Errorf("restore with keptCount %d: %w: %w", keptCount, err, wire.ErrInvalid)
	}
	m.history = slices.Concat(m.history[:keptCount], changes)
	m.DurableCount, m.isRestoring = len(m.history), false
	m.restoreCount++
	return nil
}

// ObserveLeadership implements statemachine.StateMachine.
func (m *HistoryMachine) ObserveLeadership(statemachine.Leadership) {}

// IsReadyToVote returns the negation of IsNotReady.
func (m *HistoryMachine) IsReadyToVote() bool { return !m.IsNotReady.Load() }

type historySnapshot []AppliedEntry

func (s historySnapshot) Write(_ context.Context, sinceIndex uint64, writer io.Writer) error {
	return json.NewEncoder(writer).Encode(s[max(sinceIndex, raftlog.BootstrapPosition.Index)-raftlog.BootstrapPosition.Index:])
}

func (historySnapshot) Close() {}

// CopyDurableState returns the machine that a copy of m's disk would start.
func (m *HistoryMachine) CopyDurableState() *HistoryMachine {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &HistoryMachine{history: slices.Clone(m.history[:m.DurableCount]), DurableCount: m.DurableCount, isRestoring: m.isRestoring}
}
