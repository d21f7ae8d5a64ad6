package peerhealth

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const testPeer = wire.NodeID(1)

// testDetector counts the callbacks of a detector.
type testDetector struct {
	Detector
	pingCount, changeCount, lateAnswerCount int
	isRefused                               bool
}

func newTestDetector() *testDetector {
	d := &testDetector{}
	d.GetPeer = new(Table).GetPeer
	d.SendPing = func(wire.NodeID) { d.pingCount++ }
	d.ObserveChange = func(wire.NodeID) { d.changeCount++ }
	d.ObserveLateAnswer = func(wire.NodeID) { d.lateAnswerCount++ }
	d.ObserveActivity = func() {}
	d.IsDisconnected = func(wire.NodeID) bool { return d.isRefused }
	return d
}

// measureDetection returns the time from an answer of testPeer until it is suspected.
func (d *testDetector) measureDetection(isUsed bool) (elapsed time.Duration) {
	if isUsed {
		d.MarkUsed(testPeer)
	}
	for d.MarkHeard(testPeer); d.IsReachable(testPeer); elapsed += TickInterval {
		d.Tick(TickInterval)
	}
	return elapsed
}

func TestBusyPeerGetsLongerTimeout(t *testing.T) {
	virtualtime.RunInProcess(t, testBusyPeerGetsLongerTimeout)
}

func testBusyPeerGetsLongerTimeout(t *testing.T) {
	detector := newTestDetector()
	normal := detector.measureDetection(true)
	if actual, expected := detector.measureDetection(true), normal+activePingTimeout; actual != expected {
		t.Errorf("a peer was suspected %s after a late answer, expected %s", actual, expected)
	}
	time.Sleep(slowPeerDuration)
	detector.Tick(slowPeerDuration)
	if actual := detector.measureDetection(true); actual != normal || detector.lateAnswerCount != 1 {
		t.Errorf("after an outage: timeout = %s and lateAnswerCount = %d, expected %s and 1", actual, detector.lateAnswerCount, normal)
	}
}

func TestRefusedPingNeedsNoTimeout(t *testing.T) {
	detector := newTestDetector()
	detector.isRefused = true
	if actual, expected := detector.measureDetection(true), activeSilence+2*TickInterval; actual != expected {
		t.Errorf("the peer was suspected after %s, expected %s", actual, expected)
	}
}

func TestAnsweredMessageCausesNoPing(t *testing.T) {
	detector := newTestDetector()
	detector.RecordInstance(testPeer, 5)
	detector.MarkAwaited(testPeer)
	wasActive := detector.Tick(TickInterval)
	detector.MarkHeard(testPeer)
	if isActive := detector.Tick(TickInterval); !wasActive || isActive || detector.pingCount > 0 {
		t.Errorf("wasActive = %t, isActive = %t and pingCount = %d, expected true, false and 0", wasActive, isActive, detector.pingCount)
	}
}

func TestOnlySeveralLatePeersSlowTicks(t *testing.T) {
	for peerCount, expected := range map[int]time.Duration{congestedPeerCount - 1: TickInterval, congestedPeerCount: TickInterval << maxSlowdownExponent} {
		var estimator CongestionEstimator
		for range 1000 {
			estimator.Tick(TickInterval)
			for peer := range peerCount {
				estimator.RecordLateAnswer(wire.NodeID(peer))
			}
		}
		if actual := estimator.ScaleInterval(TickInterval); actual != expected {
			t.Errorf("interval = %s with %d late peers, expected %s", actual, peerCount, expected)
		}
		for range maxSlowdownExponent {
			estimator.Tick(slowdownHalfLife)
		}
		if actual := estimator.ScaleInterval(TickInterval); actual != TickInterval {
			t.Errorf("interval = %s after the congestion, expected %s", actual, TickInterval)
		}
	}
}

func TestFailureDetector(t *testing.T) {
	detector := newTestDetector()
	detector.MarkHeard(testPeer)
	detector.Tick(TickInterval)
	detector.RecordInstance(testPeer, 5)
	for range 100 {
		detector.MarkUsed(testPeer)
		detector.MarkHeard(testPeer)
		detector.Tick(TickInterval)
	}
	if detector.pingCount != 1 || detector.changeCount != 0 {
		t.Errorf("pingCount = %d and changeCount = %d on a busy link, expected 1 and 0", detector.pingCount, detector.changeCount)
	}
	if actual, expected := detector.measureDetection(true), TickInterval+activeSilence+activePingTimeout; actual != expected {
		t.Errorf("an active peer was suspected after %s, expected %s", actual, expected)
	}
	detector.Tick(maxLateAnswerDelay)
	if actual, expected := detector.measureDetection(false), TickInterval+idleSilence+idlePingTimeout; actual != expected {
		t.Errorf("an idle peer was suspected after %s, expected %s", actual, expected)
	}

	detector.MarkHeard(testPeer)
	detector.MarkDisconnected(testPeer)
	for _, expected := range []bool{true, false} {
		detector.Tick(TickInterval)
		if detector.IsReachable(testPeer) != expected {
			t.Errorf("IsReachable = %t for a disconnected peer", !expected)
		}
	}

	detector.changeCount = 0
	for _, instanceID := range []uint64{5, 5, 6} {
		detector.RecordInstance(testPeer, instanceID)
	}
	if detector.changeCount != 1 {
		t.Errorf("changeCount = %d after one restart, expected 1", detector.changeCount)
	}
}
