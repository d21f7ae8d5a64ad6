package volumes

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// downTimeout is the silence after which a disk is down. Nodes report about once a second.
const downTimeout = 4 * time.Second

// Tracker is one leader's volatile knowledge of disks and replicas. It is not safe for concurrent use.
type Tracker struct {
	random  *rand.Rand
	nodes   map[wire.NodeID]*nodeTrack
	disks   map[blobapi.DiskID]*diskTrack
	volumes map[blobapi.VolumeID]*volumeTrack
	// orders holds the result of the last plan.
	orders      map[wire.NodeID][]blobapi.SyncOrder
	witnessedAt time.Time
	// writableNodeCount has not changed since nodesChangedAt.
	writableNodeCount int
	nodesChangedAt    time.Time
}

type nodeTrack struct {
	stream, sequence uint64
	receivedAt       time.Time
	disks            []blobapi.DiskReport
}

type diskTrack struct {
	report blobapi.DiskReport
	// epoch grows whenever the disk lists all of its replicas, which outdates the earlier reports.
	epoch uint64
	// The disk has worked without interruption from liveSince, and counts as working until liveUntil.
	liveSince, liveUntil time.Time
	// goneSince is when the planner first saw that the disk was replaced or rolled back.
	goneSince time.Time
}

type volumeTrack struct {
	holders []*holder
	// revision has been the record's since changedAt. It is zero while there is no record.
	revision  uint64
	changedAt time.Time
}

// holder is a disk's replica of a volume. An assigned disk that reports none holds an empty one.
type holder struct {
	blobapi.ReplicaReport
	// epoch is zero unless the disk has reported the replica.
	epoch    uint64
	syncedAt time.Time
	// confirmedAt is when the replica was last known to hold all that the working members did.
	confirmedAt time.Time
}

// NewTracker returns a tracker that has heard from no node.
func NewTracker(random *rand.Rand) *Tracker {
	return &Tracker{random: random, nodes: map[wire.NodeID]*nodeTrack{}, disks: map[blobapi.DiskID]*diskTrack{}, volumes: map[blobapi.VolumeID]*volumeTrack{}}
}

func getOrCreate[Key comparable, Value any](table map[Key]*Value, key Key) *Value {
	value := table[key]
	if value == nil {
		value = new(Value)
		table[key] = value
	}
	return value
}

func (v *volumeTrack) getHolder(disk blobapi.DiskID) *holder {
	for _, candidate := range v.holders {
		if candidate.Disk == disk {
			return candidate
		}
	}
	v.holders = append(v.holders, &holder{ReplicaReport: blobapi.ReplicaReport{Disk: disk}})
	return v.holders[len(v.holders)-1]
}

// ReceiveHeartbeat returns the reply, except for its Version.
func (t *Tracker) ReceiveHeartbeat(state *State, id wire.NodeID, heartbeat *blobapi.Heartbeat, now time.Time) blobapi.HeartbeatReply {
	node := getOrCreate(t.nodes, id)
	isRepeated := heartbeat.Sequence == node.sequence
	if heartbeat.Stream == 0 || heartbeat.Stream != node.stream || (!isRepeated && heartbeat.Sequence != node.sequence+1) {
		node.stream, node.sequence = t.random.Uint64()|1, 0
		return blobapi.HeartbeatReply{Stream: node.stream}
	}
	reply := blobapi.HeartbeatReply{Stream: node.stream, Orders: t.orders[id]}
	isRegistered := func(report blobapi.DiskReport) bool {
		disk := state.Disks[report.ID]
		// A virtual machine can be rolled back together with its running processes.
		return disk.Node == id && disk.Session == report.Session && !disk.IsRolledBack && !disk.IsReplaced && report.Sequence >= disk.Witnessed
	}
	var registered []blobapi.DiskReport
	for _, report := range heartbeat.Disks {
		if isRegistered(report) {
			registered = append(registered, report)
		} else if report.ID != 0 {
			reply.UnregisteredSessions = append(reply.UnregisteredSessions, report.Session)
		}
	}
	if !isRepeated {
		t.recordReports(node, registered, heartbeat, now)
	}
	return reply
}

func (t *Tracker) recordReports(node *nodeTrack, registered []blobapi.DiskReport, heartbeat *blobapi.Heartbeat, now time.Time) {
	for _, previous := range node.disks {
		isWorking := func(report blobapi.DiskReport) bool { return report.ID == previous.ID && report.Problem == "" }
		if disk := t.disks[previous.ID]; disk != nil && disk.report.Session == previous.Session && disk.liveUntil.After(now) && !slices.ContainsFunc(registered, isWorking) {
			disk.liveUntil = now
		}
	}
	node.sequence, node.receivedAt, node.disks = heartbeat.Sequence, now, heartbeat.Disks
	isFullReport := make(map[blobapi.DiskID]bool, len(registered))
	for _, report := range registered {
		disk := getOrCreate(t.disks, report.ID)
		isNewSession := disk.report.Session != report.Session
		if isFullReport[report.ID] = isNewSession || heartbeat.Sequence == 1; isFullReport[report.ID] {
			disk.epoch++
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
		replica := getOrCreate(t.volumes, report.Volume).getHolder(report.Disk)
		if isFull {
			replica.syncedAt = time.Time{}
		} else if report.SyncCount != replica.SyncCount {
			replica.syncedAt = now
		}
		if replica.ReplicaReport, replica.epoch = report, t.disks[report.Disk].epoch; report.IsRemoved {
			replica.epoch = 0
		}
	}
}

// GetWitness returns the latest sequence that disk has reported to this leader.
func (t *Tracker) GetWitness(disk blobapi.DiskID) Witness {
	witness := Witness{Disk: disk}
	if track := t.disks[disk]; track != nil {
		witness.Sequence = track.report.Sequence
	}
	return witness
}
