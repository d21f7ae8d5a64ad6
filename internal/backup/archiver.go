package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	// DefaultRoundInterval is the policy of a new cluster that has a repository.
	DefaultRoundInterval = 15 * time.Second
	// deltaTimeout is how long a round waits for deltas. A later restore point takes those that arrive afterwards.
	deltaTimeout = 20 * time.Second
	// pointTimeout bounds the other steps of a round, so that a repository that hangs is reported.
	pointTimeout = time.Minute
)

// ErrNoBackup means that the repository has no backup that restore points could extend.
var ErrNoBackup = fmt.Errorf("restore points start with the first backup; run `shredstore backup create`: %w", wire.ErrConflict)

// PointLog is the controller's replicated record of restore points.
type PointLog interface {
	// GetQueue returns the current Queue.
	GetQueue() Queue
	// GetClusterTime returns zero while the time is unknown.
	GetClusterTime() time.Time
	// CommitPointID raises Queue.LastPointID. That precedes the restore point, so one with a later ID is of another history.
	CommitPointID(ctx context.Context, id string) error
}

// Archiver writes restore points on the controller leader. In each round the leader of every partition adds
// a delta to its chain, and the archiver then names the newest delta of each range in a manifest.
//
// It holds nothing that a write, the truncation of a log or a receipt waits for.
type Archiver struct {
	log PointLog
	// roundSlot is held during a round.
	roundSlot chan struct{}
	// lifetime ends the tasks of storage nodes, which may outlast their round.
	lifetime context.Context
	// taskNodes maps each partition to the wire.NodeID that wrote its last delta.
	taskNodes sync.Map

	mutex  sync.Mutex
	state  *archiveState
	status ArchiveStatus
}

// archiveState is what the archiver knows of one repository. Archiver.mutex guards entries and the fields after it.
type archiveState struct {
	location string
	// lastCreateID is the last create job that had finished when base was read.
	lastCreateID string
	// base is the newest backup, or nil. Its entries have a layers.ChainHead.
	base *Manifest
	// point is the newest restore point, or nil.
	point       *Manifest
	lastRoundID string

	// entries has the newest chain of every user, in order.
	entries []layers.Entry
	// busyRanges have a task that is still running.
	busyRanges []wire.Range
	// failure is why a range got no delta during the round.
	failure     error
	needsBackup bool
}

// ArchiveStatus describes the last round.
type ArchiveStatus struct {
	// PointID is the newest restore point. It has every write that was acknowledged before RecoveryPoint.
	PointID       string
	RecoveryPoint time.Time
	// Err is why the round has not advanced RecoveryPoint.
	Err error
	// NeedsBackup means that some range needs a later backup than that of the job LastCreateID.
	NeedsBackup  bool
	LastCreateID string
}

// NewArchiver returns an archiver whose tasks end with ctx.
func NewArchiver(ctx context.Context, log PointLog) *Archiver {
	return &Archiver{log: log, roundSlot: make(chan struct{}, 1), lifetime: ctx}
}

// GetStatus returns the zero value before the first round has ended.
func (a *Archiver) GetStatus() ArchiveStatus {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.status
}

// listEntries returns the newest chains in the repository at location of those of users that have deltas. It accepts a nil archiver.
func (a *Archiver) listEntries(location string, users wire.Range) []layers.Entry {
	if a == nil {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.state == nil || a.state.location != location {
		return nil
	}
	return slices.DeleteFunc(layers.ClipEntries(a.state.entries, users), func(entry layers.Entry) bool { return !entry.Chain.HasDeltas() })
}

// RunRound returns the newest restore point once that has every write which was acknowledged before the call, except in the
// entries that are partial. The error then says why those are. It writes none if nothing has changed.
func (a *Archiver) RunRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*(deltaTimeout+pointTimeout))
	defer cancel()
	var point *Manifest
	finished := make(chan error, 1)
	select {
	case a.roundSlot <- struct{}{}:
		go func() { // A call of a filesystem that hangs ignores ctx, and must not hold up the controller.
			defer func() { <-a.roundSlot }()
			var err error
			point, err = a.runRound(ctx, coordinator, policy)
			finished <- a.recordRound(point, err)
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-finished:
		return point, err
	case <-ctx.Done():
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.status.Err = fmt.Errorf("the round has not ended: %w", ctx.Err())
		return nil, a.status.Err
	}
}

