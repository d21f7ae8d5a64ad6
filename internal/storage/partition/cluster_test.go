package partition

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

const waitTimeout = 40 * time.Second

// testCluster is a storage tier in one process. Every partition has the same
// replicas.
type testCluster struct {
	t         testing.TB
	network   *transporttest.Network
	template  Config
	watcher   *placement.Watcher
	voters    []wire.ReplicaID
	nodes     []*testNode
	client    *storageclient.Client
	keyClient *storageclient.Client
	// volumes is nil in a cluster that keeps blobs in chunk files.
	volumes *blobtest.Cluster
	// incarnation and originIndex are those with which the nodes create their groups.
	incarnation, originIndex uint64
}

type testNode struct {
	name    string
	replica wire.ReplicaID
	config  Config
	// server is nil while the node is stopped.
	server *Server
}

// newSmallConfig makes truncation, snapshots and reclamation happen early.
func newSmallConfig() Config {
	return Config{SegmentBytes: 64 << 10, RetainedLogBytes: 128 << 10, ReclaimInterval: 20 * time.Millisecond, DownloadLease: 50 * time.Millisecond}
}

func newTestCluster(t testing.TB, partitionCount int, template Config) *testCluster {
	return newStoppedCluster(t, partitionCount, template).startNodes()
}

// newChunkFileCluster returns a cluster that stores blobs as one below wire.ClusterVersion2 does.
func newChunkFileCluster(t testing.TB, template Config) *testCluster {
	return newStoppedChunkFileCluster(t, 1, template).startNodes()
}

func (c *testCluster) startNodes() *testCluster {
	for _, node := range c.nodes {
		c.startNode(node)
	}
	return c
}

func newStoppedCluster(t testing.TB, partitionCount int, template Config) *testCluster {
	c := newStoppedChunkFileCluster(t, partitionCount, template)
	c.addVolumes()
	return c
}

// addVolumes takes effect on each node at its next start.
func (c *testCluster) addVolumes() {
	c.volumes = blobtest.Start(c.t, c.network)
	c.client = c.newClient(c.network.AddEndpoint("gateway-with-volumes", wire.RoleGateway))
	// The tests import with this client, so it must be able to write chunks as well as fences.
	c.keyClient.SetVolumes(c.volumes.NewClient(c.network.AddEndpoint("importer", wire.RoleStorage)))
	c.t.Cleanup(func() {
		for _, node := range c.nodes {
			c.stopNode(node)
		}
	})
}

func (c *testCluster) newClient(endpoint *transport.Endpoint) *storageclient.Client {
	client := storageclient.New(endpoint, c.watcher)
	if c.volumes != nil {
		client.SetVolumes(c.volumes.NewClient(endpoint))
	}
	return client
}

func newStoppedChunkFileCluster(t testing.TB, partitionCount int, template Config) *testCluster {
	template.InitialPartitionCount = partitionCount
	c := &testCluster{t: t, network: transporttest.NewNetwork(t), template: template, watcher: placement.NewStaticWatcher(partitionCount)}
	for range 3 {
		c.voters = append(c.voters, c.addNode().replica)
	}
	c.publishReplicas(c.voters)
	c.client = storageclient.New(c.network.AddEndpoint("gateway", wire.RoleGateway), c.watcher)
	c.keyClient = storageclient.New(c.network.AddEndpoint("key", wire.RoleKey), c.watcher)
	return c
}

func (c *testCluster) getPartitionCount() wire.PartitionID {
	return wire.PartitionID(c.template.InitialPartitionCount)
}

func (c *testCluster) publishReplicas(replicas []wire.ReplicaID) {
	for partition := range c.getPartitionCount() {
		leader := replicas[int(partition)%len(replicas)].Node()
		c.watcher.SetAssignments(placement.Assignment{Partition: partition, Target: replicas, PreferredLeader: leader})
	}
}

