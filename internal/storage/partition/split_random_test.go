package partition

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// counter is a record that one writer increments conditionally. A lost or repeated
// commit fails its condition, or leaves another value than the writer expects.
type counter struct {
	user     wire.StorageID
	revision storageapi.Revision
	value    int
	// isUncertain means that the increment to value+1 has an unknown outcome.
	isUncertain bool
}

func (c *testCluster) incrementCounter(count *counter) {
	if count.isUncertain {
		return
	}
	commit := newPut(count.user, newKey(0), newValue(count.value+1, 2000))
	commit.Conditions = []storageapi.Condition{{Key: newKey(0), Revision: count.revision}}
	revision, err := c.client.Commit(context.Background(), &commit)
	switch {
	case err == nil:
		count.revision, count.value = revision, count.value+1
	case errors.Is(err, wire.ErrUnavailable):
		count.isUncertain = true
	default:
		c.t.Errorf("increment of user %x from %d: %v", count.user, count.value, err)
	}
}

func (c *testCluster) checkCounter(count *counter) {
	result, err := c.client.Get(context.Background(), count.user, newKey(0))
	if errors.Is(err, wire.ErrUnavailable) || (err == nil && result.Record.Revision == count.revision && count.value == 0) {
		return
	}
	isNext := count.isUncertain && bytes.Equal(result.Record.Value, newValue(count.value+1, 2000))
	if !isNext && (result.Record.Revision != count.revision || !bytes.Equal(result.Record.Value, newValue(count.value, 2000))) {
		c.t.Errorf("user %x has revision %d (error %v), expected revision %d with value %d", count.user, result.Record.Revision, err, count.revision, count.value)
	}
}

// cutPower drops the unsynced writes of one node.
func (c *testCluster) cutPower(node *testNode) {
	node.config.Endpoint.Close()
	node.config.FS = node.config.FS.(*testutil.CrashableFS).CrashClone(vfs.CrashCloneCfg{})
	c.stopNode(node)
}

// truncateLogs writes until no running node replays any present segment. Unlike retireLog,
// it does not wait for the live values in them to be copied.
func (c *testCluster) truncateLogs() {
	for _, node := range c.nodes {
		if node.server != nil {
			_, active := node.server.Host().Log().GetReplayRange()
			c.writeUntil("the log is truncated", func() bool {
				first, _ := node.server.Host().Log().GetReplayRange()
				return first > active
			})
		}
	}
}

// splitDuringFault splits a random partition, and injects one fault at a random moment of that.
func (c *testCluster) splitDuringFault(random *rand.Rand, child wire.PartitionID) {
	partitions := c.watcher.GetMap().ListPartitions()
	parent, victim := partitions[random.IntN(len(partitions))], c.nodes[random.IntN(len(c.nodes))]
	pending := c.beginSplit(parent.Partition, child, getMiddleKey(parent.Range))
	if random.IntN(4) > 0 {
		c.proposeSplit(pending)
		time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
	}
	switch random.IntN(4) {
	case 0:
		c.cutPowerAndRestart()
	case 1:
		c.network.Isolate(victim.replica.Node())
	default:
		c.cutPower(victim)
	}
	c.finishSplit(pending)
	if random.IntN(2) == 0 && victim.server == nil {
		c.truncateLogs() // The victim then needs snapshots, of which the child's overlaps its old range.
	}
	c.network.Heal()
	if victim.server == nil {
		c.startNode(victim)
	}
}

func TestSplitsDuringPowerLossesLoseAndRepeatNothing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const writerCount, countersPerWriter, splitCount = 8, 8, 10
		seed := uint64(rand.Uint32())
		t.Logf("seed = %d", seed)
		random, c := rand.New(rand.NewPCG(seed, 0)), newStoppedCluster(t, 1, newSmallConfig())
		for _, node := range c.nodes {
			node.config.FS, node.config.Directory = testutil.NewCrashableFS(), "/data"
			c.startNode(node)
		}
		var counters [writerCount * countersPerWriter]counter
		for index := range counters {
			counters[index].user = newUser(index)
		}
		var isStopped atomic.Bool
		var writers sync.WaitGroup
		stopWriters := func() {
			isStopped.Store(true)
			writers.Wait()
		}
		defer stopWriters()
		for writer := range writerCount {
			writers.Go(func() {
				for step := 0; !isStopped.Load() && !t.Failed(); step++ {
					count := &counters[writer*countersPerWriter+step%countersPerWriter]
					c.incrementCounter(count)
					c.checkCounter(count)
					time.Sleep(time.Millisecond)
				}
			})
		}
		for child := range wire.PartitionID(splitCount) {
			c.splitDuringFault(random, child+1)
		}
		stopWriters()
		// Every pair of nodes must have everything.
		for _, absent := range c.nodes {
			for _, node := range c.nodes {
				c.waitUntilReplicasMatchMap(node)
			}
			c.cutPower(absent)
			for index := range counters {
				c.checkCounter(&counters[index])
				c.commit(newPut(counters[index].user, newKey(1), []byte("available")))
			}
			c.startNode(absent)
		}
	})
}