// recordRound sets the status from the results of runRound, and returns its error.
func (a *Archiver) recordRound(point *Manifest, err error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if state := a.state; state != nil {
		a.status.NeedsBackup, a.status.LastCreateID = state.needsBackup, state.lastCreateID
		if point != nil {
			err = state.failure
		}
	}
	if a.status.Err = err; point != nil {
		a.status.PointID, a.status.RecoveryPoint = point.ID, point.getRecoveryPoint()
		point.markLaggingEntries()
	}
	return err
}

// getRecoveryPoint returns a time before which a restore point has every write of the users of whom it has a copy.
func (m *Manifest) getRecoveryPoint() time.Time {
	oldestID := m.RoundID
	for index := range m.Entries {
		oldestID = getOldestID(oldestID, m.Entries[index].Chain.CopiedFrom, m.Entries[index].Chain.DeferredFrom)
	}
	if oldestID == m.RoundID {
		return m.StartedAt
	}
	return parseID(oldestID)
}

func (a *Archiver) runRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, deltaTimeout+pointTimeout)
	defer cancel()
	queue := a.log.GetQueue()
	state, err := a.refreshState(ctx, coordinator.Store, &queue)
	if err != nil {
		return nil, err
	} else if state.base == nil {
		return nil, ErrNoBackup
	}
	startedAt := a.log.GetClusterTime()
	if startedAt.IsZero() {
		return nil, fmt.Errorf("the time of a majority of the key nodes is unknown: %w", wire.ErrUnavailable)
	}
	state.lastRoundID = generatePointID(startedAt, max(state.lastRoundID, queue.LastPointID, state.base.ID))
	r := &round{Archiver: a, state: state, base: state.base, id: state.lastRoundID, lastCreateID: queue.LastCreateID}
	r.run = &jobRun{Coordinator: coordinator, policy: policy, reportProgress: func(adminapi.BackupProgress) {}}
	r.collectDeltas(ctx)

	a.mutex.Lock()
	point := &Manifest{ClusterID: coordinator.Settings.ClusterID, StartedAt: startedAt, RoundID: r.id, BaseID: state.base.ID, Entries: slices.Clone(state.entries)}
	point.PreviousID, point.PreviousRecoveryPoint = a.status.PointID, a.status.RecoveryPoint
	a.mutex.Unlock()
	if state.point != nil && !point.isChangedFrom(state.point) {
		point.ID = state.point.ID
		return point, nil
	}
	if err := a.writePoint(ctx, coordinator, point); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, written := range point.Entries {
		index, exists := slices.BinarySearchFunc(state.entries, written.Range.Start, compareEntryStart)
		if exists && state.entries[index].Chain.Last == written.Chain.Last && state.entries[index].Chain.SourceID == "" {
			state.entries[index].Chain.SourceID = written.Chain.SourceID
		}
	}
	state.point, state.lastRoundID = new(*point), point.ID
	state.point.Entries = slices.Clone(point.Entries)
	return point, nil
}

func compareEntryStart(entry layers.Entry, user wire.StorageID) int {
	return entry.Range.Start.Compare(user)
}

// isChangedFrom reports whether m has other contents than previous, or is current for users for whom that is not.
func (m *Manifest) isChangedFrom(previous *Manifest) bool {
	return m.BaseID != previous.BaseID || !slices.EqualFunc(m.Entries, previous.Entries, func(entry, earlier layers.Entry) bool {
		hasCaughtUp := earlier.Chain.CopiedFrom < previous.RoundID && entry.Chain.CopiedFrom == m.RoundID
		return entry.Range == earlier.Range && entry.Index == earlier.Index && entry.Chain.Last == earlier.Chain.Last && !hasCaughtUp
	})
}