func (c *testCluster) addNode() *testNode {
	node := &testNode{name: fmt.Sprintf("storage-%d", len(c.nodes)), config: c.template}
	node.replica = wire.NewReplicaID(wire.NewNodeID(node.name), 1)
	node.config.Directory = c.t.TempDir()
	node.config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", node.name)
	c.nodes = append(c.nodes, node)
	c.t.Cleanup(func() { c.stopNode(node) })
	return node
}

func (c *testCluster) startNode(node *testNode) {
	c.t.Helper()
	node.config.Endpoint = c.network.AddEndpoint(node.name, wire.RoleStorage)
	node.config.Endpoint.RaiseClusterVersion(wire.MaxClusterVersion)
	node.config.Client = c.newClient(node.config.Endpoint)
	var err error
	node.server, err = Open(node.config)
	testutil.RequireNoError(c.t, err)
	for _, partition := range c.watcher.GetMap().ListPartitions() {
		config := ReplicaConfig{Partition: partition.Partition, Replica: node.replica, PreferredLeader: partition.PreferredLeader}
		if partition.Generation == 0 {
			config.InitialVoters, config.IncarnationOrder, config.OriginIndex = c.voters, c.incarnation, c.originIndex
		}
		testutil.RequireNoError(c.t, node.server.StartReplica(config))
		if split := partition.Split; split != nil && node.server.ListReplicas()[split.Child] != 0 {
			testutil.RequireNoError(c.t, node.server.StartReplica(ReplicaConfig{Partition: split.Child, Replica: node.replica}))
		}
	}
}

func (c *testCluster) stopNode(node *testNode) {
	if server := node.server; server != nil {
		node.server = nil
		if err := errors.Join(server.Err(), server.Close()); err != nil {
			c.t.Errorf("stop %s: %v", node.name, err)
		}
	}
}

// getReplica returns the node's replica of partition zero.
func (n *testNode) getReplica() *replica {
	n.server.mutex.RLock()
	defer n.server.mutex.RUnlock()
	return n.server.replicas[0]
}

// findLeader returns the leader of partition zero, and the other running nodes.
func (c *testCluster) findLeader() (leader *testNode, followers []*testNode) {
	c.t.Helper()
	followers = slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.server == nil })
	index := -1
	testutil.WaitUntil(c.t, waitTimeout, "a leader exists", func() bool {
		index = slices.IndexFunc(followers, func(node *testNode) bool {
			_, err := node.getReplica().group.ReadIndexAndWait(c.t.Context())
			return err == nil
		})
		return index >= 0
	})
	leader = followers[index]
	return leader, slices.Delete(followers, index, index+1)
}

func (c *testCluster) transferLeadership(target *testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, target.name+" leads", func() bool {
		leader, _ := c.findLeader()
		if leader != target {
			leader.getReplica().group.TransferLeadership(target.replica.Node())
		}
		return leader == target
	})
}

// changeVoters moves partition zero to nodes, and stops the others.
func (c *testCluster) changeVoters(nodes ...*testNode) {
	c.t.Helper()
	var target []wire.ReplicaID
	for _, node := range nodes {
		target = append(target, node.replica)
	}
	slices.Sort(target)
	testutil.WaitUntil(c.t, waitTimeout, "the voters have changed", func() bool {
		leader, _ := c.findLeader()
		leader.getReplica().group.SetTarget(target, nil)
		return slices.Equal(leader.getReplica().group.GetStatus().Membership.Voters, target)
	})
	c.publishReplicas(target)
	for _, node := range c.nodes {
		if !slices.Contains(nodes, node) {
			c.stopNode(node)
		}
	}
}

func (c *testCluster) startNewNode() *testNode {
	node := c.addNode()
	c.startNode(node)
	return node
}

func (c *testCluster) commit(commit storageapi.Commit) storageapi.Revision {
	c.t.Helper()
	revision, err := c.client.Commit(c.t.Context(), &commit)
	testutil.RequireNoError(c.t, err)
	return revision
}

func newPut(user wire.StorageID, key, value []byte) storageapi.Commit {
	return storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{{Key: key, Meta: newMeta(value), Value: value}}}
}

