package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/faults/history"
)

const (
	burstNoteBytes = 2 << 10
	// maxBurstRequestCount bounds a burst's requests in flight, and so the cost of checking an outage.
	maxBurstRequestCount = 96
)

// StartBurst adds recorded PUTs and GETs of the permanent users' notes until stop is called. They go to a random one of
// clients at requestsPerSecond, independently of the responses. A request beyond maxBurstRequestCount is omitted.
func (w *Workload) StartBurst(clients []*Client, requestsPerSecond, writePercent int) (stop func()) {
	ctx, stop := context.WithCancel(w.loadContext)
	random, users := rand.New(rand.NewPCG(w.seed, w.probeCount.Add(1))), w.users.listElements()[:permanentUserCount]
	semaphore := make(chan struct{}, maxBurstRequestCount)
	w.goroutines.Go(func() {
		for wait.Sleep(ctx, time.Second/time.Duration(requestsPerSecond)) == nil {
			client, owner, index := drawElement(random, clients), drawElement(random, users), random.IntN(objectsPerPrefix)
			isWrite := random.IntN(100) < writePercent
			select {
			case semaphore <- struct{}{}:
				w.goroutines.Go(func() {
					w.sendBurstRequest(client, owner, index, isWrite)
					<-semaphore
				})
			default:
			}
		}
	})
	return stop
}

func (w *Workload) sendBurstRequest(client *Client, owner *user, index int, isWrite bool) {
	if !isWrite {
		prefixes := owner.listPrefixes()
		client.Get(object{owner, prefixes[len(prefixes)-1], index}.newRequest())
		return
	}
	owner.writeObject(index, func(target object) history.Reply {
		return client.Put(target.newRequest(), Content{Seed: w.probeCount.Add(1), Size: burstNoteBytes})
	})
}
