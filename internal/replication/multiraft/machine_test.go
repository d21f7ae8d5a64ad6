package multiraft

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// appliedEntry is the part of an Entry that is the same on every replica.
type appliedEntry struct {
	Term    uint64
	Command string
	Voters  string
}

// historyMachine is a state machine whose state is the list of applied entries.
// It flushes only on request, restores non-atomically and sends incremental
// snapshots, which is the least that the StateMachine contract allows.
type historyMachine struct {
	// silentVoters is from the last entry that was applied while catching up.
	silentVoters []wire.ReplicaID

	// readAt, if not nil, lets Apply check each Entry.Location.
	readAt                  func(id wal.SegmentID, offset int64, buffer []byte) error
	isNotReady, isWarmingUp atomic.Bool

	mutex        sync.Mutex
	history      []appliedEntry
	durableCount int
	isRestoring  bool
	restoreCount int
}

func (m *historyMachine) ShouldDeferCampaign() bool { return m.isWarmingUp.Load() }

func toIndex(entryCount int) uint64 { return bootstrapPosition.Index + uint64(entryCount) }

func (m *historyMachine) Apply(entries []Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range entries {
		entry := &entries[index]
		if expected := toIndex(len(m.history) + 1); entry.Index != expected || m.isRestoring {
			return fmt.Errorf("index = %d, expected %d; isRestoring = %t", entry.Index, expected, m.isRestoring)
		}
		if m.readAt != nil && len(entry.Data) > 0 {
			stored := make([]byte, entry.Location.Length)
			if err := m.readAt(entry.Location.Segment, int64(entry.Location.Offset), stored); err != nil || string(stored) != string(entry.Data) {
				return fmt.Errorf("location %+v does not hold entry %d: %w", entry.Location, entry.Index, err)
			}
		}
		m.history = append(m.history, appliedEntry{entry.Term, string(entry.Data), fmt.Sprint(entry.Voters)})
		if entry.IsCatchingUp {
			m.silentVoters = entry.SilentVoters
		}
		entry.Result = entry.Index
	}
	return nil
}

func (m *historyMachine) GetDurableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.durableCount == 0 {
		return 0
	}
	return toIndex(m.durableCount)
}

func (m *historyMachine) RequestFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durableCount = len(m.history)
}

func (m *historyMachine) discardUnflushed() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history = slices.Clip(m.history[:m.durableCount])
}

func (m *historyMachine) getHistory() []appliedEntry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.history)
}

func (m *historyMachine) getRestoreCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.restoreCount
}

func (m *historyMachine) OpenSnapshot() (Snapshot, uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return historySnapshot(m.history[:m.durableCount]), toIndex(m.durableCount), nil
}

func (m *historyMachine) startRestoring() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRestoring = true
}

func (m *historyMachine) RestoreSnapshot(_ context.Context, index uint64, reader io.Reader) error {
	m.startRestoring()
	var changes []appliedEntry
	err := json.NewDecoder(reader).Decode(&changes)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keptCount := int(index-bootstrapPosition.Index) - len(changes)
	if err != nil || keptCount > len(m.history) {
		m.history, m.durableCount = nil, 0
		return fmt.Errorf("restore with keptCount %d: %w: %w", keptCount, err, wire.ErrInvalid)
	}
	m.history = slices.Concat(m.history[:keptCount], changes)
	m.durableCount, m.isRestoring = len(m.history), false
	m.restoreCount++
	return nil
}

func (m *historyMachine) ObserveLeadership(Leadership) {}

func (m *historyMachine) IsReadyToVote() bool { return !m.isNotReady.Load() }

type historySnapshot []appliedEntry

func (s historySnapshot) Write(_ context.Context, sinceIndex uint64, writer io.Writer) error {
	return json.NewEncoder(writer).Encode(s[max(sinceIndex, bootstrapPosition.Index)-bootstrapPosition.Index:])
}

func (historySnapshot) Close() {}
