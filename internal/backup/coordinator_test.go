package backup

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	secondsPerDay         = 24 * 3600
	testListingChunkCount = 5
)

// testCluster is a coordinator and a worker of one partition.
type testCluster struct {
	Cluster
	KeyService
	Exporter
	export.View
	// item is the only record of the view, or nil.
	item         atomic.Pointer[export.Item]
	isItemIntact atomic.Bool
	lostSpans    atomic.Pointer[storageapi.SpanSet]
	savedState   atomic.Pointer[JobState]
	t            *testing.T
	coordinator  *Coordinator
	network      *transporttest.Network
	// nodes starts with that of the worker.
	nodes       []wire.NodeID
	now         time.Time
	version     atomic.Uint32
	incarnation atomic.Uint64
	// duringExport runs in each task that copies the partition.
	duringExport atomic.Pointer[func()]
	// partitions defaults to one. Those in isUnavailable have no data to back up.
	partitions    []Partition
	isUnavailable map[wire.PartitionID]bool
}

func startTestCluster(t *testing.T, version wire.ClusterVersion) *testCluster {
	network, settings := transporttest.NewNetwork(t), wire.ClusterSettings{PartitionCount: 1}
	storageEndpoint := network.AddEndpoint("storage", wire.RoleStorage)
	c := &testCluster{t: t, network: network, nodes: []wire.NodeID{storageEndpoint.ID()}, now: time.Now().UTC(), partitions: []Partition{{}}}
	c.duringExport.Store(new(func() {}))
	c.version.Store(uint32(version))
	t.Cleanup(StartWorker(WorkerConfig{Endpoint: storageEndpoint, Repositories: ServeRepositories(storageEndpoint, settings, nil), Exporter: c, Logger: slog.New(slog.DiscardHandler)}).Stop)
	c.coordinator = &Coordinator{Store: c.createStore(settings), Endpoint: network.AddEndpoint("key", wire.RoleKey), Cluster: c, Keys: c}
	return c
}

func (c *testCluster) createStore(settings wire.ClusterSettings) *Store {
	store, err := OpenStore(c.t.TempDir(), settings, c)
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, repository.WriteMarker(c.t.Context(), store.Files, settings.ClusterID))
	return store
}

func (c *testCluster) GetClusterVersion() wire.ClusterVersion {
	return wire.ClusterVersion(c.version.Load())
}
func (c *testCluster) ListTaskNodes(wire.PartitionID) []wire.NodeID { return c.nodes }
func (c *testCluster) SaveJobState(_ context.Context, state JobState) error {
	c.savedState.Store(&state)
	return nil
}

func (c *testCluster) IsLeader(wire.PartitionID) bool         { return true }
func (c *testCluster) GetRange() wire.Range                   { return wire.Range{} }
func (c *testCluster) GetDateHistory() storageapi.DateHistory { return storageapi.DateHistory{} }

func (c *testCluster) GetLostSpans() storageapi.SpanSet {
	return *cmp.Or(c.lostSpans.Load(), &storageapi.SpanSet{})
}

func (c *testCluster) WaitForArchivedUsers(context.Context) (keyapi.ArchivedUsers, error) {
	return keyapi.ArchivedUsers{ListingChunkCount: new(uint64(testListingChunkCount))}, nil
}

func (c *testCluster) GetCoverage(wire.Range) storageapi.Coverage { return nil }

func (c *testCluster) GetAppliedEntry(wire.PartitionID) storageapi.CommittedEntry {
	return storageapi.CommittedEntry{}
}

func (c *testCluster) GetTerm() uint64                     { return 1 }
func (c *testCluster) GetIndex() uint64                    { return 1 }
func (c *testCluster) KnowsChangesSince(index uint64) bool { return index <= 1 }

func (c *testCluster) VisitSizes(wire.Range, func(wire.StorageID, storageapi.Revision, int)) error {
	return nil
}

func (c *testCluster) VisitItems(_ context.Context, _ wire.Range, isSelected func(wire.StorageID, storageapi.Revision) bool, visit func(*export.Item, bool) error) error {
	if item := c.item.Load(); item != nil {
		return visit(item, isSelected(item.User, item.Record.Revision) && !c.isItemIntact.Load())
	}
	return nil
}

