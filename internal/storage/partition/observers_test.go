package partition

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// electionWindow exceeds the time after which a bare majority elects a leader.
const electionWindow = 3 * time.Second

// observerFixture is a cluster whose client is an observer. Its nodes are stopped. holder and restarted have
// acknowledged the value "new", and stale has only "old".
type observerFixture struct {
	*testCluster
	holder, restarted, stale *testNode
	// oldDirectory is a copy of the directory of restarted from before "new".
	oldDirectory string
	gateways     []placement.Gateway
}

func newObserverFixture(t *testing.T) *observerFixture {
	c := newChunkFileCluster(t, Config{})
	f := &observerFixture{testCluster: c, holder: c.nodes[0], restarted: c.nodes[1], stale: c.nodes[2], oldDirectory: t.TempDir()}
	c.client = f.addGateway("observer")
	c.commit(newPut(newUser(1), newKey(1), []byte("old")))
	c.transferLeadership(f.stale)
	c.transferLeadership(f.holder)
	f.stopProcess(f.stale)
	f.stopProcess(f.restarted)
	testutil.RequireNoError(t, os.CopyFS(f.oldDirectory, os.DirFS(f.restarted.config.Directory)))
	c.startNode(f.restarted)
	c.commit(newPut(newUser(1), newKey(1), []byte("new")))
	f.stopProcess(f.holder)
	f.stopProcess(f.restarted)
	return f
}

func (f *observerFixture) addGateway(name string) *storageclient.Client {
	endpoint := f.network.AddEndpoint(name, wire.RoleGateway)
	client := storageclient.New(endpoint, f.watcher)
	client.StartObserver(slog.New(slog.DiscardHandler))
	info, _ := endpoint.GetPeer(endpoint.ID())
	f.gateways = append(f.gateways, placement.Gateway{Node: placement.Node{Name: name, Role: wire.RoleGateway, Address: info.Address}})
	return client
}

func (f *observerFixture) ListGateways(context.Context) ([]placement.Gateway, error) {
	return f.gateways, nil
}

// stopProcess also makes the node's address refuse connections.
func (f *observerFixture) stopProcess(node *testNode) {
	f.stopNode(node)
	node.config.Endpoint.Close()
}

// startBareMajority starts every node but the holder. They ask the gateways.
func (f *observerFixture) startBareMajority() {
	for _, node := range []*testNode{f.restarted, f.stale} {
		query := &storageclient.ObserverQuery{Controller: f}
		node.config.Observers = queryFunction(func(ctx context.Context, partitions []wire.PartitionID) observedEntries {
			query.Endpoint = node.config.Endpoint
			return query.CollectObservedEntries(ctx, partitions)
		})
		f.startNode(node)
	}
}

type observedEntries = map[wire.PartitionID][]storageapi.CommittedEntry

// queryFunction defers the use of the endpoint, which each start replaces.
type queryFunction func(context.Context, []wire.PartitionID) observedEntries

func (f queryFunction) CollectObservedEntries(ctx context.Context, partitions []wire.PartitionID) observedEntries {
	return f(ctx, partitions)
}

func (f *observerFixture) expectUnavailable(client *storageclient.Client) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), electionWindow)
	defer cancel()
	_, err := client.Get(ctx, newUser(1), newKey(1))
	testutil.RequireError(f.t, err, wire.ErrUnavailable)
}

func TestRolledBackReplicaWaitsForTheHolderOfAnObservedEntry(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newObserverFixture(t)
		uninformed := f.addGateway("uninformed")
		f.restarted.config.Directory = f.oldDirectory
		f.startBareMajority()
		f.expectUnavailable(uninformed)
		f.startNode(f.holder)
		f.findLeader()
		f.expectValue(newUser(1), newKey(1), []byte("new"))
	})
}

func TestIntactBareMajorityResumesWithoutEveryGateway(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newObserverFixture(t)
		f.addGateway("stopped")
		f.network.AddEndpoint("stopped", wire.RoleGateway).Close()
		f.addGateway("silent")
		f.network.Isolate(wire.NewNodeID("silent"))
		f.gateways[len(f.gateways)-1].IsDown = true
		f.startBareMajority()
		f.findLeader()
		f.expectValue(newUser(1), newKey(1), []byte("new"))
	})
}

