package peerhealth

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A burst follows the probe of a round with burstProbeCount copies, evenly spaced. A lost packet delays all later ones
	// on its connection, so the next probes are then late as often as the requests on a busy link. Without bursts, 5% of
	// packet loss takes seconds to show on a link with little traffic (journal/peer-health.md).
	burstProbeCount = 9
	burstSpacing    = roundDuration / (burstProbeCount + 1)
	// maxBurstPendingCount unanswered probes of a node end its bursts, because its connection has stalled anyway.
	maxBurstPendingCount = 3
)

// needsBurstLocked reports whether t is in doubt, and has too few probers for their probes alone to show packet loss.
func (g *probeGroup) needsBurstLocked(t *target, now time.Time) bool {
	report, m := t.peer.GetReport(now), g.monitor
	isDecided := report.Slowness != NotSlow && !report.IsRecovering || t.peer.isSilent() || m.readiness.getState(now) == gatewayUnready
	isCostly := g.jitter.isSaturated() || report.proberCount >= sufficientProberCount || len(t.pendingSince) > maxBurstPendingCount
	return !isDecided && !isCostly && (t.isUnsettled(now) || g.suspectsOwnLinkLocked(now))
}

// suspectsOwnLinkLocked reports whether a gateway has seen stalls that no slow node explains, but too few to be impaired.
func (g *probeGroup) suspectsOwnLinkLocked(now time.Time) bool {
	m := g.monitor
	if m.config.Role != wire.RoleGateway || g.quality.stallCount >= minGatewayStallCount {
		return false
	}
	for _, group := range m.groups {
		if group.stalls.hasUnexplainedStall(&m.Table, now) {
			return true
		}
	}
	return false
}

// sendBurst ignores the answers, so that each round still yields one sample.
func (g *probeGroup) sendBurst(ctx context.Context, node wire.NodeID, payload []byte) {
	config := g.monitor.config
	for range burstProbeCount {
		if wait.Sleep(ctx, burstSpacing) != nil {
			return
		}
		config.StartGoroutine(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			_, _ = config.SendProbe(ctx, node, payload)
		})
	}
}
