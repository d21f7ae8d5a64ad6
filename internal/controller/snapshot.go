package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	stateFileName = "controller.json"
	// flushIntervalEntries bounds the entries that a restart replays.
	flushIntervalEntries = 1024
)

// snapshot is an immutable copy of the machine's state. The state file and Raft
// snapshots hold it as a checksummed document.
type snapshot struct {
	AppliedIndex uint64            `json:"applied_index"`
	Records      *topology.Records `json:"topology"`
	Volumes      *volumes.State    `json:"volumes,omitempty"`
	Policy       adminapi.Policy   `json:"policy"`
	Jobs         backup.Queue      `json:"jobs"`
	Requests     requestOutcomes   `json:"requests,omitempty"`

	FormerRepositories formerRepositories `json:"former_repositories,omitempty"`
	StopApprovals      stopApprovals      `json:"stop_approvals,omitempty"`
	Maintenance        maintenanceWindows `json:"maintenance,omitempty"`
}

func openMachine(directory string, partitionCount int) (*machine, error) {
	m := &machine{
		topology: topology.NewState(partitionCount), initialPartitionCount: partitionCount, policy: defaultPolicy,
		volumes: new(volumes.State), flushRequests: make(chan struct{}, 1), ledTerms: make(chan *ledTerm, 1),
	}
	var err error
	if m.files, err = repository.Open(directory); err != nil {
		return nil, err
	}
	encoded, err := m.files.Get(context.Background(), stateFileName)
	if errors.Is(err, wire.ErrNotFound) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	return m, m.loadState(encoded)
}

// loadState replaces the state with the content of the state file.
func (m *machine) loadState(encoded []byte) error {
	var loaded snapshot
	if err := repository.DecodeDocument(stateFileName, encoded, &loaded); err != nil {
		return err
	}
	state := topology.RestoreState(loaded.Records, m.initialPartitionCount)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(state.Partitions) < m.initialPartitionCount {
		return fmt.Errorf("the state has %d partitions, but the cluster settings have %d: %w",
			len(state.Partitions), m.initialPartitionCount, wire.ErrConflict)
	}
	m.appliedIndex, m.topology, m.policy, m.jobs = loaded.AppliedIndex, state, loaded.Policy, loaded.Jobs
	m.volumes, m.requests = cmp.Or(loaded.Volumes, new(volumes.State)), loaded.Requests
	m.formerRepositories, m.stopApprovals = loaded.FormerRepositories, loaded.StopApprovals
	m.maintenance = loaded.Maintenance
	m.durableIndex.Store(loaded.AppliedIndex)
	return nil
}

func (m *machine) takeSnapshot() *snapshot {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return &snapshot{
		AppliedIndex: m.appliedIndex, Records: m.topology.Clone(), Volumes: m.volumes, Policy: m.policy, Jobs: m.jobs, Requests: m.requests,
		FormerRepositories: m.formerRepositories, StopApprovals: m.stopApprovals, Maintenance: m.maintenance,
	}
}

// GetDurableIndex implements multiraft.StateMachine.
func (m *machine) GetDurableIndex() uint64 { return m.durableIndex.Load() }

// RequestFlush implements multiraft.StateMachine.
func (m *machine) RequestFlush() {
	select {
	case m.flushRequests <- struct{}{}:
	default:
	}
}

func (m *machine) runFlusher(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.flushRequests:
		}
		if err := m.flushState(ctx); err != nil {
			logger.Warn("writing the controller state failed", "error", err)
		}
	}
}

func (m *machine) flushState(ctx context.Context) error {
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	state := m.takeSnapshot()
	if state.AppliedIndex == m.GetDurableIndex() {
		return nil
	}
	encoded, err := repository.EncodeDocument(state)
	if err != nil {
		return err
	}
	if err := m.files.Put(ctx, stateFileName, encoded); err != nil {
		return err
	}
	m.durableIndex.Store(state.AppliedIndex)
	return nil
}

// OpenSnapshot implements multiraft.StateMachine.
func (m *machine) OpenSnapshot() (multiraft.Snapshot, uint64, error) {
	state := m.takeSnapshot()
	return state, state.AppliedIndex, nil
}

// RestoreSnapshot implements multiraft.StateMachine.
func (m *machine) RestoreSnapshot(ctx context.Context, _ uint64, reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	if err := m.files.Put(ctx, stateFileName, encoded); err != nil {
		return err
	}
	return m.loadState(encoded)
}

// Write implements multiraft.Snapshot.
func (s *snapshot) Write(_ context.Context, _ uint64, writer io.Writer) error {
	encoded, err := repository.EncodeDocument(s)
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}

// Close implements multiraft.Snapshot.
func (s *snapshot) Close() {}
