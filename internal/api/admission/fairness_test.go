package admission

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestFloodOfOneBucketLeavesSlotsForOthers(t *testing.T) {
	const limit = 1024
	limiter, owners := NewLimiter(limit), new(OwnerTable)
	admitRequest := func(bucket string) bool {
		_, isAdmitted := limiter.TryAdmit(owners.GetCounter(bucket))
		return isAdmitted
	}
	for range 10 * limit {
		admitRequest("abusive")
	}
	if count := limiter.GetAdmittedCount(); count != limit/2 {
		t.Errorf("one bucket holds %d slots, expected %d", count, limit/2)
	}
	for index := range limit / 4 {
		bucket := fmt.Sprint("user-", index)
		if !admitRequest(bucket) && owners.GetCounter(bucket) != owners.GetCounter("abusive") {
			t.Fatalf("%s was refused with %d requests in flight", bucket, limiter.GetAdmittedCount())
		}
	}
}

// The flood starts before there is a window, and so holds far more than its share.
func TestFloodOfOneOwnerCausesNoRefusalOfOthers(t *testing.T) {
	const capacity, ordinaryRate = 10, 5
	for _, floodRate := range []int64{10, 100} {
		model := newLoadModel(1, 0)
		ordinary := model.clients[0]
		ordinary.weight = ordinaryRate
		model.runLoad(5*time.Second, ordinaryRate, capacity)
		flood := &modelClient{queue: ordinary.queue, weight: floodRate, ownerCost: new(atomic.Int32), connectionCount: 8192}
		model.clients = append(model.clients, flood)
		completed, _ := model.runLoad(time.Minute, ordinaryRate+floodRate, capacity)
		if ordinary.refusedCount > 0 || flood.refusedCount == 0 || completed < 59_000*capacity {
			t.Errorf("floodRate %d: refused %d of the flood and %d others, and completed %d; expected only the former, and the whole capacity",
				floodRate, flood.refusedCount, ordinary.refusedCount, completed)
		}
	}
}

// The queues share a disk, so the flood of the first raises the latency of the others, which have 42 requests a second.
func TestFloodCausesNoRefusalInOtherQueuesOfItsDisk(t *testing.T) {
	const capacity = 1
	for seed := range uint64(40) {
		model := newRandomLoadModel(3, seed)
		model.hasGroupCommit, model.minLatency = seed%2 == 0, 5*time.Millisecond
		ordinary := model.clients
		for _, client := range ordinary {
			client.weight = 100
		}
		model.clients = append(model.clients, &modelClient{queue: ordinary[0].queue, weight: 4500, ownerCost: new(atomic.Int32)})
		model.runLoad(5*time.Second, 2*capacity, capacity)
		for _, client := range ordinary {
			client.refusedCount = 0
		}
		model.runLoad(10*time.Second, 2*capacity, capacity)
		for index, client := range ordinary {
			if client.refusedCount > 0 {
				t.Fatalf("seed %d: queue %d refused %d requests of other owners, expected none", seed, index, client.refusedCount)
			}
		}
	}
}

// The others wait only for the next completion, so refusing them in a pause would shed none of the excess.
func TestPauseDuringAFloodCausesNoRefusalOfOthers(t *testing.T) {
	const capacity = 1
	model := newLoadModel(1, 0)
	ordinary := model.clients[0]
	model.clients = append(model.clients, &modelClient{queue: ordinary.queue, weight: 49, ownerCost: new(atomic.Int32)})
	if model.runLoad(6*time.Second, 2*capacity, capacity); !model.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	if model.runCycles(10*time.Second, 2*capacity, pauseCycle{150 * time.Millisecond, 980 * time.Millisecond, capacity}); ordinary.refusedCount > 0 {
		t.Errorf("refused %d requests of other owners, expected none", ordinary.refusedCount)
	}
}

// In a pause, the owner with most requests reaches its share before the queue is full.
func TestOverloadEndsForAPopularOwnerDespitePauses(t *testing.T) {
	const offeredRate = 50
	cycle := pauseCycle{50 * time.Millisecond, 160 * time.Millisecond, 75}
	model := newLoadModel(1, 0)
	model.clients[0].ownerCost = new(atomic.Int32)
	if model.runLoad(5*time.Second, offeredRate, offeredRate/2); !model.isOverloaded() {
		t.Fatal("isOverloaded = false at twice the capacity")
	}
	model.runCycles(15*time.Second, offeredRate, cycle)
	if _, refused := model.runCycles(time.Minute, offeredRate, cycle); refused > 0 {
		t.Errorf("refused %d requests after the capacity had returned, expected none", refused)
	}
}

func TestWaiterThatLeavesHoldsNothing(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		queue, ownerCost := NewQueue(Config{}), new(atomic.Int32)
		queue.window.limit, queue.window.trial = 1, new(trial)
		queue.isOpen.Store(false)
		first, _ := queue.Admit(t.Context(), ownerCost, 1)
		for timeout, expected := range map[time.Duration]error{time.Second: wire.ErrUnavailable, time.Minute: ErrRefused} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			start := time.Now()
			_, err := queue.Admit(ctx, ownerCost, 1)
			if cancel(); !errors.Is(err, expected) || time.Since(start) > min(timeout, maxWait+sampleInterval) {
				t.Errorf("timeout %s: error = %v after %s, expected %v", timeout, err, time.Since(start), expected)
			}
		}
		time.AfterFunc(time.Millisecond, func() { first.Release(nil) })
		last, err := queue.Admit(t.Context(), ownerCost, 1)
		if last.Release(nil); err != nil || ownerCost.Load() != 0 || queue.activeCost.Load() != 0 {
			t.Errorf("error = %v, ownerCost = %d and activeCost = %d, expected none", err, ownerCost.Load(), queue.activeCost.Load())
		}
		time.Sleep(time.Second)
	})
}

// A trial shrinks the window far below the active cost. That must not make each of many equal owners dominant.
func TestEqualOwnersAreNotDominantInATrial(t *testing.T) {
	const ownerCount, costPerOwner = 32, 10
	queue, ownerCosts := NewQueue(Config{}), make([]atomic.Int32, ownerCount)
	for index := range ownerCosts {
		_, _, _ = queue.enterAt(0, &ownerCosts[index], costPerOwner)
	}
	queue.window.limit, queue.window.trial = 7, new(trial)
	queue.isOpen.Store(false)
	for index := range ownerCosts {
		_, _, _ = queue.enterAt(0, &ownerCosts[index], 1)
	}
	if queue.dominant.cost != 0 || queue.ordinary.cost != ownerCount {
		t.Errorf("dominant cost = %d and ordinary cost = %d, expected 0 and %d", queue.dominant.cost, queue.ordinary.cost, ownerCount)
	}
}
