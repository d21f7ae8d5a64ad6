package keyservice

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
)

const (
	// flushInterval applies to a quiet log. The host requests a flush for each full
	// segment, which bounds what a restart replays.
	flushInterval = 5 * time.Minute
	// minFlushInterval keeps repeated requests from writing tiny tables.
	minFlushInterval    = 250 * time.Millisecond
	meanScrubInterval   = 12 * time.Hour
	scrubBytesPerSecond = 16 << 20
)

// machine adapts the state and its database to multiraft.StateMachine.
type machine struct {
	cluster  wire.ClusterID
	logger   *slog.Logger
	database *database.Database
	// state is replaced by a snapshot.
	state atomic.Pointer[state.State]
	// loadedState is the last state whose caches are loaded.
	loadedState atomic.Pointer[state.State]
	// unarchived is nil if there is no key archive.
	unarchived *archive.Buffer
	// unmirrored is nil unless that has mirrors.
	unmirrored *archive.Buffer
	archiveEnd archiveEndQuery

	durableIndex  atomic.Uint64
	flushRequests chan struct{}

	observeLeadership func(term uint64, isLeader bool)
	isReadyToVote     func() bool
	controlChanged    signal
	// requestsChanged covers erasure requests and access keys.
	requestsChanged signal
	receiptsIssued  signal
}

func (m *machine) getView() *state.View { return m.state.Load().View() }

// loadState reads a database that has no unflushed writes.
func (m *machine) loadState(ctx context.Context) error {
	view, err := state.ReadView(m.database)
	if err == nil && view.Progress == (state.Progress{}) {
		err = m.database.Clear(ctx) // It may hold a part of a snapshot.
	}
	if err != nil {
		return err
	}
	loaded, err := state.Open(state.Config{Cluster: m.cluster, Store: m.database})
	if err != nil {
		return err
	}
	if m.unarchived != nil {
		m.unarchived.Reset(view.Mark)
	}
	if m.unmirrored != nil {
		m.unmirrored.Reset(view.Mark)
	}
	m.state.Store(loaded)
	m.durableIndex.Store(view.AppliedIndex)
	m.controlChanged.Broadcast()
	return nil
}

func (m *machine) Apply(entries []multiraft.Entry) error {
	current := m.state.Load()
	before := current.View()
	for index := range entries {
		entry := &entries[index]
		result, err := current.Apply(entry.Index, entry.Data)
		if err != nil {
			return err
		}
		entry.Result = result
		m.bufferCommand(entry.Data, current.View())
	}
	after := current.View()
	if after.Control != before.Control {
		m.controlChanged.Broadcast()
	}
	hasNewRequests := after.RequestCount != before.RequestCount || after.RevocationCount != before.RevocationCount
	if hasNewRequests || after.AccessKeyVersion != before.AccessKeyVersion {
		m.requestsChanged.Broadcast()
	}
	if after.CosignedLogSize != before.CosignedLogSize {
		m.receiptsIssued.Broadcast()
	}
	return nil
}

// bufferCommand retains the command that led to view for the key archive. The two buffers share its bytes.
func (m *machine) bufferCommand(data []byte, view *state.View) {
	if len(data) == 0 {
		return
	}
	if m.unmirrored != nil {
		// That buffer keeps a command for days, and the entry may be a part of a large message.
		data = slices.Clone(data)
	}
	for _, buffer := range [...]*archive.Buffer{m.unarchived, m.unmirrored} {
		if buffer != nil {
			buffer.GrowForUsers(view.UserCount)
			buffer.Append(data, view.Mark)
		}
	}
}

func (m *machine) ObserveLeadership(leadership multiraft.Leadership) {
	m.observeLeadership(leadership.Term, leadership.IsLeader)
}

// ShouldDeferCampaign implements statemachine.CampaignGate.
func (m *machine) ShouldDeferCampaign() bool {
	return m.database.IsLoading() || m.loadedState.Load() != m.state.Load()
}

// IsReadyToVote implements statemachine.PromotionGate. The controller's group promotes a replica
// first, so a fault during a replacement cannot leave the controller alone without a quorum.
func (m *machine) IsReadyToVote() bool { return m.isReadyToVote() }

// runCacheLoading loads the caches of each state, so that the first lookups
// after an election do not wait for the disk.
func (m *machine) runCacheLoading(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := m.controlChanged.Subscribe()
		if current := m.state.Load(); current != m.loadedState.Load() {
			if err := current.LoadCaches(ctx); err != nil {
				return err
			}
			m.loadedState.Store(current)
		}
		waitForEvent(ctx, time.Hour, changed)
	}
	return nil
}

func (m *machine) GetDurableIndex() uint64 { return m.durableIndex.Load() }

func (m *machine) RequestFlush() {
	select {
	case m.flushRequests <- struct{}{}:
	default:
	}
}

func (m *machine) flushState(ctx context.Context) error {
	durableIndex, appliedIndex := m.durableIndex.Load(), m.getView().AppliedIndex
	if appliedIndex <= durableIndex {
		return nil
	}
	if err := m.database.Flush(ctx); err != nil {
		return err
	}
	// The exchange fails if a snapshot was restored meanwhile.
	m.durableIndex.CompareAndSwap(durableIndex, appliedIndex)
	return nil
}

func (m *machine) runFlushes(ctx context.Context) error {
	for waitForEvent(ctx, flushInterval, m.flushRequests) {
		if err := m.flushState(ctx); err != nil {
			return err
		}
		// The host repeated its request during the flush, and asks again if it must.
		waitForEvent(ctx, minFlushInterval, m.flushRequests)
	}
	return nil
}

// runScrubs reads the whole database now and then. A follower reads little of it
// otherwise, and would find damage only when the cluster needs its copy.
func (m *machine) runScrubs(ctx context.Context) error {
	for waitForEvent(ctx, rand.N(2*meanScrubInterval), nil) {
		snapshot := m.database.OpenSnapshot() // A restore ends its scan, which frees the old tables.
		err := state.Export(snapshot, func(chunk []byte) error {
			waitForEvent(ctx, time.Duration(len(chunk))*time.Second/scrubBytesPerSecond, nil)
			return ctx.Err()
		})
		err = errors.Join(err, snapshot.Close())
		if err != nil && !errors.Is(err, wire.ErrStale) {
			return err
		}
	}
	return nil
}
