package keyservice

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// dependencyFaults selects the key nodes whose calls fail or block.
type dependencyFaults struct {
	// The keys are names of nodes.
	hungRepositories, missingRepositories, missingPartitions, blockedWriters, startedNodes sync.Map
	// resignationCount counts the resignations for the archive or a partition.
	resignationCount atomic.Int64
}

// resignationCounter is a slog.Handler that maintains resignationCount.
type resignationCounter struct {
	slog.Handler
	*dependencyFaults
}

func (c resignationCounter) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if value := attribute.Value.String(); attribute.Key == "missing" && (value == missingPartition || strings.Contains(value, "archive")) {
			c.resignationCount.Add(1)
		}
	}
	return c.Handler.Handle(ctx, record)
}

func hasFault(names *sync.Map, name string) bool {
	_, found := names.Load(name)
	return found
}

func (c *testCluster) injectFault(names *sync.Map) {
	for _, node := range c.nodes {
		names.Store(node.name, true)
	}
}

// restrictFault deletes every node but faulty from names.
func (c *testCluster) restrictFault(names *sync.Map, faulty *testNode) {
	for _, node := range c.nodes {
		if node != faulty {
			names.Delete(node.name)
		}
	}
}

type faultyRepository struct {
	repository.Repository
	*dependencyFaults
	nodeName string
}

// Put ignores ctx while it blocks, as a system call on a hung mount does.
func (r faultyRepository) Put(ctx context.Context, name string, content []byte) error {
	for ; hasFault(&r.hungRepositories, r.nodeName); time.Sleep(archivePollInterval) {
		r.blockedWriters.Store(r.nodeName, true)
	}
	if hasFault(&r.missingRepositories, r.nodeName) {
		return repository.ErrNotMounted
	}
	return r.Repository.Put(ctx, name, content)
}

type faultyStorage struct {
	Storage
	*dependencyFaults
	nodeName string
}

func (s faultyStorage) Fence(ctx context.Context, users []wire.StorageID) []error {
	if hasFault(&s.missingPartitions, s.nodeName) {
		return slices.Repeat([]error{wire.ErrUnavailable}, len(users))
	}
	return s.Storage.Fence(ctx, users)
}

func (s faultyStorage) ListFences(ctx context.Context, users wire.Range) ([]wire.StorageID, []wire.Range, error) {
	if hasFault(&s.missingPartitions, s.nodeName) {
		return nil, nil, wire.ErrUnavailable
	}
	return s.Storage.ListFences(ctx, users)
}

func startWithDependencyFaults(t *testing.T) (*testCluster, *dependencyFaults) {
	faults := &dependencyFaults{}
	c := startCluster(t, 3, func(c *testCluster) {
		c.instrumentNode = func(n *node) {
			n.archive.Repository = faultyRepository{n.archive.Repository, faults, n.Name}
			faults.startedNodes.Store(n.Name, n)
			n.Logger = slog.New(resignationCounter{n.Logger.Handler(), faults})
			n.Storage = faultyStorage{n.Storage, faults, n.Name}
		}
	})
	c.waitUntilHealthy(c.nodes...)
	c.createUser("marek")
	return c, faults
}

func TestStoppingLeaderWithAHungRepositoryLeavesItsGroup(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, faults := startWithDependencyFaults(t)
		c.injectFault(&faults.hungRepositories)
		var shutdown sync.WaitGroup
		defer shutdown.Wait()
		defer faults.hungRepositories.Clear()
		storageID := c.createUser("halina")
		var leader *testNode
		testutil.WaitUntil(t, testTimeout, "a write of the archive blocks on the leader", func() bool {
			leader = c.findLeader()
			return hasFault(&faults.blockedWriters, leader.name)
		})
		c.restrictFault(&faults.hungRepositories, leader)
		shutdown.Go(func() { c.stopNodes(leader) })
		testutil.WaitUntil(t, testTimeout, "another node leads", func() bool { return c.findLeader() != leader })
		c.requireLive("halina", storageID)
	})
}

func TestLeaderResignsOnlyForAnOutageThatOthersDoNotShare(t *testing.T) {
	t.Parallel()
	for name, selectFault := range map[string]func(*dependencyFaults) *sync.Map{
		"repository": func(f *dependencyFaults) *sync.Map { return &f.missingRepositories },
		"partition":  func(f *dependencyFaults) *sync.Map { return &f.missingPartitions },
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c, faults := startWithDependencyFaults(t)
				c.injectFault(selectFault(faults))
				var request sync.WaitGroup
				defer request.Wait()
				request.Go(func() {
					// Without the archive the call fails, but the erasure is in force.
					_, _ = c.client.SubmitErasures(c.ctx, newSubmission(c.accessKey.ID, []string{"marek"}))
				})
				time.Sleep(isolationTimeout + 3*reachabilityInterval)
				// The leader may also change because of a slow sync or a late ping.
				if count := faults.resignationCount.Load(); count != 0 {
					t.Errorf("resignationCount = %d during an outage of all nodes, expected 0", count)
				}
				c.restrictFault(selectFault(faults), c.findLeader())
				c.waitForReceipt("marek")
				// If such a change preceded the resignation, the fault moves to the new leader.
				for _, userID := range []string{"halina", "zofia"} {
					if faults.resignationCount.Load() == 0 {
						selectFault(faults).Clear()
						c.createUser(userID)
						selectFault(faults).Store(c.findLeader().name, true)
						c.eraseUser(userID)
					}
				}
				if faults.resignationCount.Load() == 0 {
					t.Error("resignationCount = 0 after an outage of only the leader, expected at least 1")
				}
			})
		})
	}
}

func TestUnreachableLeaderHandsOverToAVoterThatResignedForTheArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, faults := startWithDependencyFaults(t)
		getReplica := func(running *testNode) *replica {
			started, _ := faults.startedNodes.Load(running.name)
			return started.(*node).current.Load()
		}
		requestLeadership := func(successor *testNode) {
			for _, node := range c.nodes {
				getReplica(node).group.TransferLeadership(wire.NewNodeID(successor.name))
			}
		}
		for _, node := range c.nodes[:2] {
			faults.missingRepositories.Store(node.name, true)
			previousCount := faults.resignationCount.Load()
			testutil.WaitUntil(t, testTimeout, node.name+" has resigned for the archive", func() bool {
				requestLeadership(node)
				if leader := getReplica(node).logic.GetTerm(); leader != nil {
					_, _ = leader.Propose(c.ctx, &state.RecordEvent{}) // The archive needs a command to write.
				}
				return faults.resignationCount.Load() > previousCount
			})
		}
		unreachable := c.nodes[2]
		testutil.WaitUntil(t, testTimeout, "the node with the archive leads", func() bool { return c.findLeader() == unreachable })
		for _, node := range c.nodes {
			getReplica(node).Endpoint.WatchKeyNodes()
		}
		gateway := c.network.AddEndpoint("gateway-2", wire.RoleGateway)
		gateway.SetPeer(transport.PeerInfo{ID: wire.NewNodeID(unreachable.name), Role: wire.RoleKey, Address: "127.0.0.1:1"})
		gateway.WatchKeyNodes()
		caller := transport.NewLeaderClient(gateway)
		// A resignation lasts longer than testTimeout.
		if _, err := callWithTimeout[keyapi.LeaseReply](c.ctx, testTimeout, caller, keyapi.MethodRenewLease, keyapi.LeaseRequest{Session: "session"}); err != nil {
			t.Errorf("the gateway has no lease: %v", err)
		}
	})
}