// writePoint sets the ID of point, which must follow the opening of all its views.
func (a *Archiver) writePoint(ctx context.Context, coordinator *Coordinator, point *Manifest) error {
	point.FinishedAt = a.log.GetClusterTime()
	point.ID = generatePointID(point.FinishedAt, point.RoundID)
	archived, err := coordinator.Keys.WaitForArchivedUsers(ctx)
	if err != nil {
		return fmt.Errorf("the key archive does not hold the keys of the restore point's users: %w", err)
	}
	point.ListingChunkCount = archived.ListingChunkCount
	for index := range point.Entries {
		head := &point.Entries[index].Chain
		head.SourceID = cmp.Or(head.SourceID, point.ID)
	}
	if err := a.log.CommitPointID(ctx, point.ID); err != nil {
		return err
	}
	return coordinator.writeManifest(ctx, point)
}

// refreshState reads the repository after a change of leader, of location or of the newest backup, and if it has lost the last restore point.
func (a *Archiver) refreshState(ctx context.Context, store *Store, queue *Queue) (*archiveState, error) {
	state := a.state
	isLost := false
	if state != nil && state.location == store.Location && state.point != nil {
		_, err := store.Files.GetRange(ctx, formatPointName(state.point.ID), 0, 1)
		if isLost = layers.IsDamage(err); err != nil && !isLost {
			return nil, err
		}
	}
	isNew := state == nil || state.location != store.Location || isLost
	if isNew {
		state = &archiveState{location: store.Location}
		if err := state.loadPoint(ctx, store, queue.LastPointID); err != nil {
			return nil, err
		}
	}
	base, lastCreateID := state.base, queue.getLastFinishedCreateID()
	if isNew || state.lastCreateID != lastCreateID {
		backups, err := store.copyForRequest().readAllBackups(ctx, queue.listCreateIDs()...)
		if err != nil {
			return nil, err
		}
		base = convertToBase(findNewestManifest(backups))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isNew || state.base == nil && base != nil {
		a.status = ArchiveStatus{}
	}
	if isNew && state.point != nil {
		a.status.PointID, a.status.RecoveryPoint = state.point.ID, state.point.getRecoveryPoint()
	}
	a.state, state.base, state.lastCreateID, state.failure, state.needsBackup = state, base, lastCreateID, nil, false
	if base != nil && len(state.entries) == 0 {
		state.entries = slices.Clone(base.Entries)
	}
	return state, nil
}

// loadPoint continues from the newest readable restore point, if there is one.
func (s *archiveState) loadPoint(ctx context.Context, store *Store, lastPointID string) error {
	ids, err := store.ListPointIDs(ctx)
	if err != nil {
		return err
	}
	for _, id := range slices.Backward(ids) {
		stored, err := store.readPoint(ctx, id)
		if err != nil || errors.Is(stored.err, errForeignBackup) {
			return cmp.Or(err, stored.err)
		} else if stored.err != nil {
			continue
		}
		s.point, s.lastRoundID, s.entries = stored.Manifest, id, slices.Clone(stored.Entries)
		for index := range s.entries {
			s.entries[index].Chain.IsClosed = s.entries[index].Chain.IsClosed || id > lastPointID
		}
		break
	}
	return nil
}

// convertToBase gives the entries of manifest, which may be nil, a chain without deltas.
func convertToBase(manifest *Manifest) *Manifest {
	for index := 0; manifest != nil && index < len(manifest.Entries); index++ {
		entry := &manifest.Entries[index]
		entry.Chain = layers.ChainHead{BaseID: manifest.ID, SourceID: manifest.ID, CopiedFrom: manifest.ID}
		if entry.IsUnavailable {
			entry.Chain.CopiedFrom = entry.CarriedFrom
		}
	}
	return manifest
}
