package admission

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueRisingDemandIsAnOverloadLate(t *testing.T) {
	const capacity, expectedDelay = 50, 8 * time.Second
	model := newLoadModel(1, 8192)
	for offeredRate := range capacity + int64(expectedDelay/sampleInterval) {
		model.runLoad(sampleInterval, offeredRate, capacity)
	}
	testutil.ExpectKnownIssue(t, "K62", !model.isOverloaded(), "expected an overload %s after the demand reached the capacity", expectedDelay)
}

func TestKnownIssueResourceWithPausesStaysOverloaded(t *testing.T) {
	const offeredRate, burstCapacity = 30, 100
	model, cycle := newLoadModel(1, 0), pauseCycle{100 * time.Millisecond, 100 * time.Millisecond, burstCapacity}
	model.minLatency = 40 * time.Millisecond
	model.runLoad(5*time.Second, burstCapacity/10, burstCapacity)
	model.runLoad(10*time.Second, 2*burstCapacity, burstCapacity)
	model.runCycles(10*time.Second, offeredRate, cycle)
	completed, refused := model.runCycles(20*time.Second, offeredRate, cycle)
	testutil.ExpectKnownIssue(t, "K56", refused > completed/100, "at 60%% of the mean capacity, %d requests completed and %d were refused", completed, refused)
}

func TestKnownIssueModerateFloodOfOneOwnerDelaysTheOthers(t *testing.T) {
	measureP99Steps := func(floodConnectionCount int) int {
		others := &clientGroup{rate: modelCapacity / 10, idleCount: 8192}
		gateway := newModelGateway(others, &clientGroup{rate: 1000, idleCount: floodConnectionCount, ownerCount: new(atomic.Int32)})
		gateway.runSteps(5_000)
		gateway.runSteps(10_000)
		return others.getP99Steps()
	}
	moderate, large := measureP99Steps(2048), measureP99Steps(8192)
	testutil.ExpectKnownIssue(t, "K64", moderate > 3*large, "the others' p99 is %d ms beside 2,048 connections, and %d ms beside 8,192", moderate, large)
}
