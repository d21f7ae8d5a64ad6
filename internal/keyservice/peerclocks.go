package keyservice

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// peerClockTable holds each peer's wall time as of its last answer to a probe, so a peer that is down still counts.
// Each time is recorded at the start of its probe, so that no estimate is too early.
type peerClockTable struct {
	clustertime.Table
	scheduler systemScheduler
}

// limitTime returns own, unless that exceeds the upper bound of the cluster time by over clustertime.Tolerance.
// It then returns that bound.
func (t *peerClockTable) limitTime(view *state.View, own time.Time) time.Time {
	var times []time.Time
	for _, member := range view.Members {
		if wallTime, isKnown := t.GetTime(member.Node, t.scheduler.GetMonotonicTime()); isKnown {
			times = append(times, wallTime)
		}
	}
	if interval := clustertime.Agree(times, view.Majority()); !interval.IsZero() && own.Sub(interval.Latest) > clustertime.Tolerance {
		return interval.Latest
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
