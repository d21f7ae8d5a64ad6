package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/replication/multiraft"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

const (
	testTimeout        = time.Minute
	testPartitionCount = 4
)

// clusterSemaphore bounds the clusters that run at once. They share one heap, of which each node
// needs over 20 MiB, and the end of any term forces a garbage collection of all of it.
var clusterSemaphore = make(chan struct{}, 12)

func requireErrorClass(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// fakeStorage implements Storage.
type fakeStorage struct {
	mutex       sync.Mutex
	fenced      []wire.StorageID
	unavailable []wire.PartitionID
	holds       map[wire.StorageID]fakeHold
	partitions  []*placement.Partition
}

func (s *fakeStorage) setUnavailable(partitions ...wire.PartitionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unavailable = partitions
}

func (s *fakeStorage) isFenced(user wire.StorageID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.fenced, user)
}

func (s *fakeStorage) Fence(_ context.Context, users []wire.StorageID) []error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failures := make([]error, len(users))
	for index, user := range users {
		if slices.Contains(s.unavailable, user.Partition(testPartitionCount)) {
			failures[index] = wire.ErrUnavailable
		} else {
			s.fenced = append(s.fenced, user)
		}
	}
	return failures
}

func (s *fakeStorage) ListFences(_ context.Context, users wire.Range) ([]wire.StorageID, []wire.Range, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := wire.GetInitialRange(users.Start.Partition(testPartitionCount), testPartitionCount).Intersect(users)
	fenced := slices.DeleteFunc(slices.Clone(s.fenced), func(user wire.StorageID) bool { return !held.Contains(user) })
	return fenced, users.ListGaps([]wire.Range{held}), nil
}

func (s *fakeStorage) ListPartitions() []*placement.Partition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions
}

type testNode struct {
	name          string
	dataDirectory string
	device        *sealtest.Device
	replaces      string
	isReady       atomic.Bool
	// host is set once the node has started a controller.
	host atomic.Pointer[multiraft.Host]
	// endpoint is that of the last start.
	endpoint *transport.Endpoint
	// stop is nil unless the node runs.
	stop func()
}

// testCluster runs key nodes in the test's process, over loopback TLS.
type testCluster struct {
	t         testing.TB
	ctx       context.Context
	network   *transporttest.Network
	settings  wire.ClusterSettings
	accessKey wire.AccessKey
	storage   *fakeStorage
	nodes     []*testNode
	client    retryingClient
	verifier  *receipt.Verifier

	storeType      receipt.StoreType
	hasControllers bool
	// The keys of excludedControllers are the wire.NodeID values that the controller's group removes.
	excludedControllers sync.Map
	instrumentNode      func(*node)
}

func useTPMs(c *testCluster) { c.storeType = receipt.StoreTPM }

func enableControllers(c *testCluster) { c.hasControllers = true }

func startCluster(t testing.TB, nodeCount int, options ...func(*testCluster)) *testCluster {
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
	ctx := newTestContext(t)
	c := &testCluster{
		t: t, ctx: ctx, network: transporttest.NewNetwork(t), storage: &fakeStorage{},
		settings:  wire.ClusterSettings{ClusterID: wire.ClusterID{1}, InitialVersion: wire.MaxClusterVersion, PartitionCount: testPartitionCount, BackupRepository: t.TempDir()},
		accessKey: wire.GenerateAccessKey(wire.AllPermissions),
	}
	c.accessKey.DailyErasureQuota = 0
	for _, applyOption := range options {
		applyOption(c)
	}
	for range nodeCount {
		name := c.addNode().name
		c.settings.KeyNodes = append(c.settings.KeyNodes, wire.NamedAddress{Name: name})
	}
	t.Cleanup(func() { c.stopNodes(c.nodes...) })
	c.client.Client = keyclient.New(c.network.AddEndpoint("gateway-1", wire.RoleGateway))
	c.startNodes(c.nodes...)
	encoded, err := c.client.GetTrust(c.ctx)
	testutil.RequireNoError(t, err)
	trust, err := receipt.ParseTrust(encoded)
	testutil.RequireNoError(t, err)
	c.verifier = receipt.NewVerifier(trust)
	return c
}

func (c *testCluster) addNode() *testNode {
	name := fmt.Sprintf("key-%d", len(c.nodes)+1)
	added := &testNode{name: name, dataDirectory: filepath.Join(c.t.TempDir(), name), device: &sealtest.Device{}}
	c.nodes = append(c.nodes, added)
	return added
}

func (c *testCluster) openStore(node *testNode) *seal.Store {
	store, err := seal.OpenAs(node.device, cmp.Or(c.storeType, receipt.StoreFile))
	testutil.RequireNoError(c.t, err)
	return store
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		c.startNode(node, c.network.AddEndpoint(node.name, wire.RoleKey))
	}
}

