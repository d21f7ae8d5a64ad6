package keyservice

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// startClusterWithReceipt returns a cluster of one key node, in which the user "erased" has a receipt.
func startClusterWithReceipt(t *testing.T) (*testCluster, *node) {
	started := make(chan *node, 1)
	c := startCluster(t, 1, func(c *testCluster) { c.instrumentNode = func(n *node) { started <- n } })
	c.createUser("erased")
	c.eraseUser("erased")
	return c, <-started
}

func TestReceiptOverloadIsRefusedAndEndsWithItsCause(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader := startClusterWithReceipt(t)
		queue := getLeaderTerm(c, leader).receiptQueue
		for range cap(queue.slots) {
			queue.slots <- struct{}{}
		}
		requireRefusal := func(maxDelay time.Duration, userIDs ...string) {
			// A gateway allows a poll about this long.
			ctx, cancel := context.WithTimeout(c.ctx, 25*time.Second)
			defer cancel()
			startedAt := time.Now()
			if _, err := c.client.GetErasures(ctx, userIDs, 0); !errors.Is(err, wire.ErrOverloaded) || time.Since(startedAt) > maxDelay {
				t.Errorf("error = %v after %v, expected %v within %v", err, time.Since(startedAt), wire.ErrOverloaded, maxDelay)
			}
		}
		const margin = 500 * time.Millisecond
		var callers sync.WaitGroup
		for range cap(queue.slots) * maxQueuedReceiptsPerSlot / keyapi.MaxReceiptBatchCount {
			callers.Go(func() {
				requireRefusal(receiptQueueTimeout+margin, slices.Repeat([]string{"erased"}, keyapi.MaxReceiptBatchCount)...)
			})
		}
		waitForEvent(c.ctx, margin, nil)
		requireRefusal(margin, "erased")
		c.requestErasures("later")
		callers.Wait()
		if state := c.getErasure("live", 0).State; state != keyapi.ErasureNotRequested {
			t.Errorf("a read that needs no slot has state %v, expected %v", state, keyapi.ErasureNotRequested)
		}
		queue.releaseSlot()
		c.waitForReceipt("later")
	})
}

func TestEarlierReceiptDoesNotWaitForTheArchiveOfALaterRound(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader := startClusterWithReceipt(t)
		archivedLogSize := &getLeaderTerm(c, leader).archiver.archivedLogSize
		expected := archivedLogSize.Load()
		c.requestErasures("later")
		testutil.RequireValue(c.client.GetErasureStates(c.ctx, []string{"later"}, testTimeout))
		if c.waitForReceipt("erased"); archivedLogSize.Load() != expected {
			t.Errorf("the earlier receipt waited for log size %d, expected %d", archivedLogSize.Load(), expected)
		}
		if c.waitForReceipt("later"); archivedLogSize.Load() == expected {
			t.Errorf("the later receipt waited for no log size beyond %d", expected)
		}
	})
}

func TestLongPollFetchesEachReceiptOnce(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, leader := startClusterWithReceipt(t)
		c.createUser("pending")
		var partitions []wire.PartitionID
		for partition := range wire.PartitionID(testPartitionCount) {
			partitions = append(partitions, partition)
		}
		c.storage.setUnavailable(partitions...)
		c.requestErasures("pending")
		var callCount, receiptCount atomic.Int64
		handle := onLeader(leader, withRootUnderLease, leaderCall.getCompressedErasures)
		leader.Endpoint.Handle(keyapi.MethodGetCompressedErasures, wire.RoleGateway, func(ctx context.Context, peer transport.Peer, payload []byte) ([]byte, error) {
			if callCount.Add(1)%2 == 0 {
				return nil, wire.ErrOverloaded
			}
			decoder := wire.NewDecoder(payload)
			decoder.Uvarint()
			userIDs, err := keyapi.DecodeUserIDs(decoder)
			if err != nil {
				return nil, err
			}
			receiptCount.Add(int64(len(slices.DeleteFunc(userIDs, func(userID string) bool { return userID != "erased" }))))
			return handle(ctx, peer, payload)
		})
		userIDs := slices.Repeat([]string{"erased"}, keyapi.MaxReceiptBatchCount+1)
		userIDs[1] = "pending"
		erasures, err := c.client.GetErasures(c.ctx, userIDs, 3*keyapi.MaxReceiptWait)
		testutil.RequireNoError(t, err)
		for index, erasure := range erasures {
			if hasReceipt := len(erasure.Receipt) > 0; hasReceipt != (userIDs[index] == "erased") {
				t.Errorf("result %d of user %q has state %v and %d receipt bytes", index, userIDs[index], erasure.State, len(erasure.Receipt))
			}
		}
		if expected := int64(len(userIDs) - 1); receiptCount.Load() != expected {
			t.Errorf("%d receipts were built, expected %d", receiptCount.Load(), expected)
		}
	})
}
