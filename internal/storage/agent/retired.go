package agent

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	storeVerdictTimeout = 10 * time.Second
	// minReadErrorDuration is how long reads must fail before the node gives up a store that no partition depends on.
	minReadErrorDuration = 10 * time.Second
)

// inspectionBackoff spaces inconclusive inspections, because each restarts the node's replicas.
var inspectionBackoff = wait.Backoff{MinDelay: 15 * time.Second, MaxDelay: time.Hour}

// errInspectionDue ends a session, because an endpoint can serve only one open store.
var errInspectionDue = errors.New("a partition may need a retired store")

var errStoreRefused = errors.New("the controller refused the store")

// retireStore retires the current store after failure. One that is behind its watermark may be an
// unfinished copy. It stays eligible, because the controller repeats that comparison.
func (a *agent) retireStore(failure error) error {
	if !errors.Is(failure, errStoreRefused) {
		return a.stores.retireFailed(failure)
	}
	a.refusedFingerprints[a.stores.current.id] = a.stores.computeFingerprint(a.stores.current)
	a.stores.retireCurrent()
	return nil
}

// mayResume reports whether the replicas of retired may run again, as far as this node knows.
func (a *agent) mayResume(retired *store) bool {
	return !retired.isDisabled && a.refusedFingerprints[retired.id] != a.stores.computeFingerprint(retired)
}

// hasInspectableStore reports whether opening a retired store may yield returned replicas or, with mustRun, running ones.
func (a *agent) hasInspectableStore(mustRun bool) bool {
	return slices.ContainsFunc(a.stores.listInspectable(mustRun), func(retired *store) bool { return !mustRun || a.mayResume(retired) })
}

// assessStores returns a verdict that permits nothing if the controller does not answer.
func (a *agent) assessStores(ctx context.Context, query placement.StoreQuery) (placement.StoreVerdict, error) {
	ctx, cancel := context.WithTimeout(ctx, storeVerdictTimeout)
	defer cancel()
	return a.controller.AssessStores(ctx, query)
}

// readErrorTimer measures a series of sessions that ended with read errors.
type readErrorTimer struct{ wait.OutageTimer }

// measureDuration records failure, and returns the length of the series that it belongs to.
func (t *readErrorTimer) measureDuration(failure error, now time.Time) time.Duration {
	const maxGap = 10 * time.Minute
	if !errors.Is(failure, syscall.EIO) {
		return 0
	}
	return t.RecordFailure(now, maxGap)
}

// shouldRetire reports whether failure, which ended a session, justifies continuing with an empty store. A read error
// may be transient, so it counts only once it has persisted: for durable.ReadErrorTimeout if a partition depends on
// the store, and otherwise for minReadErrorDuration.
func (a *agent) shouldRetire(ctx context.Context, failure error, readErrorDuration time.Duration) bool {
	if !errors.Is(failure, wire.ErrCorrupt) || !errors.Is(failure, syscall.EIO) {
		return errors.Is(failure, wire.ErrCorrupt) || errors.Is(failure, wire.ErrStale)
	}
	if readErrorDuration < minReadErrorDuration {
		return false
	}
	verdict, _ := a.assessStores(ctx, placement.StoreQuery{})
	return verdict.IsCurrentDispensable || readErrorDuration >= durable.ReadErrorTimeout
}

// superviseRetiredStores deletes the retired stores once they are redundant. It returns
// errInspectionDue if one of them must be opened first.
func (s *openStore) superviseRetiredStores(ctx context.Context) error {
	isLogged := false
	for len(s.stores.retired) > 0 && wait.Sleep(ctx, minHeartbeatInterval) == nil {
		fingerprints := s.stores.computeFingerprints()
		verdict, err := s.assessStores(ctx, placement.StoreQuery{Stopped: *s.stopped.Load()})
		switch {
		case err != nil:
			_ = wait.Sleep(ctx, maxHeartbeatInterval) // The loop's condition notices the end of ctx.
		case verdict.IsRedundant && s.isReplaced.Load():
			s.salvageAndDeleteRetiredStores(ctx, verdict.LostValuePeers)
		case verdict.IsNeeded && verdict.IsCurrentDispensable, !verdict.IsNeeded && verdict.HasMissingReplicas:
			// The files of a store that is still being copied change during the call.
			if s.hasInspectableStore(verdict.IsNeeded) && slices.Equal(fingerprints, s.stores.computeFingerprints()) {
				return errInspectionDue
			}
			if !isLogged {
				isLogged = true
				s.Logger.Warn("keeping retired stores that may hold the only copy of writes; after a restore or recovery, "+
					"`shredstore partition returned discard --missing` gives them up", "store_count", len(s.stores.retired))
			}
		}
	}
	return nil
}

