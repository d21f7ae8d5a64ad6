package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/blob/protocol"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const lockFileName = "lock"

// disk is an open blob directory. Nothing that another disk or a heartbeat needs waits for its I/O.
type disk struct {
	deviceInfo
	store      *Store
	filesystem *detachableFS
	directory  string
	mountPoint string
	// resolvedPath is directory without symbolic links.
	resolvedPath string
	scheduler    *iosched.Scheduler
	logger       *slog.Logger
	metrics      *metrics
	lock         io.Closer
	// ctx ends when the disk must be closed.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// identityMutex orders the writes of the identity file, which holds identity and storedRanges.
	identityMutex  sync.Mutex
	identity       atomic.Pointer[identity]
	storedRanges   atomic.Pointer[[]syncedRange]
	sequenceAtOpen uint64
	// nextID is the ID that is being written to the identity file.
	nextID       atomic.Uint64
	registration atomic.Pointer[registration]
	health       health
	scrubCursor  atomic.Pointer[scrubCursor]
	// hasChanged means that the sequence must grow, and isProbeDue that the disk is in use.
	hasChanged, isProbeDue atomic.Bool
	// isUsed means that the disk may hold a chunk.
	isUsed atomic.Bool

	availableBytes, queuedBytes, queuedReadCount atomic.Int64
	filesystemUsedBytes                          atomic.Uint64
	readSlots                                    chan struct{}
	reclaimRequests                              chan struct{}
	failureLog                                   rate.Sometimes

	mutex    sync.Mutex
	replicas map[blobapi.VolumeID]*replica
	// sortedReplicas is nil after replicas has changed.
	sortedReplicas []*replica
	tasks          sync.WaitGroup
}

// openDisk locks directory and lists its replicas. It formats a directory that has no valid identity.
func (s *Store) openDisk(ctx context.Context, filesystem *detachableFS, directory string) (*disk, error) {
	d := &disk{
		store: s, filesystem: filesystem, directory: directory, logger: s.config.Logger.With("directory", directory), metrics: s.metrics,
		readSlots: make(chan struct{}, maxConcurrentReads), reclaimRequests: make(chan struct{}, 1), failureLog: rate.Sometimes{Interval: time.Minute},
		replicas: map[blobapi.VolumeID]*replica{},
	}
	d.resolvedPath = resolveLinks(directory)
	filesystem.setLocation(d.resolvedPath)
	d.mountPoint = filesystem.location.Load().mount.point
	if err := d.checkIsMounted(); err != nil {
		return nil, err
	}
	err := durable.CreateDirectory(d.filesystem, directory)
	if err == nil {
		d.lock, err = lockFile(d.filesystem, d.filesystem.PathJoin(directory, lockFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("lock the directory: %w", err)
	}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	if err := d.loadDirectory(); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *disk) loadDirectory() (err error) {
	if d.deviceInfo, err = describeDevice(d.filesystem, d.directory); err != nil {
		return err
	}
	d.scheduler = iosched.FindScheduler(d.store.config.Filesystem, d.directory)
	found, err := d.readIdentity()
	if err = errors.Join(err, d.loadSyncedRanges()); err != nil {
		return err
	}
	cluster, node := d.store.config.Cluster, d.store.config.Endpoint.ID()
	switch {
	case found.id == 0:
		// Any volumes here stay as unassigned replicas, from which the controller may restore members.
		found = identity{cluster: cluster, node: node, id: newDiskID(), revision: 1}
		err = d.createIdentity(found)
	case found.cluster != cluster:
		err = fmt.Errorf("the disk belongs to cluster %s, and this is cluster %s: %w", found.cluster, cluster, wire.ErrConflict)
	case found.node != node:
		found, err = d.takeOver(found)
	}
	if err != nil {
		return err
	}
	d.identity.Store(&found)
	d.sequenceAtOpen = found.sequence
	d.nextID.Store(uint64(found.id))
	d.scrubCursor.Store(&found.scrub)
	// The last process may have been killed between an append and the growth of the sequence.
	d.hasChanged.Store(true)
	names, err := d.filesystem.List(d.directory)
	for _, name := range names {
		if volume := parseFileName(name); volume != 0 && d.replicas[volume] == nil {
			d.replicas[volume], d.sortedReplicas = d.newReplica(volume), nil
		}
	}
	return errors.Join(err, durable.SyncDirectory(d.filesystem, d.directory), d.measureSpace())
}

func newDiskID() blobapi.DiskID { return blobapi.DiskID(rand.Uint64() | 1) }

// startTask runs task unless the disk is closing.
func (d *disk) startTask(task func()) (isStarted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isStarted = d.ctx.Err() == nil; isStarted {
		d.tasks.Go(task)
	}
	return isStarted
}

// close waits for the disk's I/O, for as long as that hangs.
func (d *disk) close() {
	d.mutex.Lock()
	d.cancel(nil)
	d.mutex.Unlock()
	d.tasks.Wait()
	_ = d.lock.Close()
}

func (d *disk) loadReplicas() {
	for _, r := range d.listReplicas() {
		_ = r.waitUntilLoaded(d.ctx) // A replica that takes long continues beside the others.
	}
	sendSignal(d.store.heartbeatRequests)
}

// listReplicas returns the replicas in the order of their volumes. The caller must not change the slice.
func (d *disk) listReplicas() []*replica {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sortedReplicas == nil {
		for _, r := range d.replicas {
			d.sortedReplicas = append(d.sortedReplicas, r)
		}
		slices.SortFunc(d.sortedReplicas, func(a, b *replica) int { return cmp.Compare(a.volume, b.volume) })
	}
	return d.sortedReplicas
}

// getReplica returns the replica of volume. One that has no files yet is empty, and is kept
// only if the volume is assigned to the disk.
func (d *disk) getReplica(volume blobapi.VolumeID) *replica {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	r := d.replicas[volume]
	if r != nil {
		return r
	}
	r = d.newReplica(volume)
	close(r.loaded)
	if assignment := d.getAssignment(volume); assignment.Volume.IsAssignedTo(assignment.Disk) {
		d.replicas[volume], d.sortedReplicas = r, nil
	} else {
		r.writer.isClosed = true
	}
	return r
}

func (d *disk) forgetReplica(r *replica) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.replicas, r.volume)
	d.sortedReplicas = nil
}

func (d *disk) getAssignment(volume blobapi.VolumeID) protocol.Assignment {
	registered := d.registration.Load()
	current := d.store.config.Volumes.GetMap()
	assignment := protocol.Assignment{Volume: current.GetVolume(volume)}
	if registered != nil && current.Version.Covers(registered.version) && d.ctx.Err() == nil {
		assignment.Disk = registered.id
	}
	return assignment
}

func (d *disk) getRecordSize(data []byte) int64 {
	return alignUp(int64(recordHeaderBytes+len(data)), d.alignmentBytes)
}

// logFailure logs at most one failure of a disk per minute.
func (d *disk) logFailure(operation string, err error) {
	d.failureLog.Do(func() { d.logger.Error("a blob disk failed", "operation", operation, "error", err) })
}
