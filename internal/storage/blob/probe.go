package blob

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A disk is probed every probeInterval while it is in use, and otherwise every idleProbeInterval.
	probeInterval     = time.Second
	idleProbeInterval = 4 * time.Second
	// stallTimeout is the duration of a probe after which the disk counts as hung.
	stallTimeout = 3 * time.Second
	// writeFailureMemory is how long a failed append counts although the probes succeed.
	writeFailureMemory  = 5 * time.Second
	registrationTimeout = 2 * time.Second
)

// Chunks leave 1/reserveDivisor of a filesystem free, within these bounds. The records in a data
// directory need more, and must be able to commit the deletions that make room.
const (
	reserveDivisor        = 50
	minReserveBytes       = 8 << 20
	minSharedReserveBytes = 576 << 20
	maxReserveBytes       = 4 << 30
)

// registration is the controller's confirmation that the disk did not go back in time.
type registration struct {
	id      blobapi.DiskID
	session uint64
	version placement.Version
}

// health holds the outcome of the disk's latest I/O.
type health struct {
	mutex sync.Mutex
	// probeStartedAt is zero between probes.
	probeStartedAt time.Time
	probeFailure   error
	probeFailedAt  time.Time
	writeFailure   error
	writeFailedAt  time.Time
	// probeSucceededAt is when the last successful probe began.
	probeSucceededAt time.Time
	// failedReplica had the latest failed append, which the next probe repeats.
	failedReplica *replica
	copyProblem   string
	copyFailedAt  time.Time
}

func (h *health) recordCopyFailure(message string, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.copyProblem, h.copyFailedAt = message+": "+err.Error(), time.Now()
}

// describeCopyProblem returns "" unless a synchronization has failed within the last minute.
func (h *health) describeCopyProblem() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.copyFailedAt) > time.Minute {
		return ""
	}
	return h.copyProblem
}

// describeProblem returns "" if the disk works.
func (h *health) describeProblem() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case !h.probeStartedAt.IsZero() && time.Since(h.probeStartedAt) > stallTimeout:
		return fmt.Sprintf("a write has not finished for %s", time.Since(h.probeStartedAt).Round(time.Second))
	case h.probeFailure != nil:
		return h.probeFailure.Error()
	case h.writeFailure != nil && time.Since(h.writeFailedAt) < writeFailureMemory:
		return h.writeFailure.Error()
	}
	return ""
}

// getWorkingTime returns the time since a probe last failed.
func (h *health) getWorkingTime(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Sub(h.probeFailedAt)
}

func (h *health) hasPassedProbeSince(since time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.probeSucceededAt.After(since)
}

// probeDisks serves blobapi.MethodProbeDisks.
func (s *Store) probeDisks(ctx context.Context, _ transport.Peer, _ struct{}) (passed []blobapi.DiskID, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeInterval+stallTimeout)
	defer cancel()
	since, disks := time.Now(), s.listDisks()
	for _, d := range disks {
		d.isProbeDue.Store(true)
	}
	for _, d := range disks {
		if registered := d.registration.Load(); registered != nil && d.waitForProbe(ctx, since) {
			passed = append(passed, registered.id)
		}
	}
	return passed, nil
}

// waitForProbe reports whether a probe that began after since succeeds before ctx ends.
func (d *disk) waitForProbe(ctx context.Context, since time.Time) bool {
	for !d.health.hasPassedProbeSince(since) {
		if d.health.describeProblem() != "" || wait.Sleep(ctx, probeInterval/20) != nil {
			return false
		}
	}
	return true
}

func (d *disk) recordWriteFailure(failed *replica, err error) {
	if isDiskFull(err) {
		d.availableBytes.Store(0)
		return
	} else if d.ctx.Err() != nil {
		return
	}
	d.logFailure("append", err)
	d.health.mutex.Lock()
	defer d.health.mutex.Unlock()
	d.health.writeFailure, d.health.writeFailedAt, d.health.failedReplica = err, time.Now(), failed
}

// repeatFailedAppend keeps the disk down for as long as appends fail, even if the identity file can be overwritten.
func (d *disk) repeatFailedAppend() {
	d.health.mutex.Lock()
	failed := d.health.failedReplica
	d.health.failedReplica = nil
	d.health.mutex.Unlock()
	if failed != nil {
		_ = failed.submit(&failed.writer.trials, new(appendRequest)) // The writer records a failure.
	}
}

