package controller

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/agent"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

const (
	testTimeout        = 2 * time.Minute
	testPartitionCount = 8
)

var keyNodeNames = []string{"key-1", "key-2", "key-3"}

// testCluster runs controllers and storage nodes in one process.
type testCluster struct {
	t         *testing.T
	ctx       context.Context
	network   *transporttest.Network
	directory string
	settings  wire.ClusterSettings
	stoppers  map[string]func()
	metrics   map[string]*prometheus.Registry
	admin     *placement.Client
	storage   *storageclient.Client
	archive   testKeyArchive
	// controllers maps each key node's name to its latest *Controller.
	controllers      sync.Map
	keyRecoveryCount uint64
}

func startTestCluster(t *testing.T) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{
		t: t, ctx: ctx, network: transporttest.NewNetwork(t), directory: t.TempDir(),
		settings: wire.ClusterSettings{PartitionCount: testPartitionCount, InitialStorageNodes: 3},
		stoppers: map[string]func(){}, metrics: map[string]*prometheus.Registry{},
	}
	c.startControllers(false)
	for index := range 3 {
		c.startStorageNode(fmt.Sprint("storage-", index+1))
	}
	endpoint, watcher := c.startNode("gateway", wire.RoleGateway, func(context.Context, *transport.Endpoint, *placement.Watcher) error { return nil })
	c.admin, c.storage = placement.NewClient(endpoint), storageclient.New(endpoint, watcher)
	for partition := range testPartitionCount {
		user, key := getTestRecord(partition)
		// On a loaded machine, the start takes longer than the timeout of one request.
		testutil.WaitUntil(t, testTimeout, "the partition is in service", func() bool {
			_, err := c.storage.Get(ctx, user, key)
			return err == nil
		})
		_, err := c.storage.Commit(ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: key}}})
		testutil.RequireNoError(t, err)
	}
	return c
}

func getTestRecord(partition int) (user wire.StorageID, key []byte) {
	user = wire.StorageID{byte(partition * 256 / testPartitionCount), 1}
	return user, user[:]
}

func (c *testCluster) startNode(name string, role wire.Role, run func(context.Context, *transport.Endpoint, *placement.Watcher) error) (*transport.Endpoint, *placement.Watcher) {
	endpoint := c.network.AddEndpoint(name, role)
	self := placement.Node{Name: name, Role: role}
	for _, peer := range endpoint.ListPeers(role) {
		if peer.ID == endpoint.ID() {
			self.Address = peer.Address
		}
	}
	watcher := placement.NewWatcher(placement.WatcherConfig{Endpoint: endpoint, Self: self, PartitionCount: testPartitionCount})
	ctx, cancel := context.WithCancel(c.ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() { watcher.Run(ctx) })
	goroutines.Go(func() {
		if err := run(ctx, endpoint, watcher); err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	})
	c.stoppers[name] = func() {
		cancel()
		goroutines.Wait()
	}
	c.t.Cleanup(c.stoppers[name])
	return endpoint, watcher
}

func (c *testCluster) startControllers(isRecovered bool) {
	var voters []wire.ReplicaID
	for _, name := range keyNodeNames {
		voters = append(voters, wire.NewReplicaID(wire.NewNodeID(name), 1))
	}
	if isRecovered {
		c.keyRecoveryCount++
	}
	keyIncarnation := 1 + c.keyRecoveryCount
	for index, name := range keyNodeNames {
		metrics := prometheus.NewPedanticRegistry()
		c.metrics[name] = metrics
		c.startNode(name, wire.RoleKey, func(ctx context.Context, endpoint *transport.Endpoint, _ *placement.Watcher) error {
			host, err := multiraft.Open(multiraft.Config{Directory: filepath.Join(c.directory, name, "log"), Endpoint: endpoint})
			if err != nil {
				return err
			}
			c.archive.registerHandlers(endpoint)
			controller, err := Start(Config{
				Host: host, Replica: voters[index], InitialVoters: voters, Directory: filepath.Join(c.directory, name),
				IsRecovered: isRecovered, KeyIncarnation: keyIncarnation, Endpoint: endpoint, Settings: c.settings, Metrics: metrics,
				ListReferencedVolumes: func(context.Context, wire.StorageID) ([]blobapi.VolumeID, wire.StorageID, error) {
					return nil, wire.StorageID{}, nil
				},
			})
			if err == nil {
				c.controllers.Store(name, controller)
				<-ctx.Done()
				controller.Stop()
				err = controller.machine.flushState(context.Background())
			}
			return errors.Join(err, host.Close())
		})
	}
}

func (c *testCluster) startStorageNode(name string) {
	c.startNode(name, wire.RoleStorage, func(ctx context.Context, endpoint *transport.Endpoint, watcher *placement.Watcher) error {
		return agent.Run(ctx, agent.Config{
			DataDirectory: filepath.Join(c.directory, name), Endpoint: endpoint, Placement: watcher, Settings: c.settings, Metrics: prometheus.NewRegistry(),
		})
	})
}