func (c *testCluster) ListOverlapping(users wire.Range) []Partition {
	return slices.DeleteFunc(slices.Clone(c.partitions), func(partition Partition) bool { return !partition.Range.Overlaps(users) })
}

func (c *testCluster) GetLineage(partition wire.PartitionID) (Lineage, error) {
	if c.isUnavailable[partition] {
		return Lineage{}, wire.ErrConflict
	}
	return Lineage{Incarnation: c.incarnation.Load()}, nil
}

func (c *testCluster) UsePacedView(ctx context.Context, partition wire.PartitionID, _ time.Duration, use func(export.View) error) error {
	return c.UseBackupView(ctx, partition, use)
}

func (c *testCluster) UseBackupView(_ context.Context, _ wire.PartitionID, use func(export.View) error) error {
	(*c.duringExport.Load())()
	return use(c)
}

func (c *testCluster) ComputeTag(_ context.Context, label string, message []byte) ([sha256.Size]byte, error) {
	mac := hmac.New(sha256.New, []byte(label))
	mac.Write(message)
	return [sha256.Size]byte(mac.Sum(nil)), nil
}

func (c *testCluster) VerifyTag(ctx context.Context, label string, message []byte, tag [sha256.Size]byte) error {
	if expected, _ := c.ComputeTag(ctx, label, message); tag != expected {
		return wire.ErrCorrupt
	}
	return nil
}

// runJob runs a job that is submitted elapsed after the previous one.
func (c *testCluster) runJob(elapsed time.Duration, job Job) Outcome {
	c.now = c.now.Add(elapsed)
	job.ID = c.now.Format(idLayout)
	policy := adminapi.Policy{BackupBytesPerSecond: 1 << 30, BackupIntervalSeconds: secondsPerDay, BackupRetentionSeconds: 3 * secondsPerDay}
	return c.coordinator.RunJob(c.t.Context(), job, policy, func(adminapi.BackupProgress) {})
}

func newJob(operation adminapi.BackupOperation) Job {
	return Job{BackupJob: adminapi.BackupJob{Request: adminapi.BackupRequest{Operation: operation}}}
}

func (c *testCluster) createBackups(count int) (lastID string) {
	c.t.Helper()
	for range count {
		outcome := c.runJob(24*time.Hour, newJob(adminapi.BackupCreate))
		c.expectError(outcome, "")
		lastID = outcome.JobID
	}
	return lastID
}

func (c *testCluster) expectError(outcome Outcome, message string) {
	c.t.Helper()
	if !strings.Contains(outcome.Error, message) || (message == "" && outcome.Error != "") {
		c.t.Fatalf("error = %q, expected %q", outcome.Error, message)
	}
}

func (c *testCluster) listBackups(expectedCount int) []adminapi.Backup {
	c.t.Helper()
	backups, err := c.coordinator.ListBackups(c.t.Context())
	if err != nil || len(backups) != expectedCount {
		c.t.Fatalf("backups = %+v, error = %v, expected %d backups", backups, err, expectedCount)
	}
	return backups
}

func TestBackupOfPartitionThatWasRecreatedMeanwhileFails(t *testing.T) {
	for _, version := range []wire.ClusterVersion{wire.MinClusterVersion, wire.MaxClusterVersion} {
		c := startTestCluster(t, version)
		c.duringExport.Store(new(func() { c.incarnation.Add(1) }))
		c.expectError(c.runJob(0, newJob(adminapi.BackupCreate)), "re-created partition 0")
		c.listBackups(0)
	}
}

func TestBackupFailsIfRepositoryIsNotShared(t *testing.T) {
	for _, version := range []wire.ClusterVersion{wire.MinClusterVersion, wire.MaxClusterVersion} {
		c := startTestCluster(t, version)
		c.coordinator.Location = c.createStore(c.coordinator.Settings).Location
		c.expectError(c.runJob(0, newJob(adminapi.BackupCreate)), "must share the repository")
		c.listBackups(0)
	}
}