func TestGatewayRefusesPartitionThatLostAnObservedEntry(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newObserverFixture(t)
		observer := f.client
		f.client = f.addGateway("uninformed")
		f.restarted.config.Directory = f.oldDirectory
		f.startBareMajority()
		for _, node := range []*testNode{f.restarted, f.stale} {
			node.config.Endpoint.DenyPeer(f.holder.replica.Node()) // The operator gives up the entry.
		}
		f.findLeader()
		f.expectValue(newUser(1), newKey(1), []byte("old"))
		// The new history passes the index that the observer has seen.
		for number := range 20 {
			f.commit(newPut(newUser(2), newKey(number), nil))
		}
		f.expectUnavailable(observer)

		// The observer has seen no entry of the child of a split, which lacks the write too.
		const child = 1
		parent := f.beginSplit(0, child, newUser(1))
		f.finishSplit(parent)
		f.expectValue(newUser(1), newKey(1), []byte("old"))
		f.expectUnavailable(observer)
	})
}

func TestGatewayThatUsesOnlyTheChildObservesTheSplit(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const parent, child = 0, 1
		f := &observerFixture{testCluster: newChunkFileCluster(t, Config{})}
		f.finishSplit(f.beginSplit(parent, child, newUser(1)))
		f.client = f.addGateway("observer")
		f.commit(newPut(newUser(1), newKey(1), []byte("new")))
		query := &storageclient.ObserverQuery{Controller: f, Endpoint: f.nodes[0].config.Endpoint}
		entries := query.CollectObservedEntries(t.Context(), []wire.PartitionID{parent, child})
		if len(entries[parent]) != 1 || len(entries[child]) != 1 || !entries[parent][0].IsBefore(entries[child][0]) {
			t.Fatalf("entries = %+v, expected the parent's split and a later entry of the child", entries)
		}
	})
}

func TestGatewayObservesAllAncestorsThroughALeaderThatAppliedNoSplit(t *testing.T) {
	const grandparent, parent, child = 0, 1, 2
	splitTwice := func(f *observerFixture) {
		f.finishSplit(f.beginSplit(grandparent, parent, newUser(1)))
		f.finishSplit(f.beginSplit(parent, child, newUser(2)))
	}
	scenarios := map[string]func(*observerFixture){
		"restart": func(f *observerFixture) {
			splitTwice(f)
			for _, node := range f.nodes {
				f.waitUntilReplicasMatchMap(node)
			}
			for _, node := range f.nodes {
				f.stopNode(node)
				f.startNode(node)
			}
		},
		"snapshot": func(f *observerFixture) {
			absent := f.nodes[2]
			f.stopNode(absent)
			splitTwice(f)
			f.retireLog()
			f.startNode(absent)
			f.waitUntilReplicasMatchMap(absent)
			testutil.WaitUntil(f.t, waitTimeout, "the replica from the snapshot leads", func() bool {
				for _, node := range f.nodes[:2] {
					node.server.GetGroup(child).TransferLeadership(absent.replica.Node())
				}
				return absent.server.getReplica(child).isLeader.Load()
			})
		},
	}
	for name, prepareLeader := range scenarios {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				f := &observerFixture{testCluster: newChunkFileCluster(t, newSmallConfig())}
				prepareLeader(f)
				f.client = f.addGateway("observer")
				f.commit(newPut(newUser(2), newKey(1), []byte("new")))
				query := &storageclient.ObserverQuery{Controller: f, Endpoint: f.nodes[0].config.Endpoint}
				entries := query.CollectObservedEntries(t.Context(), []wire.PartitionID{grandparent, parent})
				for _, ancestor := range []wire.PartitionID{grandparent, parent} {
					view := testutil.RequireValue(f.nodes[0].server.getReplica(ancestor).partition.OpenView())
					split := view.ListSplits()[0]
					view.Close()
					if expected := (storageapi.CommittedEntry{Term: split.Term, Index: split.Index}); !slices.Contains(entries[ancestor], expected) {
						t.Errorf("entries of partition %d = %+v, expected %+v", ancestor, entries[ancestor], expected)
					}
				}
			})
		})
	}
}
