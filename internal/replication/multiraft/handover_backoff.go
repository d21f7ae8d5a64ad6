package multiraft

import (
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

const (
	// A slow leader that recovers within recoveryWindow after it has lost a group was probably slow because of that group's load.
	recoveryWindow = 10 * time.Second
	// The other voters then postpone their handovers by minHandoverBackoff. Each further leader that recovers
	// multiplies that by handoverBackoffFactor, unless backoffResetDuration has passed since the backoff ended.
	minHandoverBackoff    = 30 * time.Second
	maxHandoverBackoff    = 10 * time.Minute
	handoverBackoffFactor = 4
	backoffResetDuration  = 5 * time.Minute
	// That load does not explain a round trip to the peers of over faultyRoundTripRatio times the longest one to
	// such a leader, plus faultyRoundTripMargin.
	faultyRoundTripRatio  = 3
	faultyRoundTripMargin = 250 * time.Millisecond
)

// departure is the end of one node's leadership.
type departure struct {
	node wire.NodeID
	at   time.Time
	// roundTripTime is the longest of this voter's latest round trips to the node at that time.
	roundTripTime time.Duration
	// isSlow is from the node's latest report.
	isSlow bool
}

// handoverBackoff keeps a group whose load makes any leader slow from moving constantly. Every
// voter sees the same departures and reports, so a new leader already has the group's backoff.
type handoverBackoff struct {
	// departures holds those of the last recoveryWindow whose nodes have not recovered.
	departures []departure
	// recoveredNode is the latest leader that recovered. It is zero if there is no backoff.
	recoveredNode wire.NodeID
	duration      time.Duration
	endsAt        time.Time
	// loadedRoundTripTime is the longest departure.roundTripTime of the leaders that have recovered.
	loadedRoundTripTime time.Duration
}

// recordRecovery does not lengthen the backoff if the same node recovers again, because that node is then the likely cause.
func (b *handoverBackoff) recordRecovery(recovered departure) {
	duration := minHandoverBackoff
	b.loadedRoundTripTime = max(b.loadedRoundTripTime, recovered.roundTripTime)
	if recovered.node != b.recoveredNode {
		duration = min(max(handoverBackoffFactor*b.duration, minHandoverBackoff), maxHandoverBackoff)
		b.recoveredNode, b.duration = recovered.node, duration
	}
	if endsAt := recovered.at.Add(duration); endsAt.After(b.endsAt) {
		b.endsAt = endsAt
	}
}

// handoverBackoffs holds the handoverBackoff of each group. The zero value is empty, and it is safe for concurrent use.
type handoverBackoffs struct {
	mutex  sync.Mutex
	groups map[wire.GroupID]*handoverBackoff
}

// recordDeparture notes that another node has replaced node as the leader of group.
func (t *handoverBackoffs) recordDeparture(group wire.GroupID, node wire.NodeID, roundTripTime time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.groups == nil {
		t.groups = map[wire.GroupID]*handoverBackoff{}
	}
	if t.groups[group] == nil {
		t.groups[group] = new(handoverBackoff)
	}
	t.groups[group].departures = append(t.groups[group].departures, departure{node: node, at: now, roundTripTime: roundTripTime})
}

// updateBackoffs starts the backoff of each group whose former leader has recovered, and deletes expired state.
func (t *handoverBackoffs) updateBackoffs(getReport func(wire.NodeID) peerhealth.Report, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for group, backoff := range t.groups {
		if now.Sub(backoff.endsAt) > backoffResetDuration {
			*backoff = handoverBackoff{departures: backoff.departures}
		}
		pending := backoff.departures[:0]
		for _, departed := range backoff.departures {
			switch report := getReport(departed.node); {
			case now.Sub(departed.at) > recoveryWindow:
			case report.HasRecovered():
				backoff.recordRecovery(departed)
			default:
				departed.isSlow = report.Slowness != peerhealth.NotSlow
				pending = append(pending, departed)
			}
		}
		if backoff.departures = pending; len(pending) == 0 && backoff.recoveredNode == 0 {
			delete(t.groups, group)
		}
	}
}

// isPostponed reports whether leader must keep group although its load may have made leader slow.
// roundTripTime is that from leader to a typical peer.
func (t *handoverBackoffs) isPostponed(group wire.GroupID, leader wire.NodeID, roundTripTime time.Duration, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	backoff := t.groups[group]
	if backoff == nil || backoff.recoveredNode == 0 || roundTripTime > faultyRoundTripRatio*backoff.loadedRoundTripTime+faultyRoundTripMargin {
		return false
	}
	// A successor may become slow before its predecessor has recovered.
	awaitsRecovery := slices.ContainsFunc(backoff.departures, func(d departure) bool { return d.isSlow && d.node != leader })
	return awaitsRecovery || backoff.recoveredNode != leader && now.Before(backoff.endsAt)
}
