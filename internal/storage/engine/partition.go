package engine

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine/chunkfiles"
)

var errRemoved = fmt.Errorf("the replica was removed: %w", wire.ErrNotLeader)

// Partition is the local state of one replica. Its reads see every update that
// has returned; it is the caller's job to make them linearizable.
type Partition struct {
	requestedUsers     chan wire.StorageID
	requestedUsersOnce sync.Once

	// Chunks holds the chunks of the partition's blobs.
	Chunks *chunkfiles.Store

	engine       *Engine
	id           wire.PartitionID
	appliedIndex atomic.Uint64
	durableIndex atomic.Uint64
	// lastBlobIndex is the index of the last update that referred to chunk files.
	lastBlobIndex atomic.Uint64
	// isPurgingSuspended is set while an incremental snapshot is restored.
	isPurgingSuspended atomic.Bool
	// isRestoreUrgent is the argument of SetRestoreUrgent.
	isRestoreUrgent atomic.Bool
	work            workTracker

	mutex sync.RWMutex
	state State
	// hasRange is false while the replica waits for its first snapshot.
	hasRange bool
	users    map[wire.StorageID]UserState
	// active shadows frozen, which a flush is writing, and that shadows the
	// database.
	active, frozen *writeBuffer
	// cacheScope names the partition's values in the engine's entryCache. It changes
	// when a snapshot replaces them.
	cacheScope uint64
	// databaseVersion counts the changes of the database that buffers do not shadow.
	databaseVersion uint64
	// hasCachedEntries means that entryCache may hold a value of cacheScope. A follower's never does.
	hasCachedEntries atomic.Bool
	// updateIndex is the applied index that the current or last update leads to.
	updateIndex uint64
	// lastCounts sizes the next buffer.
	lastCounts   bufferCounts
	isDirty      bool
	isRemoved    bool
	keyScratch   []byte
	valueScratch []byte
}

func newPartition(engine *Engine, id wire.PartitionID) *Partition {
	return &Partition{
		Chunks: engine.chunkFiles.OpenStore(id), cacheScope: engine.lastCacheScope.Add(1),
		engine: engine, id: id, state: newState(engine.GetInitialDescriptor(id)), users: make(map[wire.StorageID]UserState),
	}
}

// ID returns the partition's ID.
func (p *Partition) ID() wire.PartitionID { return p.id }

// GetAppliedIndex returns the index of the last update.
func (p *Partition) GetAppliedIndex() uint64 { return p.appliedIndex.Load() }

// GetDurableIndex returns the applied index that would survive a crash.
func (p *Partition) GetDurableIndex() uint64 { return p.durableIndex.Load() }

// load replaces the state in memory with that in the database.
func (p *Partition) load() error {
	view, err := p.OpenView()
	if err != nil {
		return err
	}
	defer view.Close()
	p.discardChanges()
	p.cacheScope = p.engine.lastCacheScope.Add(1)
	p.databaseVersion++
	p.updateIndex = 0
	p.state, p.hasRange, p.users = view.state, true, make(map[wire.StorageID]UserState)
	p.state.Sessions, p.state.Uploads = maps.Clone(view.state.Sessions), maps.Clone(view.state.Uploads)
	p.state.Pins = maps.Clone(view.state.Pins)
	maps.DeleteFunc(p.state.Uploads, func(_ uint64, user wire.StorageID) bool { return !p.holds(user) })
	p.appliedIndex.Store(p.state.AppliedIndex)
	p.durableIndex.Store(p.state.AppliedIndex)
	err = view.VisitUsers(wire.StorageID{}, 0, func(user wire.StorageID, state UserState, _ []byte) error {
		p.users[user] = state
		return nil
	})
	return errors.Join(err, view.visitUserBits(func(user wire.StorageID, bit UserState) { p.users[user] |= bit }))
}

func (p *Partition) discardChanges() {
	p.engine.bufferedBytes.Add(-p.active.getSizeBytes())
	p.active, p.isDirty = nil, false
}

func (p *Partition) markRemoved() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.discardChanges()
	p.isRemoved = true
}

// GetConfigRevision returns the revision of user's config. It fails with
// wire.ErrErased if the user is fenced. Like every read, it fails with
// wire.ErrWrongRange if the user is outside the range.
func (p *Partition) GetConfigRevision(user wire.StorageID) (uint64, error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.checkUser(user)
}

// holds reports whether user is in the partition's range. It requires the partition's lock.
func (p *Partition) holds(user wire.StorageID) bool {
	return p.hasRange && p.state.Range.Contains(user)
}

func (p *Partition) checkUser(user wire.StorageID) (configRevision uint64, err error) {
	if configRevision, err = p.checkUserIsLive(user); err == nil {
		err = p.checkRestored(user)
	}
	return configRevision, err
}

// checkUserIsLive is like checkUser, but also accepts a user who still awaits a restore.
func (p *Partition) checkUserIsLive(user wire.StorageID) (configRevision uint64, err error) {
	switch state := p.users[user]; {
	case p.isRemoved:
		return 0, errRemoved
	case !p.holds(user):
		return 0, wire.ErrWrongRange
	case state.IsFenced():
		return 0, wire.ErrErased
	default:
		return state.GetRevision(), nil
	}
}
