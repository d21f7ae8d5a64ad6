package peerhealth

import (
	"math/bits"
	"time"
)

const (
	// A round has jitter if the latency of a typical node changed by minJitter, or if the prober's timer fired that late.
	minJitter = 10 * time.Millisecond
	// A prober is saturated, or most of the nodes that it probes are, if minJitterRoundCount of its last 64 rounds had jitter.
	minJitterRoundCount = 8
)

// jitterLog has one bit for each of the latest rounds of a probeGroup. On saturated hosts every process
// stalls now and then, so a short series of late probes identifies no culprit.
type jitterLog uint64

func (l *jitterLog) recordRound(jitter time.Duration) {
	*l <<= 1
	if jitter >= minJitter {
		*l |= 1
	}
}

func (l *jitterLog) isSaturated() bool { return bits.OnesCount64(uint64(*l)) >= minJitterRoundCount }

// isRising reports jitter in two of the last eight rounds. When saturation begins, the normal rules would
// otherwise find a node slow before isSaturated is true.
func (l *jitterLog) isRising() bool { return bits.OnesCount8(uint8(*l)) >= 2 }
