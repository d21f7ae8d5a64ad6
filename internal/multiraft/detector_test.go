package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/wire"
)

func TestFailureDetector(t *testing.T) {
	const peer = wire.NodeID(1)
	var pingCount, changeCount int
	detector := &failureDetector{
		sendPing:          func(wire.NodeID) { pingCount++ },
		observeChange:     func(wire.NodeID) { changeCount++ },
		observeActivity:   func() {},
		observeLateAnswer: func(wire.NodeID) {},
		isDisconnected:    func(wire.NodeID) bool { return false },
	}
	measureDetection := func(isUsed bool) (elapsed time.Duration) {
		for detector.markHeard(peer); detector.isReachable(peer); elapsed += tickInterval {
			if isUsed {
				detector.markUsed(peer)
			}
			detector.tick(tickInterval)
		}
		return elapsed
	}

	detector.markHeard(peer)
	detector.tick(tickInterval)
	detector.recordInstance(peer, 5)
	for range 100 {
		detector.markUsed(peer)
		detector.markHeard(peer)
		detector.tick(tickInterval)
	}
	if pingCount != 1 || changeCount != 0 {
		t.Errorf("pingCount = %d and changeCount = %d on a busy link, expected 1 and 0", pingCount, changeCount)
	}
	if actual, expected := measureDetection(true), tickInterval+activeSilence+activePingTimeout; actual != expected {
		t.Errorf("an active peer was suspected after %s, expected %s", actual, expected)
	}
	detector.tick(activeDuration)
	if actual, expected := measureDetection(false), tickInterval+idleSilence+idlePingTimeout; actual != expected {
		t.Errorf("an idle peer was suspected after %s, expected %s", actual, expected)
	}

	detector.markHeard(peer)
	detector.markDisconnected(peer)
	for _, expected := range []bool{true, false} {
		if detector.tick(tickInterval); detector.isReachable(peer) != expected {
			t.Errorf("isReachable = %t for a disconnected peer", !expected)
		}
	}

	changeCount = 0
	for _, instanceID := range []uint64{5, 5, 6} {
		detector.recordInstance(peer, instanceID)
	}
	if changeCount != 1 {
		t.Errorf("changeCount = %d after one restart, expected 1", changeCount)
	}
}