// serve registers and probes the disk, and returns why it must be closed.
func (d *disk) serve() error {
	d.startTask(d.loadReplicas)
	d.startTask(d.runMaintenance)
	d.startTask(d.runScrubs)
	d.startTask(d.watchForChangedFiles)
	session, probedAt := newSession(), time.Now()
	for d.ctx.Err() == nil {
		d.trackUse()
		if d.registration.Load() == nil {
			err := d.register(session)
			if !wire.IsTransient(err) {
				session = newSession()
			}
			if errors.Is(err, wire.ErrStale) {
				continue
			} else if err != nil && !wire.IsTransient(err) {
				return err
			}
		}
		if d.isProbeDue.Swap(false) || d.hasChanged.Load() || time.Since(probedAt) >= idleProbeInterval {
			probedAt = time.Now()
			d.probe()
		}
		_ = wait.Sleep(d.ctx, probeInterval)
	}
	if !errors.Is(context.Cause(d.ctx), errDiskReplaced) {
		d.probe() // It stores the scrub's position.
		d.trackUse()
	}
	return context.Cause(d.ctx)
}

func newSession() uint64 { return rand.Uint64() | 1 }

// requestRegistration asks to take the disk over if stored names another node.
func (d *disk) requestRegistration(stored identity, session uint64) (placement.Version, error) {
	ctx, cancel := context.WithTimeout(d.ctx, registrationTimeout)
	defer cancel()
	config := &d.store.config
	request := blobapi.DiskRegistration{
		ID: stored.id, Session: session, Sequence: stored.sequence, Directory: config.getReportedName(d.directory), IsOnRootFilesystem: d.containsPath("/"),
		MountPoint: d.mountPoint, ResolvedPath: d.resolvedPath,
	}
	if stored.node != config.Endpoint.ID() {
		request.PreviousNode = stored.node
	}
	return transport.CallJSON[placement.Version](ctx, config.Controller, transport.LaneControl, blobapi.MethodRegisterDisk, request)
}

// takeOver makes the disk of a removed node this node's. It changes nothing unless the controller agrees.
func (d *disk) takeOver(stored identity) (identity, error) {
	// A disk that went back in time gets its new ID when it registers again.
	if _, err := d.requestRegistration(stored, newSession()); err != nil && !errors.Is(err, wire.ErrStale) {
		return stored, err
	}
	d.identity.Store(new(stored))
	stored.node = d.store.config.Endpoint.ID()
	err := d.storeIdentity(stored)
	return *d.identity.Load(), err
}

// register gives a disk that went back in time a new ID, and then fails with wire.ErrStale.
// Its replicas stay as unassigned replicas, so that repair copies only what they lack.
func (d *disk) register(session uint64) error {
	current := *d.identity.Load()
	version, err := d.requestRegistration(current, session)
	if errors.Is(err, wire.ErrStale) {
		if err := d.checkHidesNoChunks(); err != nil {
			return err // The directory is an outdated copy of the hidden one.
		}
		d.logger.Warn("the disk went back in time; continuing under a new ID", "error", err)
		current.id = newDiskID()
		if err := d.storeIdentity(current); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	d.registration.Store(&registration{id: current.id, session: session, version: version})
	d.store.background.Go(d.storeMountPointUntilSuccess) // The disk must not wait for the data directory.
	d.store.config.Volumes.RequestRefresh()
	sendSignal(d.store.heartbeatRequests)
	return nil
}

// probe measures the disk's health by storing its sequence. The sequence of a disk that is
// not registered stays, or it could pass the watermark that it has fallen behind.
func (d *disk) probe() {
	d.health.mutex.Lock()
	d.health.probeStartedAt = time.Now()
	d.health.mutex.Unlock()
	next := *d.identity.Load()
	next.scrub = *d.scrubCursor.Load()
	hasChanged := d.registration.Load() != nil && d.hasChanged.Swap(false)
	if hasChanged {
		next.sequence++
	}
	d.repeatFailedAppend()
	err := d.storeIdentity(next)
	if err != nil && hasChanged {
		d.hasChanged.Store(true)
	}
	if err == nil || isDiskFull(err) {
		err = d.measureSpace()
	}
	if err != nil && d.ctx.Err() == nil {
		d.logFailure("probe", err)
	}
	d.health.mutex.Lock()
	defer d.health.mutex.Unlock()
	if err == nil {
		d.health.probeSucceededAt = d.health.probeStartedAt
	}
	d.health.probeStartedAt, d.health.probeFailure = time.Time{}, err
	if err != nil {
		d.health.probeFailedAt = time.Now()
	}
}

func (d *disk) measureSpace() error {
	usage, err := d.filesystem.GetDiskUsage(d.directory)
	if err != nil {
		return err
	}
	reserveBytes := min(max(usage.TotalBytes/reserveDivisor, minReserveBytes), maxReserveBytes)
	if d.store.recordsDevice.Load() == d.number && d.number != 0 {
		reserveBytes = max(reserveBytes, minSharedReserveBytes)
	}
	d.filesystemUsedBytes.Store(usage.UsedBytes)
	d.availableBytes.Store(int64(usage.AvailBytes) - int64(reserveBytes))
	return nil
}
