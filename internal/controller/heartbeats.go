package controller

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

const (
	// downTimeout is the silence after which a node is down. Nodes contact the
	// leader about once a second.
	downTimeout = 4 * time.Second
	// contactWindow is a time within which every running node makes contact.
	contactWindow = 1500 * time.Millisecond
	// A disk that another replica would leave with less than 1/fullDiskDivisor free
	// takes replicas only for repair. Below 1/exhaustedDiskDivisor it gives some up.
	fullDiskDivisor      = 20
	exhaustedDiskDivisor = 50
	// minFreeBytes keeps both limits above the reserve at which a node refuses data.
	minFreeBytes = 512 << 20
)

// lastHeartbeat is the latest message from a node. Other roles than storage set only Build and Disk.
type lastHeartbeat struct {
	placement.Heartbeat
	// receivedAt ignores the messages that reported a disk problem.
	receivedAt time.Time
}

func (c lastHeartbeat) isUp(now time.Time) bool {
	return now.Sub(c.receivedAt) < downTimeout && c.Disk.Problem == ""
}

// isVerifiedSince reports whether the node's disk completed a write that began after since.
func (c lastHeartbeat) isVerifiedSince(since time.Time) bool {
	return c.receivedAt.Add(-c.Disk.Age).After(since)
}

// getProcessID returns a value that changes when the node restarts, or zero if that is unknown.
func (c lastHeartbeat) getProcessID() uint64 { return cmp.Or(c.Session, c.ProcessID) }

func (c lastHeartbeat) isOtherProcess(processID uint64) bool {
	return processID != 0 && c.getProcessID() != 0 && c.getProcessID() != processID
}

func (c lastHeartbeat) getWatermark(node wire.NodeID) topology.Watermark {
	return topology.Watermark{Node: node, Session: c.Session, Position: c.Position}
}

// heartbeatTable is the leader's volatile knowledge of the nodes.
type heartbeatTable struct {
	mutex       sync.Mutex
	heartbeats  map[wire.NodeID]lastHeartbeat
	memberships map[wire.PartitionID]placement.MembershipReport
	createdAt   time.Time
	// listeningSince is the earliest time from which a node's silence counts.
	listeningSince time.Time
	lastReceivedAt time.Time
	stateQueries   stateQueryTable
}

func newContactTable(now time.Time) *heartbeatTable {
	return &heartbeatTable{
		heartbeats: map[wire.NodeID]lastHeartbeat{}, memberships: map[wire.PartitionID]placement.MembershipReport{},
		createdAt: now, listeningSince: now, lastReceivedAt: now,
	}
}

func (t *heartbeatTable) recordContact(node wire.NodeID, heartbeat placement.Heartbeat, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// If no node was heard, the leader itself was paused or cut off.
	if now.Sub(t.lastReceivedAt) > contactWindow {
		t.listeningSince = now
	}
	latest := lastHeartbeat{heartbeat, now}
	if heartbeat.Disk.Problem != "" {
		latest.receivedAt = t.heartbeats[node].receivedAt
	}
	t.heartbeats[node], t.lastReceivedAt = latest, now
	for _, report := range heartbeat.Memberships {
		t.memberships[report.Partition] = report
	}
}

// getListeningSince returns the earliest time from which a node's silence counts.
func (t *heartbeatTable) getListeningSince(now time.Time) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.lastReceivedAt) > contactWindow {
		return now
	}
	return t.listeningSince
}

func (t *heartbeatTable) getLastHeartbeat(node wire.NodeID) lastHeartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.heartbeats[node]
}

func (t *heartbeatTable) isUp(node wire.NodeID) bool {
	return t.getLastHeartbeat(node).isUp(time.Now())
}

func (t *heartbeatTable) copyHeartbeats() map[wire.NodeID]lastHeartbeat {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.heartbeats)
}

func (t *heartbeatTable) takeMemberships() []placement.MembershipReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer clear(t.memberships)
	return slices.Collect(maps.Values(t.memberships))
}

func (t *heartbeatTable) assessHealth(nodes []wire.NodeID, repairDelay time.Duration, now time.Time) map[wire.NodeID]topology.Health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	health := make(map[wire.NodeID]topology.Health, len(nodes))
	for _, node := range nodes {
		latest := t.heartbeats[node]
		silence := now.Sub(latest.receivedAt)
		health[node] = topology.Health{
			IsUp:            latest.isUp(now),
			IsDead:          min(silence, now.Sub(t.listeningSince)) > max(repairDelay, downTimeout),
			IsSlow:          latest.Slowness != "",
			IsDiskFull:      latest.DiskBytes > 0 && latest.FreeBytes < max(latest.DiskBytes/fullDiskDivisor, minFreeBytes)+latest.ReplicaBytes,
			IsDiskExhausted: latest.DiskBytes > 0 && latest.FreeBytes < max(latest.DiskBytes/exhaustedDiskDivisor, minFreeBytes),
		}
	}
	return health
}
