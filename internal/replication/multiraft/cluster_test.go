package multiraft

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/statemachine/machinetest"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	testTimeout      = 30 * time.Second
	testSegmentBytes = 64 << 10
)

var testGroup = wire.PartitionID(0).Group()

// testCluster runs real hosts over loopback TLS and crashable filesystems.
type testCluster struct {
	t       testing.TB
	network *transporttest.Network
	nodes   []*testNode
}

type testNode struct {
	config   Config
	replica  wire.ReplicaID
	disk     *vfs.MemFS
	host     *Host
	machines map[wire.GroupID]*machinetest.HistoryMachine
}

// newTestCluster starts testGroup on three of nodeCount nodes.
func newTestCluster(t testing.TB, nodeCount int, config Config) *testCluster {
	cluster := &testCluster{t: t, network: transporttest.NewNetwork(t)}
	config.Directory, config.SegmentBytes = "/data/log", testSegmentBytes
	for index := range nodeCount {
		config.Endpoint = cluster.network.AddEndpoint(fmt.Sprint("node", index), wire.RoleStorage)
		node := &testNode{config: config, replica: wire.NewReplicaID(config.Endpoint.ID(), 0)}
		node.replaceDisk()
		cluster.nodes = append(cluster.nodes, node)
		cluster.openHost(node)
	}
	cluster.createGroup(testGroup)
	return cluster
}

func (n *testNode) replaceDisk() {
	n.replica = wire.NewReplicaID(n.replica.Node(), n.replica.Generation()+1)
	n.setDisk(vfs.NewCrashableMem())
	n.machines = map[wire.GroupID]*machinetest.HistoryMachine{}
}

func (n *testNode) setDisk(disk *vfs.MemFS) { n.disk, n.config.FS = disk, disk }

func (n *testNode) getGroup() *Group { return n.host.GetGroup(testGroup) }

func listReplicas(nodes ...*testNode) (ids []wire.ReplicaID) {
	for _, node := range nodes {
		ids = append(ids, node.replica)
	}
	slices.Sort(ids)
	return ids
}

func (c *testCluster) createGroup(id wire.GroupID) {
	for _, node := range c.nodes[:3] {
		c.startGroup(node, id, listReplicas(c.nodes[:3]...))
	}
}

// openHost also starts the stored groups.
func (c *testCluster) openHost(node *testNode) {
	host, err := Open(node.config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = host.Close() })
	node.host = host
	for id := range host.ListStoredGroups() {
		c.startGroup(node, id, nil)
	}
}

func (c *testCluster) startGroup(node *testNode, id wire.GroupID, voters []wire.ReplicaID) {
	if node.machines[id] == nil {
		node.machines[id] = &machinetest.HistoryMachine{}
	}
	node.machines[id].ReadAt = node.host.Log().ReadAt
	config := GroupConfig{ID: id, Replica: node.replica, InitialVoters: voters, StateMachine: node.machines[id]}
	if _, err := node.host.StartGroup(config); err != nil {
		c.t.Fatal(err)
	}
}

// crashNode loses whatever the node has not synced.
func (c *testCluster) crashNode(node *testNode) {
	node.host.cancel()
	<-node.host.stopped
	crashedDisk := node.disk.CrashClone(vfs.CrashCloneCfg{})
	if err := node.host.Close(); err != nil {
		c.t.Fatal(err)
	}
	node.setDisk(crashedDisk)
	for _, machine := range node.machines {
		machine.DiscardUnflushed()
	}
}

// waitForLeader returns the leader of testGroup and the other nodes.
func (c *testCluster) waitForLeader(nodes ...*testNode) (leader *testNode, others []*testNode) {
	c.t.Helper()
	var index int
	testutil.WaitUntil(c.t, testTimeout, "a leader is elected", func() bool {
		index = slices.IndexFunc(nodes, func(node *testNode) bool { return node.getGroup().GetStatus().IsLeader })
		return index >= 0
	})
	return nodes[index], slices.Delete(slices.Clone(nodes), index, index+1)
}

// commitCommands commits count commands of 1 KiB to testGroup through whichever
// of nodes leads, and waits until all of them have applied the same history.
func (c *testCluster) commitCommands(count int, nodes ...*testNode) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	var expected []machinetest.AppliedEntry
	for count > 0 {
		leader, _ := c.waitForLeader(nodes...)
		_, err := leader.getGroup().ProposeAndWait(ctx, fmt.Append(nil, count, strings.Repeat("x", 1024)))
		if ctx.Err() != nil || err != nil && !wire.IsTransient(err) {
			c.t.Fatalf("proposal failed: %v", err)
		}
		if err == nil {
			count--
			expected = leader.machines[testGroup].GetHistory()
		}
	}
	for _, node := range nodes {
		c.waitForHistory(node, testGroup, expected)
	}
}

func (c *testCluster) waitForHistory(node *testNode, id wire.GroupID, expected []machinetest.AppliedEntry) {
	c.t.Helper()
	machine := node.machines[id]
	testutil.WaitUntil(c.t, testTimeout, "the replica has caught up", func() bool { return len(machine.GetHistory()) >= len(expected) })
	if !slices.Equal(machine.GetHistory()[:len(expected)], expected) {
		c.t.Fatalf("replica %s of group %d has a different history", node.replica, id)
	}
}

// changeVoters drives the membership of testGroup, which runs on nodes.
func (c *testCluster) changeVoters(voters []wire.ReplicaID, nodes ...*testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, "the membership equals the target", func() bool {
		leader, _ := c.waitForLeader(nodes...)
		leader.getGroup().SetTarget(voters, nil)
		return leader.getGroup().GetStatus().Membership.HasSameMembers(Membership{Voters: voters})
	})
}
