package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	contendedPairCount = 6
	updatesPerPair     = 50
	// probeTimeout bounds the reads that accumulate at a gateway that does not answer.
	probeTimeout = 3 * time.Second
)

// contendedPair is a prefix with two objects, which all gateways update and read.
type contendedPair struct {
	userID, prefix string
	updateCount    atomic.Int64
}

// updateContendedPair overwrites the first object of a pair, or replaces the second with a
// conditional put. After each acknowledgement every gateway is asked for the object, without
// waiting for its earlier replies, so a deposed leader gets reads for as long as it lasts.
func (w *workload) updateContendedPair(ctx context.Context, c *client, probes *sync.WaitGroup) {
	pair := w.contendedPairs.chooseItem(contendedPairCount)
	if len(w.contendedPairs.getItems()) < contendedPairCount || pair.updateCount.Add(1)%updatesPerPair == 0 {
		if u := w.permanentUsers.chooseItem(permanentUserCount); u != nil {
			w.contendedPairs.addItem(&contendedPair{userID: u.id, prefix: fmt.Sprintf("%s/pair-%d/", w.history.Marker, rand.Uint64())})
		}
		return
	}
	put := &exchange{Operation: operationPut, User: pair.userID, Object: pair.prefix + "plain"}
	if rand.N(2) == 0 {
		put.Object = pair.prefix + "conditional"
		put.IfMatch = c.sendRequest(ctx, operationGet, put.User, put.Object, nil).Digest
	}
	if !c.sendExchange(ctx, put, generateText(w.history.Marker, 1)).isSuccess() {
		return
	}
	for _, reader := range w.clients {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if rand.N(3) == 0 {
				reader.sendRequest(ctx, operationList, put.User, pair.prefix, nil)
			} else {
				reader.sendRequest(ctx, operationGet, put.User, put.Object, nil)
			}
		})
	}
}
