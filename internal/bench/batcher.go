package bench

import (
	"context"
	"sync"
	"time"
)

// batcher passes items to a bounded number of concurrent calls, in their order of arrival.
// A backlog makes the batches larger, and adds no calls.
type batcher[Item any] struct {
	// The end of ctx only ends the wait for minInterval: every item still reaches call.
	ctx        context.Context
	goroutines *sync.WaitGroup
	// slots holds one element for each call in progress.
	slots        chan struct{}
	maxItemCount int
	// minInterval follows each batch that has fewer than maxItemCount items.
	minInterval time.Duration
	call        func([]Item)

	mutex         sync.Mutex
	queue         []Item
	isDispatching bool
}

func (b *batcher[Item]) addItems(items []Item) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue = append(b.queue, items...); len(b.queue) > 0 && !b.isDispatching {
		b.isDispatching = true
		b.goroutines.Go(b.dispatchBatches)
	}
}

func (b *batcher[Item]) dispatchBatches() {
	for {
		b.slots <- struct{}{}
		batch := b.takeBatch()
		if len(batch) == 0 {
			<-b.slots
			return
		}
		b.goroutines.Go(func() {
			defer func() { <-b.slots }()
			b.call(batch)
		})
		if len(batch) < b.maxItemCount {
			sleepUntil(b.ctx, time.Now().Add(b.minInterval))
		}
	}
}

func (b *batcher[Item]) takeBatch() (batch []Item) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := min(len(b.queue), b.maxItemCount)
	batch, b.queue, b.isDispatching = b.queue[:count:count], b.queue[count:], count > 0
	return batch
}
