package volumes

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// downTimeout is the silence after which a disk is down. Nodes report about once a second.
const downTimeout = 4 * time.Second

// Tracker is one leader's volatile knowledge of disks and replicas. Only ReceiveHeartbeat and
// GetWatermark may run concurrently with other calls.
type Tracker struct {
	inbox
	random  *rand.Rand
	nodes   map[wire.NodeID]*nodeTrack
	disks   map[blobapi.DiskID]*diskTrack
	volumes map[blobapi.VolumeID]*volumeTrack
	// active holds those of volumes that are not idle, and idle sums the others.
	active   map[blobapi.VolumeID]*volumeTrack
	idle     volumeSum
	copysets copysetIndex
	// The last model was built at modelledAt, for layout and the records up to revision.
	modelledAt time.Time
	layout     clusterLayout
	revision   uint64
	// balancedAt is when rebalancing last found nothing to do.
	balancedAt        time.Time
	watermarksSavedAt time.Time
	// writableNodeCount has not changed since nodesChangedAt.
	writableNodeCount int
	nodesChangedAt    time.Time
	// areDisksFull is blobapi.Update.AreDisksFull as of the last pass. It may be read during a pass.
	areDisksFull atomic.Bool
}

type nodeTrack struct {
	receivedAt time.Time
	disks      []blobapi.DiskReport
}

type diskTrack struct {
	report blobapi.DiskReport
	// fullReportCount grows whenever the disk lists all of its replicas, which outdates the earlier reports.
	fullReportCount uint64
	// The disk has worked without interruption from liveSince, and counts as working until liveUntil.
	liveSince, liveUntil time.Time
	// goneSince is when the planner first saw that the disk was replaced or rolled back.
	goneSince time.Time
	// stallReason describes the last move to the disk that was cancelled for lack of progress, at stalledAt.
	stallReason string
	stalledAt   time.Time
	condition   diskCondition
	// idleVolumes lists those of which the disk has a replica, and idle sums those of which it is a member.
	idleVolumes []*volumeTrack
	idle        volumeSum
}

type volumeTrack struct {
	id               blobapi.VolumeID
	reportedReplicas []*reportedReplica
	// record has been current since changedAt. It is nil while the state has none.
	record    *Record
	changedAt time.Time
	copyset   *copyset
	// bytes and chunkCount are valid while isIdle.
	isIdle            bool
	bytes, chunkCount int64
	// foundAt is when a disk reported the volume although it had no members.
	foundAt time.Time
	move    moveProgress
	// repairGeneration is that of the last move that this leader started to replace a dead member.
	repairGeneration uint64
	// lacksDestination means that a member must be replaced, and that the last search found no disk for it.
	lacksDestination bool
}

// reportedReplica is a disk's replica of a volume. An assigned disk that reports none holds an empty one.
type reportedReplica struct {
	blobapi.ReplicaReport
	// fullReportCount is zero unless the disk has reported the replica.
	fullReportCount uint64
	syncedAt        time.Time
	// confirmedAt is when the replica was last known to hold all that the working members did.
	confirmedAt time.Time
}

// expireConfirmation makes the replica not current until it agrees with the others, or has synchronized again.
func (h *reportedReplica) expireConfirmation(now time.Time) {
	h.syncedAt = time.Time{}
	if limit := now.Add(-confirmationTimeout); h.confirmedAt.After(limit) {
		h.confirmedAt = limit
	}
}

func (h *reportedReplica) hasChunks() bool { return h.ChunkCount+h.DamagedCount > 0 }

func (h *reportedReplica) mayHaveChunks() bool { return h.hasChunks() || h.IsLoading }

// NewTracker returns a tracker that has heard from no node.
func NewTracker(random *rand.Rand) *Tracker {
	return &Tracker{
		inbox:    inbox{random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64())), streams: map[wire.NodeID]*stream{}, sequences: map[blobapi.DiskID]uint64{}},
		random:   random,
		nodes:    map[wire.NodeID]*nodeTrack{},
		disks:    map[blobapi.DiskID]*diskTrack{},
		volumes:  map[blobapi.VolumeID]*volumeTrack{},
		active:   map[blobapi.VolumeID]*volumeTrack{},
		copysets: copysetIndex{byKey: map[copysetKey]*copyset{}, byNode: map[wire.NodeID][]*copyset{}},
	}
}

func getOrCreate[Key comparable, Value any](table map[Key]*Value, key Key) *Value {
	value := table[key]
	if value == nil {
		value = new(Value)
		table[key] = value
	}
	return value
}

func (v *volumeTrack) getReportedReplica(disk blobapi.DiskID) *reportedReplica {
	for _, candidate := range v.reportedReplicas {
		if candidate.Disk == disk {
			return candidate
		}
	}
	v.reportedReplicas = append(v.reportedReplicas, &reportedReplica{ReplicaReport: blobapi.ReplicaReport{Disk: disk}})
	return v.reportedReplicas[len(v.reportedReplicas)-1]
}

func (t *Tracker) recordReports(heartbeat queuedHeartbeat) {
	node, registered, now := getOrCreate(t.nodes, heartbeat.node), heartbeat.registered, heartbeat.receivedAt
	for _, previous := range node.disks {
		isWorking := func(report blobapi.DiskReport) bool { return report.ID == previous.ID && report.Problem == "" }
		if disk := t.disks[previous.ID]; disk != nil && disk.report.Session == previous.Session && disk.liveUntil.After(now) && !slices.ContainsFunc(registered, isWorking) {
			disk.liveUntil = now
		}
	}
	node.receivedAt, node.disks = now, heartbeat.Disks
	isFullReport := make(map[blobapi.DiskID]bool, len(registered))
	for _, report := range registered {
		disk := getOrCreate(t.disks, report.ID)
		isNewSession := disk.report.Session != report.Session
		if isFullReport[report.ID] = isNewSession || heartbeat.Sequence == 1; isFullReport[report.ID] {
			disk.fullReportCount++
		}
		if isNewSession || !disk.liveUntil.After(now) {
			disk.liveSince = now
		}
		if disk.report = report; report.Problem == "" {
			disk.liveUntil = now.Add(downTimeout)
		}
	}
	for _, report := range heartbeat.Replicas {
		isFull, isRegistered := isFullReport[report.Disk]
		if !isRegistered {
			continue
		}
		replica := t.getActiveTrack(report.Volume).getReportedReplica(report.Disk)
		if isFull {
			replica.syncedAt = time.Time{}
		} else if report.SyncCount != replica.SyncCount {
			replica.syncedAt = now
		}
		if report.DamagedCount > replica.DamagedCount {
			replica.expireConfirmation(now)
		}
		if replica.ReplicaReport, replica.fullReportCount = report, t.disks[report.Disk].fullReportCount; report.IsRemoved {
			replica.fullReportCount = 0
		}
	}
}
