package backup

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testStartIndex = 42

// startIndexCluster has lost partition 1, which answers only once it has been re-created. The others are at testStartIndex.
type startIndexCluster struct {
	*testCluster
	saved JobState
	// savedBeforeAssessment is saved at the first call of RecreateLostPartitions.
	savedBeforeAssessment *JobState
}

type startIndexTarget struct{ export.Target }

func (startIndexTarget) RecordDeletions(context.Context, wire.Range) (uint64, error) {
	return testStartIndex, nil
}

func (c *startIndexCluster) UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error {
	if partition == 1 && !c.partitions[1].IsEmpty {
		return wire.ErrUnavailable
	}
	return use(ctx, startIndexTarget{})
}

func (c *startIndexCluster) RecreateLostPartitions(context.Context, adminapi.BackupRequest) ([]wire.PartitionID, error) {
	c.savedBeforeAssessment = cmp.Or(c.savedBeforeAssessment, new(c.saved))
	return []wire.PartitionID{1}, nil
}

func (c *startIndexCluster) SaveJobState(_ context.Context, state JobState) error {
	c.saved = state
	return nil
}

func TestRestoreSavesItsStartBeforeItReadsTheBackup(t *testing.T) {
	t.Run("lost partition", func(t *testing.T) { checkSavedStart(t, false) })
	t.Run("re-created partition", func(t *testing.T) { checkSavedStart(t, true) })
}

func checkSavedStart(t *testing.T, isRecreated bool) {
	c, middle := &startIndexCluster{testCluster: startTestCluster(t, wire.ClusterVersion4)}, wire.StorageID{0x80}
	c.partitions = []Partition{{Range: wire.Range{End: middle}}, {ID: 1, Range: wire.Range{Start: middle}, IsEmpty: isRecreated}}
	c.Exporter, c.coordinator.Cluster = c, c
	c.coordinator.Endpoint.RaiseClusterVersion(wire.ClusterVersion4)
	job := newJob(adminapi.BackupRestore)
	job.Request.BackupID, job.Request.All, job.Request.DiscardMinority = c.now.Format(idLayout), true, true
	c.expectError(c.runJob(0, job), "nothing was restored") // The backup does not exist.
	expected := map[wire.Range]uint64{{End: middle}: testStartIndex}
	if !maps.Equal(c.saved.StartIndexes, expected) {
		t.Errorf("start indexes = %v, expected %v", c.saved.StartIndexes, expected)
	}
	// The assessment waits for heartbeats, and clients write meanwhile.
	if actual := c.savedBeforeAssessment.StartIndexes; !maps.Equal(actual, expected) {
		t.Errorf("start indexes before the assessment of lost partitions = %v, expected %v", actual, expected)
	}
}

// replicatedCluster has two partitions on a leader and a follower. Only partition 0 has a majority at first.
type replicatedCluster struct {
	*testCluster
	network          *transporttest.Network
	leader, follower wire.NodeID
	hasMajority      atomic.Bool
	appliedIndex     atomic.Uint64
	saved            atomic.Pointer[JobState]
}

// replicaNode is the Exporter of one node of a replicatedCluster.
type replicaNode struct {
	Exporter
	cluster  *replicatedCluster
	isLeader bool
}

func (n replicaNode) GetLeader(wire.PartitionID) wire.NodeID { return n.cluster.leader }

func (n replicaNode) UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error {
	if !n.isLeader || (partition == 1 && !n.cluster.hasMajority.Load()) {
		return wire.ErrNotLeader
	}
	target := new(advancingPartition)
	target.appliedIndex.Store(n.cluster.appliedIndex.Load())
	return use(ctx, target)
}

var lowerHalf, upperHalf = wire.Range{End: wire.StorageID{0x80}}, wire.Range{Start: wire.StorageID{0x80}}

func startReplicatedCluster(t *testing.T) *replicatedCluster {
	c := &replicatedCluster{testCluster: startTestCluster(t, wire.ClusterVersion5), network: transporttest.NewNetwork(t)}
	c.partitions = []Partition{{Range: lowerHalf}, {ID: 1, Range: upperHalf}}
	c.leader, c.follower = wire.NewNodeID("leader"), wire.NewNodeID("follower")
	for _, name := range []string{"leader", "follower"} {
		endpoint := c.network.AddEndpoint(name, wire.RoleStorage)
		endpoint.RaiseClusterVersion(wire.ClusterVersion5)
		config := WorkerConfig{Endpoint: endpoint, Exporter: replicaNode{cluster: c, isLeader: name == "leader"}}
		config.Repositories = ServeRepositories(endpoint, c.coordinator.Settings, nil)
		t.Cleanup(StartWorker(config).Stop)
	}
	c.coordinator.Cluster, c.coordinator.Endpoint = c, c.network.AddEndpoint("controller", wire.RoleKey)
	c.coordinator.Endpoint.RaiseClusterVersion(wire.ClusterVersion5)
	return c
}

