package keyservice

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// maxSigningSkew is how far a clock may be ahead of a majority's and still date cosignatures.
const maxSigningSkew = time.Second

// peerClockTable holds each peer's wall time as of its last answer to a probe, so a peer that
// is down still counts. The zero value is empty, and it is safe for concurrent use.
type peerClockTable struct {
	// origins maps a wire.NodeID to that peer's wall time at this process's monotonic time zero.
	origins   sync.Map
	scheduler systemScheduler
}

// recordTime takes the monotonic time sentAt of the probe, so that no estimate is too early.
func (t *peerClockTable) recordTime(peer wire.NodeID, wallTimeMillis int64, sentAt time.Duration) {
	if wallTimeMillis != 0 {
		t.origins.Store(peer, time.UnixMilli(wallTimeMillis).Add(-sentAt))
	}
}

// limitTime returns own, unless that exceeds the clocks of a majority of view's members by
// over maxSigningSkew. It then returns the earliest time that no clock of a majority has passed.
func (t *peerClockTable) limitTime(view *state.View, own time.Time) time.Time {
	var times []time.Time
	for _, member := range view.Members {
		if origin, isKnown := t.origins.Load(member.Node); isKnown {
			times = append(times, origin.(time.Time).Add(t.scheduler.GetMonotonicTime()))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if majority := view.Majority(); len(times) >= majority && own.Sub(times[majority-1]) > maxSigningSkew {
		return times[majority-1]
	}
	return own
}

// getSigningTime implements erasure.Member.GetSigningTime. A receipt with a bare majority of
// cosignatures gets the latest of their times, so only a clock that is ahead needs a correction.
func (n *node) getSigningTime(view *state.View) (time.Time, error) {
	if now := n.scheduler.GetWallTime(); n.peerClocks.limitTime(view, now).Equal(now) {
		return now, nil
	}
	// Every clock may have stepped since the last probe.
	if count := len(network{n}.ProbePeers(context.Background())); count < view.Majority()-1 {
		return time.Time{}, fmt.Errorf("this node's clock seems to be ahead, and %d other key nodes told their time, expected %d", count, view.Majority()-1)
	}
	return n.peerClocks.limitTime(view, n.scheduler.GetWallTime()), nil
}
