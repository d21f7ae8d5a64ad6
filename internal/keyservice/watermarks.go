package keyservice

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	probeTimeout          = time.Second
	probeInterval         = 500 * time.Millisecond
	watermarkSaveInterval = time.Second
)

// watermarkTable holds the furthest position that each peer has reported.
type watermarkTable struct {
	mutex     sync.Mutex
	positions map[wire.NodeID]membership.Watermark
}

func (t *watermarkTable) restore(saved map[wire.NodeID]membership.Watermark) {
	t.positions = map[wire.NodeID]membership.Watermark{}
	maps.Copy(t.positions, saved)
}

// recordPosition returns the position of peer after noting reported, if not nil.
func (t *watermarkTable) recordPosition(peer wire.NodeID, reported *membership.Watermark) membership.Watermark {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if reported != nil && !reported.IsBehind(t.positions[peer]) {
		t.positions[peer] = *reported
	}
	return t.positions[peer]
}

func (t *watermarkTable) clonePositions() map[wire.NodeID]membership.Watermark {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.positions)
}

func (n *node) saveWatermarks(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = waitForEvent(ctx, watermarkSaveInterval, nil)
		if positions := n.watermarks.clonePositions(); !maps.Equal(positions, n.record.Get().Watermarks) {
			err := n.record.Update(func(record *membership.NodeRecord) { record.Watermarks = positions })
			n.reportProblem(ctx, "save watermarks", err)
		}
	}
}

// answerProbe works whether or not the node has a replica.
func (o *storeOwner) answerProbe(_ context.Context, peer transport.Peer, reported *membership.Watermark) (membership.PeerStatus, error) {
	if peer.Role == wire.RoleCandidate {
		reported = nil // A token must not make the member of that name look rolled back.
	}
	var running *driver.Replica
	if r := o.current.Load(); r != nil {
		running = r.logic
	}
	status := o.logic.DescribeSelf(running)
	status.WallTimeMillis = o.scheduler.GetWallTime().UnixMilli()
	if status.Watermark = o.watermarks.recordPosition(peer.ID, reported); reported != nil {
		status.Bootstrap = nil // The peer runs a replica already.
	}
	return status, nil
}

// probePeers returns the answers of the reachable key nodes. It sends each the
// position that getWatermark returns for it.
func (n *node) probePeers(ctx context.Context, getWatermark func(wire.NodeID) *membership.Watermark) map[wire.NodeID]membership.PeerStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	statuses := map[wire.NodeID]membership.PeerStatus{}
	for _, peer := range n.Endpoint.ListPeers(wire.RoleKey) {
		if peer.ID == n.Endpoint.ID() {
			continue
		}
		watermark, sentAt := getWatermark(peer.ID), n.scheduler.GetMonotonicTime()
		calls.Go(func() {
			status, err := transport.CallJSON[membership.PeerStatus](ctx, n.Endpoint.To(peer.ID), transport.LaneControl, methodProbe, watermark)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				statuses[peer.ID] = status
				n.peerClocks.RecordTime(peer.ID, status.WallTimeMillis, sentAt)
			}
		})
	}
	calls.Wait()
	return statuses
}

// rollbackDetector compares the position at which a log was opened with the
// peers' records. A peer learns later positions only after that comparison.
type rollbackDetector struct {
	node     *node
	host     *multiraft.Host
	compared map[wire.NodeID]bool
	// hasSeenLeader means that a peer is part of a working group.
	hasSeenLeader bool
}

func (d *rollbackDetector) exchangePositions(ctx context.Context) error {
	generation := d.node.record.Get().Replica.Generation()
	opened := membership.Watermark{Generation: generation, Position: d.host.GetPositionAtOpen()}
	statuses := d.node.probePeers(ctx, func(peer wire.NodeID) *membership.Watermark {
		if !d.compared[peer] {
			return nil
		}
		return &membership.Watermark{Generation: generation, Position: d.host.GetPosition()}
	})
	for peer, status := range statuses {
		if !d.compared[peer] && opened.IsBehind(status.Watermark) {
			return fmt.Errorf("the data directory is an old copy at %+v, and node %s recorded %+v: %w",
				opened, peer, status.Watermark, multiraft.ErrRolledBack)
		}
		d.compared[peer] = true
		d.hasSeenLeader = d.hasSeenLeader || status.HasLeader
	}
	return nil
}

// waitForPeerAgreement returns nil once the peers that agree make a majority with this
// node. A leader also suffices, because the recorded peers may be outdated.
func (d *rollbackDetector) waitForPeerAgreement(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		expectedCount := (len(d.node.record.Get().Peers) - 1) / 2
		if err := d.exchangePositions(ctx); err != nil || d.hasSeenLeader || len(d.compared) >= expectedCount {
			return err
		}
		if time.Since(startedAt) > probeTimeout {
			d.node.reportProblem(ctx, "compare with watermarks",
				fmt.Errorf("%d other key nodes are reachable, expected %d", len(d.compared), expectedCount))
		}
		if !waitForEvent(ctx, retryDelay, nil) {
			return context.Cause(ctx)
		}
	}
}

func (d *rollbackDetector) reportPositions(ctx context.Context) error {
	for {
		if err := d.exchangePositions(ctx); err != nil || !waitForEvent(ctx, probeInterval, nil) {
			return err
		}
	}
}