func TestLongTaskSurvivesSecondElection(t *testing.T) {
	var budget retryBudget
	now := time.Now()
	failAttempt := func(duration time.Duration) bool {
		now = now.Add(duration)
		return budget.allowRetry(wire.ErrNotLeader, now.Add(-duration), now)
	}
	failAttempt(retryDelay)
	failAttempt(time.Hour)
	outageStartedAt := now
	for isAllowed := true; isAllowed; {
		isAllowed = failAttempt(retryDelay)
	}
	if elapsed := now.Sub(outageStartedAt); elapsed < stallTimeout {
		t.Errorf("the task failed after an outage of %v, expected at least %v", elapsed, stallTimeout)
	}
}

// delayedManifestRepository ends the leader's term during the first write of a manifest, and keeps that write.
type delayedManifestRepository struct {
	repository.Repository
	endTerm context.CancelFunc
	delayed []byte
}

func (r *delayedManifestRepository) Put(ctx context.Context, name string, content []byte) error {
	if r.delayed != nil || !strings.HasPrefix(name, "backups/") {
		return r.Repository.Put(ctx, name, content)
	}
	r.delayed = content
	r.endTerm()
	return ctx.Err()
}

func TestLateManifestOfADeposedLeaderNamesTheSameFiles(t *testing.T) {
	c := startTestCluster(t, wire.MaxClusterVersion)
	term, endTerm := context.WithCancel(t.Context())
	files := &delayedManifestRepository{Repository: c.coordinator.Files, endTerm: endTerm}
	c.coordinator.Files = files
	job := newJob(adminapi.BackupCreate)
	job.ID = c.now.Format(idLayout)
	c.coordinator.RunJob(term, job, adminapi.Policy{BackupBytesPerSecond: 1 << 30}, func(adminapi.BackupProgress) {})

	// The next leader finds the partition split, so no worker has a result for its tasks.
	middle := wire.StorageID{0x80}
	c.partitions = []Partition{{Range: wire.Range{End: middle}}, {ID: 1, Range: wire.Range{Start: middle}}}
	c.expectError(c.runJob(0, job), "")
	delayed := testutil.RequireValue(c.coordinator.decodeManifest(t.Context(), formatManifestName(job.ID), files.delayed))
	if stored := testutil.RequireValue(c.coordinator.findBackup(t.Context(), job.ID)); !slices.Equal(delayed.Entries, stored.Entries) {
		t.Fatalf("the delayed manifest has entries %+v, expected %+v, because a prune deletes all other files", delayed.Entries, stored.Entries)
	}
}

func TestLatePartialManifestOfADeposedLeaderChangesNoBackup(t *testing.T) {
	c := startTestCluster(t, wire.MaxClusterVersion)
	c.partitions = []Partition{{ID: 0, Range: wire.GetInitialRange(0, 2)}, {ID: 1, Range: wire.GetInitialRange(1, 2)}}
	c.isUnavailable = map[wire.PartitionID]bool{1: true}
	term, endTerm := context.WithCancel(t.Context())
	files := &delayedManifestRepository{Repository: c.coordinator.Files, endTerm: endTerm}
	c.coordinator.Files = files
	job := newJob(adminapi.BackupCreate)
	job.ID = c.now.Format(idLayout)
	c.coordinator.RunJob(term, job, adminapi.Policy{BackupBytesPerSecond: 1 << 30}, func(adminapi.BackupProgress) {})

	clear(c.isUnavailable)
	job.State = c.savedState.Load()
	outcome := c.runJob(0, job)
	delayed := testutil.RequireValue(c.coordinator.decodeManifest(t.Context(), formatManifestName(job.ID), files.delayed))
	if stored := testutil.RequireValue(c.coordinator.findBackup(t.Context(), job.ID)); !slices.Equal(delayed.Entries, stored.Entries) {
		t.Fatalf("the delayed manifest has entries %+v, expected %+v", delayed.Entries, stored.Entries)
	}
	c.expectError(outcome, "is partial")
	c.createBackups(1)
}
