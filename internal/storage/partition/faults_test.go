package partition

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// failLeaders alternately isolates and stops the leader, and waits each time until
// acknowledgedCount grows again.
func (c *testCluster) failLeaders(acknowledgedCount *atomic.Int64) {
	for round := range 4 {
		leader, _ := c.findLeader()
		if round%2 == 0 {
			c.network.Isolate(leader.replica.Node())
		} else {
			c.stopNode(leader)
		}
		before := acknowledgedCount.Load()
		testutil.WaitUntil(c.t, waitTimeout, "writes resume", func() bool { return acknowledgedCount.Load() > before+10 })
		c.network.Heal()
		if leader.server == nil {
			c.startNode(leader)
		}
	}
}

func TestIncrementsApplyExactlyOnceAcrossLeaderFailures(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, key := newStoppedCluster(t, 1, newSmallConfig()).startNodes(), newUser(1), newKey(1)
		var acknowledgedCount atomic.Int64
		var isStopped atomic.Bool
		var writers sync.WaitGroup
		increment := func() error {
			current, err := c.client.Get(t.Context(), user, key)
			if err != nil {
				return err
			}
			count, _ := strconv.Atoi(string(current.Record.Value))
			commit := newPut(user, key, []byte(strconv.Itoa(count+1)))
			commit.Conditions = []storageapi.Condition{{Key: key, Revision: current.Record.Revision}}
			if _, err = c.client.Commit(t.Context(), &commit); err == nil {
				acknowledgedCount.Add(1)
			}
			return err
		}
		for range 4 {
			writers.Go(func() {
				for !isStopped.Load() && t.Context().Err() == nil {
					if err := increment(); err != nil && !errors.Is(err, storageapi.ErrConditionFailed) {
						t.Errorf("increment: %v", err)
					}
				}
			})
		}
		c.failLeaders(&acknowledgedCount)
		isStopped.Store(true)
		writers.Wait()
		c.expectValue(user, key, strconv.AppendInt(nil, acknowledgedCount.Load(), 10))
	})
}

// proposeBatch proposes one put as a client would, and returns the reply.
func proposeBatch(t *testing.T, leader *testNode, header storageapi.BatchHeader, value string) (uint64, storageapi.Status) {
	command := storageapi.Command{Kind: storageapi.CommandCommit, Commit: newPut(newUser(1), newKey(1), []byte(value))}
	result, err := leader.getReplica().group.ProposeAndWait(t.Context(), command.Append(header.Append(nil)))
	if err != nil {
		t.Errorf("propose: %v", err)
		return 0, storageapi.StatusFailed
	}
	decoder := wire.NewDecoder(result.([]byte))
	return decoder.Uvarint(), storageapi.Status(decoder.Byte())
}

func TestDelayedRetryNeverAppliesAgain(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		leader, followers := c.findLeader()
		c.stopNode(followers[0])
		header := storageapi.BatchHeader{Session: 1, Sequence: 2}
		firstIndex, _ := proposeBatch(t, leader, header, "old")
		c.commit(newPut(newUser(1), newKey(1), []byte("new")))

		// The next leader learns of the session from a snapshot.
		c.retireLog()
		leader = followers[0]
		c.startNode(leader)
		c.transferLeadership(leader)
		if index, status := proposeBatch(t, leader, header, "old"); index != firstIndex || status != storageapi.StatusOK {
			t.Fatalf("retry: index %d, status %d, expected index %d", index, status, firstIndex)
		}
		proposeBatch(t, leader, storageapi.BatchHeader{Session: 1, Sequence: 1}, "abandoned")
		c.expectValue(newUser(1), newKey(1), []byte("new"))

		var proposers sync.WaitGroup
		for session := range uint64(engine.MaxSessions) {
			proposers.Go(func() {
				seenIndex := leader.getReplica().partition.GetAppliedIndex()
				proposeBatch(t, leader, storageapi.BatchHeader{Session: 2 + session, Sequence: 1, SeenIndex: seenIndex}, "new")
			})
		}
		proposers.Wait()
		if _, status := proposeBatch(t, leader, header, "old"); status != storageapi.StatusSessionExpired {
			t.Fatalf("retry after eviction: status %d, expected StatusSessionExpired", status)
		}
		c.expectValue(newUser(1), newKey(1), []byte("new"))
		// A client that has seen nothing recovers from the refusal by itself.
		c.fenceUser(newUser(2))
	})
}

