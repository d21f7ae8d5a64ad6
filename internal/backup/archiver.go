package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

const (
	// DefaultRoundSeconds is the policy until an operator changes it.
	DefaultRoundSeconds  = 15
	defaultRoundInterval = DefaultRoundSeconds * time.Second
	// deltaTimeout is how long a round waits for deltas. A later restore point takes those that arrive afterwards.
	// The recovery point ages by two rounds, or by three if a delta is late, so a lower value would exceed a minute sooner.
	deltaTimeout = 30 * time.Second
	// pointTimeout bounds the other steps of a round, so that a repository that hangs is reported.
	pointTimeout = time.Minute
	// keyArchiveTimeout is how long a restore point waits for the key archive, and for a key leader to answer that.
	keyArchiveTimeout = 15 * time.Second
	// minKeyArchiveTimeout applies if the key archive has been unavailable throughout the round.
	minKeyArchiveTimeout = 2 * time.Second
	// unknownListingChunkCount is the Manifest.ListingChunkCount of a restore point that may have any user.
	unknownListingChunkCount = math.MaxUint64
)

// ErrNoBackup means that the repository has no backup that restore points could extend. From wire.ClusterVersion6 they need none.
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

// ArchiveStatus describes the last round.
type ArchiveStatus struct {
	// PointID is the newest restore point. It has every write that was acknowledged before RecoveryPoint.
	PointID       string
	RecoveryPoint time.Time
	// Completeness is that of PointID as of round RoundID, the last one that has ended with it.
	RoundID      string
	Completeness layers.Completeness
	// Interval is the period of the rounds. Only a caller of SelectBackup sets it.
	Interval time.Duration
	// Err is why the round has not advanced RecoveryPoint.
	Err error
	// HasLateResult means that a task has ended after its round, and since the start of the last one.
	HasLateResult bool
	// NeedsBackup means that some range needs a later backup than that of the job LastCreateID.
	NeedsBackup  bool
	LastCreateID string
}

