package partition

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// independentClients start at a fixed rate. Each writes a record and reads it back.
type independentClients struct {
	cluster     *testCluster
	running     sync.WaitGroup
	clientCount int
	// slowCount counts the clients that took longer than maxDuration.
	slowCount   atomic.Int32
	maxDuration time.Duration
}

// runLoad offers 30,000 requests per second.
func (c *independentClients) runLoad(duration time.Duration) {
	const clientsPerMillisecond = 15
	for range duration / time.Millisecond {
		for range clientsPerMillisecond {
			c.clientCount++
			number := c.clientCount
			c.running.Go(func() { c.writeAndRead(number) })
		}
		time.Sleep(time.Millisecond)
	}
}

func (c *independentClients) writeAndRead(number int) {
	t, client, start := c.cluster.t, c.cluster.client, time.Now()
	user, key, value := newUser(number%1000), newKey(number), newKey(-number)
	if _, err := client.Commit(t.Context(), new(newPut(user, key, value))); err != nil {
		t.Errorf("write %d: %v", number, err)
		return
	}
	if result, err := client.Get(t.Context(), user, key); err != nil || !bytes.Equal(result.Record.Value, value) {
		t.Errorf("read %d: value = %q, error = %v, expected %q", number, result.Record.Value, err, value)
	}
	if time.Since(start) > c.maxDuration {
		c.slowCount.Add(1)
	}
}

func TestLongRoundsServeEveryRequestAcrossAFailover(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		cluster := newTestCluster(t, 1, Config{})
		leader, followers := cluster.findLeader()
		clients := independentClients{cluster: cluster, maxDuration: 25 * time.Millisecond}
		for range 20 {
			if clients.runLoad(100 * time.Millisecond); leader.server.host.HasLongRounds() {
				break
			}
		}
		if clients.runLoad(300 * time.Millisecond); !leader.server.host.HasLongRounds() || clients.slowCount.Load() > 0 {
			t.Errorf("HasLongRounds = %t, and %d clients took over %s, expected true and none",
				leader.server.host.HasLongRounds(), clients.slowCount.Load(), clients.maxDuration)
		}
		cluster.network.Isolate(leader.replica.Node())
		clients.runLoad(300 * time.Millisecond)
		clients.running.Wait()
		cluster.network.Heal()
		testutil.WaitUntil(t, waitTimeout, "rounds are short without load", func() bool {
			return !leader.server.host.HasLongRounds() && !followers[0].server.host.HasLongRounds() && !followers[1].server.host.HasLongRounds()
		})
	})
}