func (c *replicatedCluster) ListTaskNodes(wire.PartitionID) []wire.NodeID {
	return []wire.NodeID{c.leader, c.follower}
}

func (c *replicatedCluster) SaveJobState(_ context.Context, state JobState) error {
	c.saved.Store(&state)
	return nil
}

func newRestoreSubmission(requestID string) Submission {
	return Submission{
		Request:   adminapi.BackupRequest{RequestID: requestID, Operation: adminapi.BackupRestore, BackupID: "20270108T020000.000Z"},
		Selection: Selection{Users: []wire.StorageID{{0x40}, {0xc0}}},
	}
}

func TestNextControllerLeaderKeepsTheStartOfThePartitionsThatAnswered(t *testing.T) {
	c, queue := startReplicatedCluster(t), Queue{}
	job := testutil.RequireValue(queue.Submit(newRestoreSubmission("a"), c.now))
	term, endTerm := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { c.coordinator.RunJob(term, job, adminapi.Policy{}, func(adminapi.BackupProgress) {}) })
	testutil.WaitUntil(t, time.Minute, "the start of partition 0 is saved", func() bool { return c.saved.Load() != nil })
	endTerm()
	run.Wait()
	if job.State = c.saved.Load(); !job.IsStarting() {
		t.Errorf("IsStarting = false with the start indexes %v, expected true", job.State.StartIndexes)
	}

	c.appliedIndex.Store(100)
	c.hasMajority.Store(true)
	c.expectError(c.runJob(0, job), "nothing was restored") // The backup does not exist.
	job.State = c.saved.Load()
	if expected := (map[wire.Range]uint64{lowerHalf: 1, upperHalf: 101}); !maps.Equal(job.State.StartIndexes, expected) || job.IsStarting() {
		t.Errorf("start indexes = %v, IsStarting = %t, expected %v and false", job.State.StartIndexes, job.IsStarting(), expected)
	}
}

func TestFollowerForwardsTheStartAcrossACutLink(t *testing.T) {
	c := startReplicatedCluster(t)
	c.hasMajority.Store(true)
	c.network.Cut(c.coordinator.Endpoint.ID(), c.leader)
	run := &jobRun{Coordinator: c.coordinator}
	indexes := testutil.RequireValue(run.readStartIndexes(t.Context(), []wire.Range{{}}))
	if expected := (map[wire.Range]uint64{lowerHalf: 1, upperHalf: 1}); !maps.Equal(indexes, expected) {
		t.Errorf("start indexes = %v, expected %v", indexes, expected)
	}
}

// splittingCluster splits its only partition at the first attempt to read a start index.
type splittingCluster struct {
	*testCluster
	hasSplit atomic.Bool
}

func (c *splittingCluster) ListOverlapping(users wire.Range) []Partition {
	if !c.hasSplit.Load() {
		return []Partition{{}}
	}
	return c.testCluster.ListOverlapping(users)
}

func (c *splittingCluster) UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error {
	if !c.hasSplit.Swap(true) {
		return wire.ErrStale
	}
	target := new(advancingPartition)
	target.appliedIndex.Store(10 * uint64(partition))
	return use(ctx, target)
}

func TestStartIndexesFollowASplit(t *testing.T) {
	c := &splittingCluster{testCluster: startTestCluster(t, wire.ClusterVersion4)}
	c.partitions, c.Exporter, c.coordinator.Cluster = []Partition{{Range: lowerHalf}, {ID: 1, Range: upperHalf}}, c, c
	run := &jobRun{Coordinator: c.coordinator}
	indexes := testutil.RequireValue(run.readStartIndexes(t.Context(), []wire.Range{{}}))
	if expected := (map[wire.Range]uint64{lowerHalf: 1, upperHalf: 11}); !maps.Equal(indexes, expected) {
		t.Errorf("start indexes = %v, expected %v", indexes, expected)
	}
}