// setPoint describes point, the newest restore point of state.
func (s *ArchiveStatus) setPoint(state *archiveState, point *Manifest) {
	s.PointID, s.RecoveryPoint, s.Completeness = point.ID, point.getRecoveryPoint(), point.getCompleteness(wire.Range{})
	s.RoundID = point.RoundID
	if point.mayLackKeys() { // The repository alone may not have the keys of the later writes.
		s.RecoveryPoint = slices.MinFunc([]time.Time{s.RecoveryPoint, point.PreviousRecoveryPoint}, time.Time.Compare)
	}
	// Only a new base shows that a copy has the files which its restore points name.
	if state.isCopy && slices.ContainsFunc(state.entries, func(entry layers.Entry) bool { return entry.Chain.IsClosed }) {
		s.RecoveryPoint = time.Time{}
	}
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

// listEntries returns the newest chains in the repository at location, or nil if the archiver, which may be nil, has not read them.
func (a *Archiver) listEntries(location string, users wire.Range) []layers.Entry {
	if a == nil {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.state == nil || a.state.location != location {
		return nil
	}
	return layers.ClipEntries(a.state.entries, users)
}

// RunRound returns the newest restore point once that has every write which was acknowledged before the call, except in the
// entries that are partial. The error then says why those are. It writes none if nothing has changed.
func (a *Archiver) RunRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy) (*Manifest, error) {
	return a.runBoundedRound(ctx, coordinator, policy, false)
}

// runBoundedRound is RunRound. With storesLag it writes a restore point that lags even if nothing has
// changed, because the stored one does not say that it lacks later writes.
func (a *Archiver) runBoundedRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy, storesLag bool) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*(deltaTimeout+pointTimeout))
	defer cancel()
	var point *Manifest
	finished := make(chan error, 1)
	select {
	case a.roundSlot <- struct{}{}:
		go func() { // A call of a filesystem that hangs ignores ctx, and must not hold up the controller.
			defer func() { <-a.roundSlot }()
			var err error
			point, err = a.runRound(ctx, coordinator, policy, storesLag)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if a.status.Err = err; point != nil {
				a.status.setPoint(a.state, point)
				point.markLaggingEntries()
			}
			finished <- err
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

// runRound returns a restore point, why it lags, or both.
func (a *Archiver) runRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy, storesLag bool) (*Manifest, error) {
	ctx, cancel := context.WithTimeout(ctx, deltaTimeout+pointTimeout)
	defer cancel()
	r, err := a.beginRound(ctx, coordinator, policy)
	if err != nil {
		return nil, err
	}
	getKeyTimeout := r.startKeyArchiveProbe(ctx, coordinator.Keys)
	r.collectDeltas(ctx)

	a.mutex.Lock()
	state := r.state
	point := &Manifest{
		ClusterID: coordinator.Settings.ClusterID, StartedAt: r.startedAt, RoundID: r.id, BaseID: r.base.ID, Repository: state.location,
		PreviousID: a.status.PointID, PreviousRecoveryPoint: a.status.RecoveryPoint, Entries: slices.Clone(state.entries),
	}
	// Only a job checks the files of the backups in a copy of the repository.
	a.status.NeedsBackup = r.needsBackup || state.isCopy && state.base != nil && r.queue.LastBackupID == ""
	a.status.LastCreateID = state.lastCreateID
	failure := r.describeLag(point)
	a.mutex.Unlock()
	isUnchanged := state.point != nil && !point.isChangedFrom(state.point) && (!storesLag || failure == nil)
	switch {
	case slices.ContainsFunc(point.Entries, func(entry layers.Entry) bool { return entry.Index == "" }):
		return nil, failure
	case isUnchanged && !state.point.mayLackKeys():
		point.ID = state.point.ID
		return point, failure
	}
	point.FinishedAt = a.log.GetClusterTime()
	if err := point.waitForKeys(ctx, coordinator.Keys, getKeyTimeout()); err != nil {
		if failure = errors.Join(failure, err); ctx.Err() != nil {
			return nil, err
		} else if isUnchanged {
			point.ID = state.point.ID
			return point, failure
		}
	}
	if err := a.writePoint(ctx, coordinator, state, point); err != nil {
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
	return point, failure
}

func (a *Archiver) beginRound(ctx context.Context, coordinator *Coordinator, policy adminapi.Policy) (*round, error) {
	r := &round{Archiver: a, becameIdle: make(chan struct{}, 1), queue: a.log.GetQueue(), allowsRebase: coordinator.Cluster.GetClusterVersion() >= wire.ClusterVersion6}
	r.run = &jobRun{Coordinator: coordinator, policy: policy, reportProgress: func(adminapi.BackupProgress) {}}
	var err error
	if r.state, err = a.refreshState(ctx, coordinator.Store, &r.queue); err != nil {
		return nil, err
	} else if r.state.base == nil && !r.allowsRebase {
		return nil, ErrNoBackup
	}
	if r.startedAt = a.log.GetClusterTime(); r.startedAt.IsZero() {
		return nil, fmt.Errorf("the time of a majority of the key nodes is unknown: %w", wire.ErrUnavailable)
	}
	// Without a backup, each range begins with a rebase.
	r.base = cmp.Or(r.state.base, &Manifest{Entries: []layers.Entry{{IsUnavailable: true}}})
	r.id = generatePointID(r.startedAt, max(r.state.lastRoundID, r.queue.LastPointID, r.base.ID))
	nodeCount := r.countTaskNodes()
	r.maxTakeoverDeltaCount = getMaxTakeoverDeltaCount(nodeCount)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.status.HasLateResult, r.checkRate = false, getChainCheckRate(nodeCount, r.state.isLate || len(r.state.tasks) > 0)
	if r.state.lastRoundID = r.id; len(r.state.entries) == 0 {
		r.state.entries = slices.Clone(r.base.Entries)
	}
	return r, nil
}

// isChangedFrom reports whether m has other contents than previous, or is current for users for whom that is not.
func (m *Manifest) isChangedFrom(previous *Manifest) bool {
	return m.BaseID != previous.BaseID || !slices.EqualFunc(m.Entries, previous.Entries, func(entry, earlier layers.Entry) bool {
		now, before := entry.GetCompleteness(m.RoundID), earlier.GetCompleteness(previous.RoundID)
		hasCaughtUp := before.CompleteBefore < previous.RoundID && now.CompleteBefore == m.RoundID ||
			earlier.Chain.CopiedFrom < previous.RoundID && entry.Chain.CopiedFrom == m.RoundID
		isSameLoss := now.CompleteBefore >= before.CompleteBefore && now.LostObjectCount == before.LostObjectCount
		return entry.Range == earlier.Range && entry.Index == earlier.Index && entry.Chain.Last == earlier.Chain.Last && isSameLoss && !hasCaughtUp
	})
}

// startKeyArchiveProbe returns a function that returns the timeout of waitForKeys. During an outage of the key archive, the
// time of the deltas counts towards keyArchiveTimeout. Otherwise each round would leave the repository idle for that long.
func (r *round) startKeyArchiveProbe(ctx context.Context, keys KeyService) (getTimeout func() time.Duration) {
	var isWaiting atomic.Bool
	if point := r.state.point; point != nil && point.mayLackKeys() {
		isWaiting.Store(true)
		go func() {
			_, err := keys.WaitForArchivedUsers(ctx)
			isWaiting.Store(err != nil)
		}()
	}
	startedAt := time.Now()
	return func() time.Duration {
		if isWaiting.Load() {
			return max(keyArchiveTimeout-time.Since(startedAt), minKeyArchiveTimeout)
		}
		return keyArchiveTimeout
	}
}

// waitForKeys sets the ListingChunkCount of a restore point. If it fails, the point is still worth writing, because the
// live key service has the keys that a restore of lost storage needs.
func (m *Manifest) waitForKeys(ctx context.Context, keys KeyService, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	archived, err := keys.WaitForArchivedUsers(ctx)
	if m.ListingChunkCount = archived.ListingChunkCount; err != nil {
		m.ListingChunkCount = new(uint64(unknownListingChunkCount))
		return fmt.Errorf("the key archive does not hold the keys of the restore point's users: %w", err)
	}
	return nil
}

// mayLackKeys reports whether waitForKeys has failed.
func (m *Manifest) mayLackKeys() bool {
	return m.ListingChunkCount != nil && *m.ListingChunkCount == unknownListingChunkCount
}

// writePoint sets the ID of point from its FinishedAt, which must follow the opening of all its views.
func (a *Archiver) writePoint(ctx context.Context, coordinator *Coordinator, state *archiveState, point *Manifest) error {
	point.ID = generatePointID(point.FinishedAt, point.RoundID)
	for index := range point.Entries {
		head := &point.Entries[index].Chain
		head.SourceID = cmp.Or(head.SourceID, point.ID)
	}
	if err := a.log.CommitPointID(ctx, point.ID); err != nil {
		return err
	} else if err := a.confirmBundles(ctx, coordinator.Store, state); err != nil {
		return err
	}
	return coordinator.writeManifest(ctx, point)
}
