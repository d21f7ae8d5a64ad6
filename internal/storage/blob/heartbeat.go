package blob

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// Heartbeats follow each other quickly after a step of a repair, so that the next one starts
// soon, and then slow down.
const (
	minHeartbeatInterval = 100 * time.Millisecond
	maxHeartbeatInterval = time.Second
	heartbeatTimeout     = 5 * time.Second
	// openTimeout is how long readiness waits for a disk that hangs while it is opened.
	openTimeout = 10 * time.Second
)

// replicaKey includes the session, so that a disk that registers again reports every replica.
type replicaKey struct {
	volume  blobapi.VolumeID
	session uint64
}

// reporter is the state of the node's stream of heartbeats.
type reporter struct {
	*Store
	startedAt        time.Time
	processID        uint64
	stream, sequence uint64
	// acknowledged holds the reports that the controller has.
	acknowledged map[replicaKey]blobapi.ReplicaReport
}

// sendHeartbeats returns nil when ctx ends, or else the controller's refusal of the node.
func (s *Store) sendHeartbeats(ctx context.Context) error {
	r := &reporter{Store: s, startedAt: time.Now(), processID: rand.Uint64() | 1}
	for interval := minHeartbeatInterval; ctx.Err() == nil; interval = min(interval*3/2, maxHeartbeatInterval) {
		if err := r.sendHeartbeat(ctx); errors.Is(err, wire.ErrDenied) || errors.Is(err, wire.ErrConflict) {
			return err
		} else if err != nil {
			r.stream = 0 // The controller may or may not have the reports.
		}
		_ = wait.Sleep(ctx, minHeartbeatInterval)
		select {
		case <-s.heartbeatRequests:
			interval = minHeartbeatInterval
		case <-time.After(interval - minHeartbeatInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

func (r *reporter) sendHeartbeat(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	r.sequence++
	heartbeat := blobapi.Heartbeat{Build: wire.GetBuild(), IsBlobsOnly: r.config.RecordsDirectory == "", Stream: r.stream, Sequence: r.sequence}
	heartbeat.Address, heartbeat.ProcessID = r.config.Address, r.processID
	isSettled := r.addReports(&heartbeat)
	if r.stream == 0 {
		heartbeat.Replicas = nil
	}
	reply, err := transport.CallJSON[blobapi.HeartbeatReply](ctx, r.config.Controller, transport.LaneControl, blobapi.MethodHeartbeat, heartbeat)
	if err != nil {
		return err
	}
	if reply.Stream != r.stream {
		r.stream, r.sequence, r.acknowledged = reply.Stream, 0, nil
		sendSignal(r.heartbeatRequests)
		return nil
	}
	_, err = r.config.Volumes.WaitForMap(ctx, maxHeartbeatInterval/2, func(current *blobapi.Map) bool { return current.Version.Covers(reply.Version) })
	if err == nil && isSettled {
		r.config.SetReady(true)
	}
	for _, d := range r.listDisks() {
		d.followReply(&reply)
	}
	return nil
}

// addReports performs no I/O. It returns whether each disk has either failed, or is registered and loaded.
func (r *reporter) addReports(heartbeat *blobapi.Heartbeat) (isSettled bool) {
	if r.acknowledged == nil {
		r.acknowledged = map[replicaKey]blobapi.ReplicaReport{}
	}
	isSettled = true
	var present []replicaKey
	for _, directory := range r.directories {
		report, d := directory.describe()
		isSettled = isSettled && (report.ID != 0 || directory.failure.Load() != nil)
		if report.ID != 0 {
			for _, replica := range d.listReplicas() {
				key, current := replicaKey{replica.volume, report.Session}, replica.getReport(report.ID)
				if r.acknowledged[key] != current {
					r.acknowledged[key], heartbeat.Replicas = current, append(heartbeat.Replicas, current)
				}
				present, isSettled = append(present, key), isSettled && !current.IsLoading
				report.UsedBytes += current.StoredBytes
			}
		}
		heartbeat.Disks = append(heartbeat.Disks, report)
	}
	if len(present) < len(r.acknowledged) {
		previous := r.acknowledged
		r.acknowledged = make(map[replicaKey]blobapi.ReplicaReport, len(present))
		for _, key := range present {
			r.acknowledged[key] = previous[key]
			delete(previous, key)
		}
		for key, report := range previous {
			if slices.ContainsFunc(heartbeat.Disks, func(disk blobapi.DiskReport) bool { return disk.Session == key.session }) {
				heartbeat.Replicas = append(heartbeat.Replicas, blobapi.ReplicaReport{Volume: report.Volume, Disk: report.Disk, IsRemoved: true})
			}
		}
	}
	return isSettled || time.Since(r.startedAt) > openTimeout
}

func (r *replica) getReport(disk blobapi.DiskID) blobapi.ReplicaReport {
	report := blobapi.ReplicaReport{IsLoading: true}
	if r.isLoaded() {
		gapCount := len(r.readErrors.getGaps())
		report = r.state.GetReport()
		report.DamagedCount += uint64(gapCount)
		report.HasLostChunkFile = r.isSyncedFileMissing() || r.files.isTruncated.Load()
	}
	report.Volume, report.Disk = r.volume, disk
	return report
}

// describe returns the directory's report without UsedBytes, and its disk if it is open.
func (s *directoryState) describe() (blobapi.DiskReport, *disk) {
	report, d := blobapi.DiskReport{Directory: s.name, Problem: "the disk is being opened"}, s.disk.Load()
	if failure := s.failure.Load(); failure != nil {
		report.Problem = (*failure).Error()
	}
	if d == nil {
		return report, nil
	}
	if registered := d.registration.Load(); registered != nil {
		report.ID, report.Session, report.Sequence = registered.id, registered.session, d.identity.Load().sequence
		report.CopyProblem = d.health.describeCopyProblem()
		report.FilesystemUsedBytes = d.filesystemUsedBytes.Load()
		report.Problem, report.AvailableBytes = d.health.describeProblem(), uint64(max(d.availableBytes.Load(), 0))
	}
	return report, d
}

func (d *disk) followReply(reply *blobapi.HeartbeatReply) {
	registered := d.registration.Load()
	if registered == nil {
		return
	}
	if slices.Contains(reply.UnregisteredSessions, registered.session) {
		d.registration.CompareAndSwap(registered, nil)
		return
	}
	for _, order := range reply.Orders {
		if order.Disk == registered.id && d.getAssignment(order.Volume).CheckTarget(order.Target) == nil {
			d.getReplica(order.Volume).startSynchronization(order)
		}
	}
	d.startRemovals()
}