// startNode leaves Config.Address empty, because the network maintains addresses.
func (c *testCluster) startNode(node *testNode, endpoint *transport.Endpoint) {
	store := c.openStore(node)
	config := Config{
		Name: node.name, DataDirectory: node.dataDirectory, Endpoint: endpoint, instrumentNode: c.instrumentNode,
		omitsMirrors: len(c.storage.ListPartitions()) == 0,
		Settings:     c.settings, InitialAccessKey: c.accessKey, Replaces: node.replaces, Storage: c.storage,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", node.name), SetReady: node.isReady.Store,
	}
	if c.hasControllers {
		config.StartController = func(shared ControllerConfig) (func(), error) {
			started, err := controller.Start(controller.Config{
				Host: shared.Host, Replica: shared.Replica, InitialVoters: shared.InitialVoters, Directory: shared.Directory,
				Endpoint: endpoint, Settings: c.settings, Logger: config.Logger,
				PlanMembership: func(currentVoters, lagging []wire.ReplicaID) (voters, learners []wire.ReplicaID) {
					voters, learners = shared.PlanMembership(currentVoters, lagging)
					return slices.DeleteFunc(voters, func(voter wire.ReplicaID) bool {
						_, isExcluded := c.excludedControllers.Load(voter.Node())
						return isExcluded
					}), learners
				},
			})
			node.host.Store(shared.Host)
			return started.Stop, err
		}
	}
	node.endpoint = endpoint
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- Run(ctx, config, store) }()
	node.stop = func() {
		cancel()
		testutil.RequireNoError(c.t, <-done)
		endpoint.Close()
		testutil.RequireNoError(c.t, store.Close())
	}
}

func (c *testCluster) stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if node.stop != nil {
			node.stop()
			node.stop = nil
		}
	}
}

func (c *testCluster) getStatus() keyapi.Status {
	c.t.Helper()
	status, err := c.client.GetStatus(c.ctx)
	testutil.RequireNoError(c.t, err)
	return status
}

func (c *testCluster) findLeader() *testNode {
	name := c.getStatus().Leader
	return c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.name == name })]
}

// waitUntilHealthy waits until the members are exactly nodes, as voters with shares.
func (c *testCluster) waitUntilHealthy(nodes ...*testNode) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, "every member votes and has a share", func() bool {
		members := c.getStatus().Members
		return len(members) == len(nodes) && !slices.ContainsFunc(members, func(member keyapi.MemberStatus) bool {
			isExpected := slices.ContainsFunc(nodes, func(node *testNode) bool { return node.name == member.Name })
			return !isExpected || !member.Voter || !member.HasShare
		})
	})
	testutil.WaitUntil(c.t, testTimeout, "every member is ready", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return !node.isReady.Load() })
	})
}

// createUser returns the storage ID of a new user.
func (c *testCluster) createUser(userID string) wire.StorageID {
	c.t.Helper()
	_, err := c.client.CreateUsers(c.ctx, []string{userID})
	testutil.RequireNoError(c.t, err)
	storageID, err := c.lookupStorageID(userID)
	testutil.RequireNoError(c.t, err)
	return storageID
}

func (c *testCluster) lookupStorageID(userID string) (wire.StorageID, error) {
	info, err := c.client.LookupKey(c.ctx, userID)
	info.Key.Destroy()
	return info.StorageID, err
}

func (c *testCluster) requireLive(userID string, expected wire.StorageID) {
	c.t.Helper()
	if actual, err := c.lookupStorageID(userID); err != nil || actual != expected {
		c.t.Fatalf("user %s has storage ID %x and error %v, expected %x", userID, actual, err, expected)
	}
}

func (c *testCluster) requireErased(userID string) {
	c.t.Helper()
	_, err := c.lookupStorageID(userID)
	requireErrorClass(c.t, err, wire.ErrErased)
}

func (c *testCluster) requestErasures(userIDs ...string) {
	c.t.Helper()
	_, err := c.client.SubmitErasures(c.ctx, newSubmission(c.accessKey.ID, userIDs))
	testutil.RequireNoError(c.t, err)
}

func (c *testCluster) getErasure(userID string, wait time.Duration) keyapi.Erasure {
	c.t.Helper()
	erasures, err := c.client.GetErasures(c.ctx, []string{userID}, wait)
	testutil.RequireNoError(c.t, err)
	return erasures[0]
}

// waitForReceipt returns what the user's receipt proves under the original trust file.
func (c *testCluster) waitForReceipt(userID string) receipt.Result {
	c.t.Helper()
	result, err := c.verifier.VerifyJSON(c.getErasure(userID, testTimeout).Receipt)
	if err != nil || result.User != userID {
		c.t.Fatalf("receipt of %s names user %q with error %v; status %+v", userID, result.User, err, c.getStatus())
	}
	return result
}

func (c *testCluster) eraseUser(userID string) receipt.Result {
	c.t.Helper()
	c.requestErasures(userID)
	return c.waitForReceipt(userID)
}

func newSubmission(accessKeyID string, userIDs []string) keyapi.ErasureSubmission {
	return keyapi.ErasureSubmission{UsersChange: keyapi.UsersChange{Actor: keyapi.Actor{AccessKeyID: accessKeyID}, Users: userIDs}}
}

// newTestContext returns a context that ends after 2*testTimeout.
func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	return ctx
}