// salvageAndDeleteRetiredStores requires placement.StoreVerdict.IsRedundant, which considers only log positions.
func (s *openStore) salvageAndDeleteRetiredStores(ctx context.Context, peers []wire.NodeID) {
	var directories []string
	for _, retired := range s.stores.retired {
		directories = append(directories, s.stores.getPinnedPath(retired))
	}
	if err := s.server.SalvageLostValues(ctx, directories, peers); err == nil {
		s.deleteRetiredStores()
	} else if ctx.Err() == nil {
		s.Logger.Warn("keeping retired stores until they have been searched for lost values", "error", err)
		_ = wait.Sleep(ctx, inspectionBackoff.MinDelay) // The caller notices the end of ctx.
	}
}

// deleteReleasedStores frees a disk that is too full to open a store, once the
// controller has rebuilt all of its replicas elsewhere.
func (a *agent) deleteReleasedStores(ctx context.Context) {
	callContext, cancel := context.WithTimeout(ctx, maxHeartbeatInterval)
	defer cancel()
	if isReleased, err := a.controller.CheckReleased(callContext); err != nil || !isReleased {
		return
	}
	if verdict, err := a.assessStores(ctx, placement.StoreQuery{}); !verdict.IsRedundant {
		a.Logger.Warn("the disk is full, but its stores are kept while a partition lacks a majority or has missing replicas; "+
			"add space, or see `shredstore partition returned discard --missing`", "error", err)
		return
	}
	a.stores.retireCurrent()
	a.deleteRetiredStores()
}

// deleteRetiredStores requires placement.StoreVerdict.IsRedundant.
func (a *agent) deleteRetiredStores() {
	for _, retired := range slices.Clone(a.stores.retired) {
		a.deleteStore(retired)
	}
}

func (a *agent) deleteStore(retired *store) {
	// The remains of an interrupted deletion must not run. A full disk may have no room for the marker.
	_ = a.stores.disableStore(retired)
	a.Logger.Info("deleted a retired store", "directory", retired.directory, "error", os.RemoveAll(a.stores.getPinnedPath(retired)))
	a.stores.forgetRetired(retired)
}

// inspectRetiredStores opens the retired stores, newest first, until one becomes current. No session may run.
func (a *agent) inspectRetiredStores(ctx context.Context) {
	for _, retired := range slices.Backward(a.stores.listInspectable(false)) {
		hasReplacedSegment := a.stores.watchSegments(retired)
		outcome, err := a.inspectStore(ctx, retired)
		if outcome == storeResumes {
			if err = a.stores.makeCurrent(retired); err == nil {
				a.Logger.Warn("continuing with a retired store, which a partition without a majority needs", "directory", retired.directory)
				return
			}
		}
		if outcome == storeReleased {
			a.deleteStore(retired)
			continue
		}
		a.Logger.Warn("keeping a retired store", "directory", retired.directory, "error", err)
		a.stores.postponeInspection(retired, err)
		if hasReplacedSegment() {
			retired.failedFingerprint = 0 // That fingerprint includes a file that the inspection may not have read.
		}
	}
}

type inspectionOutcome int

const (
	storeKept inspectionOutcome = iota
	storeResumes
	storeReleased
)

// inspectStore passes the replicas of retired through releaseReplicas, unless they may run again.
func (a *agent) inspectStore(ctx context.Context, retired *store) (inspectionOutcome, error) {
	mayResume := a.mayResume(retired) // Opening the store changes its fingerprint.
	metrics := newScopedRegisterer(a.Metrics)
	defer metrics.unregisterAll()
	server, err := a.openServer(retired, metrics)
	if err != nil {
		return storeKept, err
	}
	defer server.Close()
	stored := server.ListReplicas()
	if len(stored) == 0 {
		// The directory may be an unfinished copy. It is deleted only if the controller permits that whatever the
		// store holds.
		return storeKept, errStoreEmpty
	}
	if !retired.isDisabled {
		verdict, err := a.assessStores(ctx, placement.StoreQuery{Replicas: stored})
		if verdict.IsNeeded && verdict.IsCurrentDispensable && mayResume {
			return storeResumes, nil
		}
		if verdict.IsNeeded || !verdict.HasMissingReplicas {
			return storeKept, err
		}
	}
	manager, err := a.newInactiveReplicaManager(server)
	// An export applies uncommitted entries.
	if err := errors.Join(err, a.stores.disableStore(retired)); err != nil {
		return storeKept, err
	}
	released, err := manager.releaseReplicas(ctx, slices.Collect(maps.Keys(stored)))
	if len(released) < len(stored) {
		return storeKept, err
	}
	return storeReleased, nil
}