func TestClientRefusesGroupBehindSeenPosition(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		// With a short ReclaimInterval, proposals that are repeated during slow syncs would let the second group catch up.
		c := newTestCluster(t, 1, Config{})
		for number := range 50 {
			c.commit(newPut(newUser(1), newKey(number), []byte("value")))
		}
		for _, node := range c.nodes {
			c.stopNode(node)
		}
		for _, node := range c.nodes {
			node.config.Directory = t.TempDir()
			c.startNode(node)
		}
		c.fenceUser(newUser(2))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := c.client.Get(ctx, newUser(1), newKey(1))
		testutil.RequireError(t, err, wire.ErrUnavailable)

		assignment := c.watcher.GetMap().GetPartition(0).Assignment
		assignment.Incarnation++
		c.watcher.SetAssignments(assignment)
		c.expectValue(newUser(1), newKey(1), nil)
	})
}

func TestStaleReplicaLeadsWithTheFencesAndDeletionsItMissed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2)
		for number := range 3 {
			c.commit(newPut(user, newKey(number), []byte("old")))
		}
		c.commit(newPut(erased, newKey(0), []byte("secret")))
		_, followers := c.findLeader()
		stale := followers[0]
		c.stopNode(stale)
		c.commit(newPut(user, newKey(1), []byte("new")))
		c.commit(newDelete(user, newKey(2)))
		c.commit(storageapi.Commit{User: user, NewConfig: []byte("config")})
		c.fenceUser(erased)
		c.retireLog()

		c.startNode(stale)
		c.transferLeadership(stale)
		for number, expected := range [][]byte{[]byte("old"), []byte("new"), nil} {
			c.expectValue(user, newKey(number), expected)
		}
		if config, err := c.client.GetConfig(t.Context(), user); err != nil || string(config.Value) != "config" {
			t.Fatalf("config = %q, error = %v", config.Value, err)
		}
		_, err := c.client.Get(t.Context(), erased, newKey(0))
		testutil.RequireError(t, err, wire.ErrErased)
	})
}

func TestAcknowledgedWritesSurvivePowerLossOfAllNodes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const writerCount, keysPerWriter = 8, 40
		c := newStoppedCluster(t, 2, newSmallConfig())
		for _, node := range c.nodes {
			node.config.FS, node.config.Directory = testutil.NewCrashableFS(), "/data"
			c.startNode(node)
		}
		var versions [writerCount][keysPerWriter]int
		for round := 1; round <= 4; round++ {
			c.commit(newBlobPut(newUser(-1), newKey(round), c.uploadChunks(newUser(-1), newValue(round, 5000))))
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for range 150 {
						key := rand.N(1 + rand.N(keysPerWriter))
						versions[writer][key]++
						commit := newPut(newUser(writer), newKey(key), newValue(versions[writer][key], 1000))
						if _, err := c.client.Commit(t.Context(), &commit); err != nil {
							t.Errorf("commit: %v", err)
						}
					}
				})
			}
			writers.Wait()
			c.cutPowerAndRestart()
			c.expectChunks(newUser(-1), newKey(round), newValue(round, 5000))
			for writer := range writerCount {
				for key, version := range versions[writer] {
					if version > 0 {
						c.expectValue(newUser(writer), newKey(key), newValue(version, 1000))
					}
				}
			}
		}
	})
}

// cutPowerAndRestart drops the unsynced writes of every node.
func (c *testCluster) cutPowerAndRestart() {
	for _, node := range c.nodes {
		node.config.Endpoint.Close()
	}
	for _, node := range c.nodes {
		node.config.FS = node.config.FS.(*testutil.CrashableFS).CrashClone(vfs.CrashCloneCfg{})
		c.stopNode(node)
	}
	for _, node := range c.nodes {
		c.startNode(node)
	}
}