func newDelete(user wire.StorageID, key []byte) storageapi.Commit {
	mutation := storageapi.Mutation{Operation: storageapi.OperationDelete, Key: key}
	return storageapi.Commit{User: user, IgnoreConfig: true, Mutations: []storageapi.Mutation{mutation}}
}

func newBlobPut(user wire.StorageID, key []byte, upload testUpload) storageapi.Commit {
	commit := newPut(user, key, []byte("manifest"))
	commit.Uploads, commit.Mutations[0].Blobs = []storageapi.Upload{upload}, []storageapi.BlobRef{upload.Finish()}
	return commit
}

func (c *testCluster) uploadChunks(user wire.StorageID, chunks ...[]byte) testUpload {
	c.t.Helper()
	id := storageapi.BlobID(newMeta(chunks[0]))
	if c.volumes == nil {
		return c.writeChunkFiles(user, id, chunks)
	}
	upload, err := c.client.BeginUpload(c.t.Context(), user, id)
	testutil.RequireNoError(c.t, err)
	for index, chunk := range chunks {
		testutil.RequireNoError(c.t, upload.PutChunk(c.t.Context(), uint32(index), chunk))
	}
	return upload
}

func (c *testCluster) fenceUser(user wire.StorageID) {
	c.t.Helper()
	testutil.RequireNoError(c.t, errors.Join(c.keyClient.Fence(c.t.Context(), []wire.StorageID{user})...))
}

// expectValue checks a record. A nil value means that it must not exist.
func (c *testCluster) expectValue(user wire.StorageID, key, expected []byte) {
	c.t.Helper()
	result, err := c.client.Get(c.t.Context(), user, key)
	testutil.RequireNoError(c.t, err)
	if result.Found != (expected != nil) || !bytes.Equal(result.Record.Value, expected) {
		c.t.Fatalf("record %x: found = %v, value = %.16x, expected %.16x", key, result.Found, result.Record.Value, expected)
	}
}

func (c *testCluster) expectChunks(user wire.StorageID, key []byte, expected ...[]byte) {
	c.t.Helper()
	result, err := c.client.Get(c.t.Context(), user, key)
	testutil.RequireNoError(c.t, err)
	var actual [][]byte
	for id := range storageapi.EnumerateChunks(user, result.Record.Blobs...) {
		chunk, err := c.client.GetChunk(c.t.Context(), user, id.Blob, id.Index)
		testutil.RequireNoError(c.t, err)
		actual = append(actual, chunk)
	}
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		c.t.Fatalf("record %x: %d chunks differ from the %d expected", key, len(actual), len(expected))
	}
}

// writeUntil overwrites an unrelated record, which rotates the log, until isDone.
func (c *testCluster) writeUntil(description string, isDone func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, waitTimeout, description, func() bool {
		c.commit(newPut(newUser(-1), newKey(0), newValue(0, 32<<10)))
		return isDone()
	})
}

// retireLog writes until the running nodes have freed every present segment.
func (c *testCluster) retireLog() {
	c.t.Helper()
	lastSegments := make(map[*testNode]uint32)
	for _, node := range c.nodes {
		if node.server != nil {
			segments := node.server.Host().Log().ListSegments()
			lastSegments[node] = uint32(segments[len(segments)-1].ID) + 1
		}
	}
	for node, last := range lastSegments {
		c.writeUntil("the log is freed", func() bool { return uint32(node.server.Host().Log().ListSegments()[0].ID) > last })
	}
}

func newUser(number int) wire.StorageID {
	return wire.StorageID(newMeta(fmt.Appendf(nil, "user %d", number)))
}

func newKey(number int) []byte { return fmt.Appendf(nil, "%016d", number) }

func newMeta(value []byte) []byte {
	digest := sha256.Sum256(value)
	return digest[:]
}

func newValue(seed, sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte(newMeta(newKey(seed)))).Read(value)
	return value
}
