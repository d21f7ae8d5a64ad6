package peerhealth

import (
	"slices"
	"time"
)

// opinion is what one prober thinks of one node, compared with the other nodes of that role.
type opinion uint8

const (
	opinionNormal opinion = iota
	// opinionDoubtful means that some recent probes were late.
	opinionDoubtful
	opinionSlow
	// opinionVerySlow means a delay that no supported distance between sites explains.
	opinionVerySlow
)

const (
	historyLength = 32
	// historyLifetime is the time without a sample after which a history starts again.
	historyLifetime = 6 * time.Second
	// A sample with an excess of lateExcess is late.
	lateExcess = 50 * time.Millisecond
	// verySlowExcess is the longest supported round trip between sites.
	verySlowExcess = 150 * time.Millisecond
	// A node is slow after minStallCount separate runs of late samples, as with lost packets or
	// frequent pauses, if that is more than stallRatio times the count of a typical node.
	// One fewer suffices if they reach verySlowExcess, as a retransmission does.
	minStallCount = 3
	stallRatio    = 4
	// unsettledLength is the number of samples for which probes stay frequent after a change.
	unsettledLength = 12
)

// opinionRule holds if minCount of the latest windowLength samples have an excess of at least minExcess.
type opinionRule struct {
	minExcess              time.Duration
	minCount, windowLength int
}

var (
	// verySlowRule outlasts two retransmissions, because few probers suffice for a verdict with it.
	verySlowRule = opinionRule{verySlowExcess, 9, 10}
	// The smaller the excess, the longer it must last.
	slowRules = []opinionRule{{lateExcess, 4, 6}, {10 * time.Millisecond, historyLength - 2, historyLength}}
	// saturatedRule replaces all others while the prober's jitterLog shows saturation. It outlasts a stall of 2 s.
	saturatedRule = opinionRule{lateExcess, 24, historyLength}
)

// computeExcess returns how much of latency is due to the probed node. baseline is the latency of a typical
// other node in the same round, which contains every delay that the prober or its own link has caused.
func computeExcess(latency, baseline time.Duration) time.Duration { return latency - 2*baseline }

// history holds the excess of the latest probes of one node, newest first.
type history struct {
	excesses  [historyLength]time.Duration
	sampledAt time.Time
}

func (h *history) addSample(excess time.Duration, now time.Time) {
	if now.Sub(h.sampledAt) > historyLifetime {
		clear(h.excesses[:])
	}
	copy(h.excesses[1:], h.excesses[:])
	h.excesses[0], h.sampledAt = excess, now
}

func (h *history) countSamples(minExcess time.Duration, windowLength int) (count int) {
	for _, excess := range h.excesses[:windowLength] {
		if excess >= minExcess {
			count++
		}
	}
	return count
}

func (h *history) matchesRule(rule opinionRule) bool {
	return h.countSamples(rule.minExcess, rule.windowLength) >= rule.minCount
}

// countRuns returns the number of separate runs of samples with an excess of at least minExcess.
func (h *history) countRuns(minExcess time.Duration) (count int) {
	for index, excess := range h.excesses {
		if excess >= minExcess && (index == 0 || h.excesses[index-1] < minExcess) {
			count++
		}
	}
	return count
}

func (h *history) countStalls() int { return h.countRuns(lateExcess) }

// isUnsettled reports whether only some of the recent samples are late.
func (h *history) isUnsettled() bool {
	lateCount := h.countSamples(lateExcess, unsettledLength)
	return lateCount > 0 && lateCount < unsettledLength
}

// formOpinion takes the result of countStalls for a typical other node.
func (h *history) formOpinion(typicalStallCount int, isSaturated bool) opinion {
	stallCount := h.countStalls()
	hasStalls := stallCount >= minStallCount || min(stallCount, h.countRuns(verySlowExcess)) >= minStallCount-1
	switch {
	case isSaturated && h.matchesRule(saturatedRule):
		return opinionSlow
	case isSaturated:
		return opinionNormal
	case h.matchesRule(verySlowRule) && typicalStallCount == 0:
		return opinionVerySlow
	case slices.ContainsFunc(slowRules, h.matchesRule), hasStalls && stallCount > stallRatio*typicalStallCount:
		return opinionSlow
	case h.isUnsettled():
		return opinionDoubtful
	}
	return opinionNormal
}

// findUpperMedian sorts values, and returns zero if there are none.
func findUpperMedian[Value int | time.Duration](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// findLowerMedian differs from findUpperMedian only for an even number of values.
func findLowerMedian[Value uint8 | time.Duration](values []Value) Value {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