func (c *testCluster) wipeNodes(names ...string) {
	for _, name := range names {
		c.stoppers[name]()
		testutil.RequireNoError(c.t, os.RemoveAll(filepath.Join(c.directory, name)))
	}
}

func (c *testCluster) waitForPartitions(underReplicatedCount int) adminapi.ClusterStatus {
	c.t.Helper()
	for {
		status, err := transport.CallJSON[adminapi.ClusterStatus](c.ctx, c.admin, transport.LaneControl, placement.MethodGetStatus, struct{}{})
		testutil.RequireNoError(c.t, err)
		if status.Partitions == (adminapi.PartitionCounts{Total: testPartitionCount, UnderReplicated: underReplicatedCount}) {
			return status
		}
		c.t.Logf("partitions = %+v", status.Partitions)
	}
}

// waitUntilLeaderSatisfies calls condition with the current leader until it returns true.
func (c *testCluster) waitUntilLeaderSatisfies(description string, condition func(*leader) bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, description, func() bool {
		for _, controller := range c.controllers.Range {
			if current := controller.(*Controller).leader.Load(); current != nil {
				return condition(current)
			}
		}
		return false
	})
}

func (c *testCluster) checkRecords() {
	c.t.Helper()
	for partition := range testPartitionCount {
		user, key := getTestRecord(partition)
		if result, err := c.storage.Get(c.ctx, user, key); err != nil || !result.Found {
			c.t.Fatalf("partition %d: found = %t, error = %v", partition, result.Found, err)
		}
	}
}

func TestStateIsRebuiltFromStorageNodes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.archiveStorageNodes()
		c.wipeNodes("storage-3")
		c.rebuildControllers()
		c.waitForPartitions(testPartitionCount)
		c.checkRecords()
		c.startStorageNode("storage-3")
		c.waitForPartitions(0)
		c.wipeNodes("storage-1")
		c.checkRecords()
	})
}

func TestNodeThatHasNotRegisteredSinceARebuildIsRemovedOnlyByForce(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.archiveStorageNodes()
		c.wipeNodes("storage-3")
		c.rebuildControllers()
		c.waitForPartitions(testPartitionCount)
		testutil.WaitUntil(t, testTimeout, "the removal is refused", func() bool {
			_, err := transport.CallJSON[any](c.ctx, c.admin, transport.LaneControl, placement.MethodRemoveNode, adminapi.RemoveRequest{Node: "storage-3"})
			if err == nil {
				t.Fatal("the node was removed without force")
			}
			return strings.Contains(err.Error(), "has not registered since")
		})
	})
}

func TestStateSurvivesRestart(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		updatePolicy := func(changes map[string]int64) (adminapi.Policy, error) {
			return transport.CallJSON[adminapi.Policy](c.ctx, c.admin, transport.LaneControl, placement.MethodUpdatePolicy, changes)
		}
		expected, err := updatePolicy(map[string]int64{"max_moves_per_node": 7})
		testutil.RequireNoError(t, err)
		if _, err := updatePolicy(map[string]int64{"repair_delay_seconds": 5, "max_moves_per_node": 0}); !errors.Is(err, wire.ErrInvalid) {
			t.Fatalf("error = %v, expected ErrInvalid", err)
		}
		for _, name := range keyNodeNames {
			c.stoppers[name]()
		}
		c.checkRecords()
		c.startControllers(false)
		if policy, err := updatePolicy(nil); policy != expected || policy.MaxMovesPerNode != 7 {
			t.Fatalf("policy = %+v, %v, expected %+v", policy, err, expected)
		}
		families, err := c.metrics[c.waitForPartitions(0).ControllerLeader].Gather()
		if err != nil || len(families) == 0 {
			t.Fatalf("gathered %d metrics: %v", len(families), err)
		}
	})
}

func TestDamagedStateFileIsCorrupt(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, stateFileName), []byte(`{"version":1}`), 0o600))
	if _, err := openMachine(directory, testPartitionCount); !errors.Is(err, wire.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}

func TestPausedLeaderDeclaresNoNodeDead(t *testing.T) {
	now, nodes := time.Now(), []wire.NodeID{1, 2}
	table := newContactTable(now)
	table.recordContact(2, placement.Heartbeat{}, now)
	now = now.Add(time.Hour)
	for second := range 70 {
		table.recordContact(1, placement.Heartbeat{}, now)
		if health := table.assessHealth(nodes, time.Minute, now); health[2].IsDead != (second > 60) || !health[1].IsUp {
			t.Fatalf("%d s after the pause: health = %+v", second, health)
		}
		now = now.Add(time.Second)
	}
}

func TestNodeQueryThatEndsEarlyStopsNoController(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		for _, name := range append([]string{"storage-3"}, keyNodeNames...) {
			c.stoppers[name]()
		}
		c.startControllers(false)
		// A new leader waits for the node that is down, so the first calls end before their answer.
		for err := context.DeadlineExceeded; err != nil; {
			testutil.RequireNoError(t, c.ctx.Err())
			ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
			_, err = transport.CallJSON[adminapi.NodeStatus](ctx, c.admin, transport.LaneControl, placement.MethodGetNode, "storage-1")
			cancel()
		}
	})
}
