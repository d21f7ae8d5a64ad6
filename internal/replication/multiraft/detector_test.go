package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const testPeer = wire.NodeID(1)

// testDetector counts the callbacks of a detector.
type testDetector struct {
	failureDetector
	pingCount, changeCount, lateAnswerCount int
	isRefused                               bool
}

func newTestDetector() *testDetector {
	d := &testDetector{}
	d.sendPing = func(wire.NodeID) { d.pingCount++ }
	d.observeChange = func(wire.NodeID) { d.changeCount++ }
	d.observeLateAnswer = func(wire.NodeID) { d.lateAnswerCount++ }
	d.observeActivity = func() {}
	d.isDisconnected = func(wire.NodeID) bool { return d.isRefused }
	return d
}

// measureDetection returns the time from an answer of testPeer until it is suspected.
func (d *testDetector) measureDetection(isUsed bool) (elapsed time.Duration) {
	if isUsed {
		d.markUsed(testPeer)
	}
	for d.markHeard(testPeer); d.isReachable(testPeer); elapsed += tickInterval {
		d.tick(tickInterval)
	}
	return elapsed
}

func TestBusyPeerGetsLongerTimeout(t *testing.T) {
	detector := newTestDetector()
	normal := detector.measureDetection(true)
	if actual, expected := detector.measureDetection(true), normal+activePingTimeout; actual != expected {
		t.Errorf("a peer was suspected %s after a late answer, expected %s", actual, expected)
	}
	detector.tick(slowPeerDuration)
	if actual := detector.measureDetection(true); actual != normal || detector.lateAnswerCount != 1 {
		t.Errorf("after an outage: timeout = %s and lateAnswerCount = %d, expected %s and 1", actual, detector.lateAnswerCount, normal)
	}
}

func TestRefusedPingNeedsNoTimeout(t *testing.T) {
	detector := newTestDetector()
	detector.isRefused = true
	if actual, expected := detector.measureDetection(true), activeSilence+2*tickInterval; actual != expected {
		t.Errorf("the peer was suspected after %s, expected %s", actual, expected)
	}
}

func TestAnsweredMessageCausesNoPing(t *testing.T) {
	detector := newTestDetector()
	detector.recordInstance(testPeer, 5)
	detector.markAwaited(testPeer)
	wasActive := detector.tick(tickInterval)
	detector.markHeard(testPeer)
	if isActive := detector.tick(tickInterval); !wasActive || isActive || detector.pingCount > 0 {
		t.Errorf("wasActive = %t, isActive = %t and pingCount = %d, expected true, false and 0", wasActive, isActive, detector.pingCount)
	}
}

func TestOnlySeveralLatePeersSlowTicks(t *testing.T) {
	for peerCount, expected := range map[int]time.Duration{congestedPeerCount - 1: tickInterval, congestedPeerCount: tickInterval << maxSlowdownExponent} {
		var estimator congestionEstimator
		for range 1000 {
			estimator.tick(tickInterval)
			for peer := range peerCount {
				estimator.recordLateAnswer(wire.NodeID(peer))
			}
		}
		if actual := estimator.scaleInterval(tickInterval); actual != expected {
			t.Errorf("interval = %s with %d late peers, expected %s", actual, peerCount, expected)
		}
		for range maxSlowdownExponent {
			estimator.tick(slowdownHalfLife)
		}
		if actual := estimator.scaleInterval(tickInterval); actual != tickInterval {
			t.Errorf("interval = %s after the congestion, expected %s", actual, tickInterval)
		}
	}
}

func TestFailureDetector(t *testing.T) {
	detector := newTestDetector()
	detector.markHeard(testPeer)
	detector.tick(tickInterval)
	detector.recordInstance(testPeer, 5)
	for range 100 {
		detector.markUsed(testPeer)
		detector.markHeard(testPeer)
		detector.tick(tickInterval)
	}
	if detector.pingCount != 1 || detector.changeCount != 0 {
		t.Errorf("pingCount = %d and changeCount = %d on a busy link, expected 1 and 0", detector.pingCount, detector.changeCount)
	}
	if actual, expected := detector.measureDetection(true), tickInterval+activeSilence+activePingTimeout; actual != expected {
		t.Errorf("an active peer was suspected after %s, expected %s", actual, expected)
	}
	detector.tick(maxLateAnswerDelay)
	if actual, expected := detector.measureDetection(false), tickInterval+idleSilence+idlePingTimeout; actual != expected {
		t.Errorf("an idle peer was suspected after %s, expected %s", actual, expected)
	}

	detector.markHeard(testPeer)
	detector.markDisconnected(testPeer)
	for _, expected := range []bool{true, false} {
		if detector.tick(tickInterval); detector.isReachable(testPeer) != expected {
			t.Errorf("isReachable = %t for a disconnected peer", !expected)
		}
	}

	detector.changeCount = 0
	for _, instanceID := range []uint64{5, 5, 6} {
		detector.recordInstance(testPeer, instanceID)
	}
	if detector.changeCount != 1 {
		t.Errorf("changeCount = %d after one restart, expected 1", detector.changeCount)
	}
}
