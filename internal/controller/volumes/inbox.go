package volumes

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxQueuedHeartbeats is about a minute of 1,000 nodes. Beyond it, a node must start a new stream.
const maxQueuedHeartbeats = 1 << 16

// inbox answers heartbeats and queues them for the next pass, so that none waits for planning.
// It is safe for concurrent use.
type inbox struct {
	mutex   sync.Mutex
	random  *rand.Rand
	streams map[wire.NodeID]*stream
	// sequences holds the latest sequence that each disk has reported.
	sequences map[blobapi.DiskID]uint64
	queue     []queuedHeartbeat
	// orders holds the result of the last plan.
	orders map[wire.NodeID][]blobapi.SyncOrder
}

type stream struct{ id, sequence uint64 }

type queuedHeartbeat struct {
	*blobapi.Heartbeat
	node       wire.NodeID
	receivedAt time.Time
	// registered holds those of Disks whose session was the registered one.
	registered []blobapi.DiskReport
}

// ReceiveHeartbeat returns the reply, except for its Version. It retains heartbeat.
func (i *inbox) ReceiveHeartbeat(state *State, node wire.NodeID, heartbeat *blobapi.Heartbeat, now time.Time) blobapi.HeartbeatReply {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	current := getOrCreate(i.streams, node)
	isRepeated := heartbeat.Sequence == current.sequence
	isInOrder := heartbeat.Stream != 0 && heartbeat.Stream == current.id && (isRepeated || heartbeat.Sequence == current.sequence+1)
	if !isInOrder || len(i.queue) == maxQueuedHeartbeats {
		*current = stream{id: i.random.Uint64() | 1}
		return blobapi.HeartbeatReply{Stream: current.id}
	}
	reply := blobapi.HeartbeatReply{Stream: current.id, Orders: i.orders[node]}
	queued := queuedHeartbeat{Heartbeat: heartbeat, node: node, receivedAt: now, registered: make([]blobapi.DiskReport, 0, len(heartbeat.Disks))}
	for _, report := range heartbeat.Disks {
		disk := state.Disks[report.ID]
		// A virtual machine can be rolled back together with its running processes.
		if disk.Node == node && disk.Session == report.Session && !disk.IsRolledBack && !disk.IsReplaced && report.Sequence >= disk.Watermark {
			queued.registered = append(queued.registered, report)
		} else if report.ID != 0 {
			reply.UnregisteredSessions = append(reply.UnregisteredSessions, report.Session)
		}
	}
	if !isRepeated {
		current.sequence, i.queue = heartbeat.Sequence, append(i.queue, queued)
		for _, report := range queued.registered {
			i.sequences[report.ID] = report.Sequence
		}
	}
	return reply
}

// GetWatermark returns the latest sequence that disk has reported to this leader.
func (i *inbox) GetWatermark(disk blobapi.DiskID) Watermark {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return Watermark{Disk: disk, Sequence: i.sequences[disk]}
}

// hasReported is false until the first heartbeat of node's current stream, which lists all of its replicas.
func (i *inbox) hasReported(node wire.NodeID) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.streams[node] != nil && i.streams[node].sequence > 0
}

func (i *inbox) takeHeartbeats() []queuedHeartbeat {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := i.queue
	i.queue = nil
	return queue
}

func (i *inbox) setOrders(orders map[wire.NodeID][]blobapi.SyncOrder) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.orders = orders
}
