package peerhealth

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// SetPartitions tells a gateway's monitor the nodes of each partition. replicaSets must not block or call the monitor.
func (m *Monitor) SetPartitions(replicaSets iter.Seq[[]wire.NodeID]) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replicaSets = replicaSets
}

// countLostPartitionsLocked returns the number of partitions of which no replica answers. No handover helps with those.
func (g *probeGroup) countLostPartitionsLocked(now time.Time) (count uint8) {
	if g.role != wire.RoleStorage || g.monitor.replicaSets == nil {
		return 0
	}
	isAnswering := func(node wire.NodeID) bool { return g.targetsByID[node] == nil || !g.targetsByID[node].isLost(now) }
	for nodes := range g.monitor.replicaSets {
		if len(nodes) > 0 && count < math.MaxUint8 && !slices.ContainsFunc(nodes, isAnswering) {
			count++
		}
	}
	return count
}

// getRotationDuration returns how much longer than one round a gateway without requests takes to probe every node.
func (g *probeGroup) getRotationDuration() time.Duration {
	if len(g.targets) <= rotationCount+focusCount {
		return 0
	}
	return time.Duration((len(g.targets)-1)/rotationCount) * g.longestInterval
}
