package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unique"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	loadedNodeCount, loadedPartitionCount = 12, 36
	// Each second, a loadedCluster writes one record of loadedRecordBytes to each of loadedPartitionCount users.
	loadedRecordBytes    = 64 << 10
	loadedBytesPerSecond = loadedPartitionCount * loadedRecordBytes
	// A request to a sharedRepository uses the bandwidth of pageBytes more than it transfers.
	pageBytes = 4 << 10
)

// sharedRepository has one bandwidth for all reads and writes. It stores equal pages once, and lists no files.
type sharedRepository struct {
	repository.Repository
	bandwidth *rate.Limiter
	readBytes atomic.Int64
	// pagesByName maps each file to a []unique.Handle[string].
	pagesByName sync.Map
}

func (r *sharedRepository) transferBytes(ctx context.Context, sizeBytes int) error {
	err := wait.Sleep(ctx, 50*time.Millisecond)
	for sizeBytes += pageBytes; sizeBytes > 0 && err == nil; sizeBytes -= r.bandwidth.Burst() {
		err = r.bandwidth.WaitN(ctx, min(sizeBytes, r.bandwidth.Burst()))
	}
	return err
}

func (r *sharedRepository) Put(ctx context.Context, name string, content []byte) error {
	if err := r.transferBytes(ctx, len(content)); err != nil {
		return err
	}
	var pages []unique.Handle[string]
	for page := range slices.Chunk(content, pageBytes) {
		pages = append(pages, unique.Make(string(page)))
	}
	r.pagesByName.Store(name, pages)
	return nil
}

func (r *sharedRepository) Get(ctx context.Context, name string) ([]byte, error) {
	return r.GetRange(ctx, name, 0, -1)
}

func (r *sharedRepository) GetRange(ctx context.Context, name string, offset int64, length int) (content []byte, _ error) {
	pages, exists := r.pagesByName.Load(name)
	if !exists {
		return nil, wire.ErrNotFound
	}
	for _, page := range pages.([]unique.Handle[string])[offset/pageBytes:] {
		if content = append(content, page.Value()...); length >= 0 && len(content) > length+pageBytes {
			break
		}
	}
	if length >= 0 {
		content = content[offset%pageBytes:][:length]
	}
	r.readBytes.Add(int64(len(content)))
	return content, r.transferBytes(ctx, len(content))
}

// loadedCluster runs rounds on partitions that change at a constant rate. The log index of each is the number of seconds under load.
type loadedCluster struct {
	*testCluster
	files    *sharedRepository
	archiver *Archiver
	logIndex atomic.Uint64
	isIdle   atomic.Bool
	// isKeyArchiveDown blocks WaitForArchivedUsers.
	isKeyArchiveDown atomic.Bool
	// leaderOffsets holds the position of each partition's leader in ListTaskNodes.
	leaderOffsets [2 * loadedPartitionCount]atomic.Int64
	// splitCount partitions have given their upper halves to the partitions from loadedPartitionCount on.
	splitCount atomic.Int64
	// slowNode, unless zero, takes slowViewDelay to open a view.
	slowNode      atomic.Uint64
	slowViewDelay atomic.Int64
}

// startLoadedCluster has a repository with bandwidthFactor times the bandwidth of the new data.
func startLoadedCluster(t *testing.T, bandwidthFactor float64) *loadedCluster {
	c := &loadedCluster{testCluster: startTestCluster(t, wire.ClusterVersion6)}
	c.files = &sharedRepository{Repository: c.coordinator.Files, bandwidth: rate.NewLimiter(rate.Limit(bandwidthFactor*loadedBytesPerSecond), 64<<10)}
	c.coordinator.Cluster, c.coordinator.Keys, c.coordinator.Files, c.nodes = c, c, c.files, nil
	for index := range loadedNodeCount {
		endpoint := c.network.AddEndpoint(fmt.Sprint("storage-", index), wire.RoleStorage)
		repositories := ServeRepositories(endpoint, c.coordinator.Settings, nil)
		repositories.byLocation[c.coordinator.Location], c.nodes = c.files, append(c.nodes, endpoint.ID())
		exporter := loadedNode{cluster: c, id: endpoint.ID()}
		t.Cleanup(StartWorker(WorkerConfig{Endpoint: endpoint, Repositories: repositories, Exporter: exporter, Logger: slog.New(slog.DiscardHandler)}).Stop)
	}
	c.archiver = NewArchiver(t.Context(), c)
	var loops sync.WaitGroup
	t.Cleanup(loops.Wait)
	loops.Go(c.runRounds)
	c.logIndex.Store(1)
	time.Sleep(defaultRoundInterval) // The first round starts the chains.
	loops.Go(func() {
		for wait.Sleep(t.Context(), time.Second) == nil && !c.isIdle.Load() {
			c.logIndex.Add(1)
		}
	})
	return c
}

// runRounds follows the schedule of the controller.
func (c *loadedCluster) runRounds() {
	policy := adminapi.Policy{BackupBytesPerSecond: 128 << 20, ContinuousBackupSeconds: DefaultRoundSeconds}
	for startedAt := (time.Time{}); wait.Sleep(c.t.Context(), 250*time.Millisecond) == nil; {
		if status := c.archiver.GetStatus(); time.Since(startedAt) >= defaultRoundInterval || status.HasLateResult && status.Err != nil {
			startedAt = time.Now()
			_, _ = c.archiver.RunRound(c.t.Context(), c.coordinator, policy) // The age of the recovery point shows a failure.
		}
	}
}

// requireMaxAge fails if the recovery point becomes older than maxAge during duration.
func (c *loadedCluster) requireMaxAge(duration, maxAge time.Duration) {
	c.t.Helper()
	var age time.Duration
	for range duration / time.Second {
		time.Sleep(time.Second)
		age = max(age, time.Since(c.archiver.GetStatus().RecoveryPoint))
	}
	if c.t.Logf("the recovery point was up to %s old", age); age > maxAge {
		c.t.Errorf("expected at most %s; the last error is: %v", maxAge, c.archiver.GetStatus().Err)
	}
}

func (c *loadedCluster) GetQueue() Queue                                 { return Queue{} }
func (c *loadedCluster) GetClusterTime() time.Time                       { return time.Now() }
func (c *loadedCluster) CommitPointID(_ context.Context, _ string) error { return nil }

func (c *loadedCluster) WaitForArchivedUsers(ctx context.Context) (keyapi.ArchivedUsers, error) {
	for c.isKeyArchiveDown.Load() {
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return keyapi.ArchivedUsers{}, err
		}
	}
	return c.testCluster.WaitForArchivedUsers(ctx)
}

func getLoadedUser(index int) wire.StorageID { return wire.StorageID{byte(index*6 + 1)} }

func (c *loadedCluster) ListOverlapping(wire.Range) (partitions []Partition) {
	for index := range loadedPartitionCount {
		users := wire.Range{Start: wire.StorageID{byte(index * 6)}, End: wire.StorageID{byte((index + 1) % loadedPartitionCount * 6)}}
		if index < int(c.splitCount.Load()) {
			partitions = append(partitions, Partition{ID: wire.PartitionID(loadedPartitionCount + index), Range: wire.Range{Start: getLoadedUser(index), End: users.End}})
			users.End = getLoadedUser(index)
		}
		partitions = append(partitions, Partition{ID: wire.PartitionID(index), Range: users})
	}
	return partitions
}

func (c *loadedCluster) ListTaskNodes(partition wire.PartitionID) (nodes []wire.NodeID) {
	for offset := range 3 {
		nodes = append(nodes, c.nodes[(int(partition)+offset)%loadedNodeCount])
	}
	return nodes
}

// loadedNode is the Exporter of one node.
type loadedNode struct {
	Exporter
	cluster *loadedCluster
	id      wire.NodeID
}

func (n loadedNode) IsLeader(partition wire.PartitionID) bool { return n.GetLeader(partition) == n.id }

func (n loadedNode) GetLeader(partition wire.PartitionID) wire.NodeID {
	return n.cluster.ListTaskNodes(partition)[n.cluster.leaderOffsets[partition].Load()%3]
}

func (n loadedNode) UsePacedView(_ context.Context, partition wire.PartitionID, duration time.Duration, use func(export.View) error) error {
	c := n.cluster
	time.Sleep(duration / 4) // A view waits for a flush.
	partitions := c.ListOverlapping(wire.Range{})
	users := partitions[slices.IndexFunc(partitions, func(other Partition) bool { return other.ID == partition })].Range
	view := loadedView{View: c.testCluster, users: users, index: c.logIndex.Load()}
	if c.slowNode.Load() == uint64(n.id) {
		_ = wait.Sleep(c.t.Context(), time.Duration(c.slowViewDelay.Load()))
	}
	return use(view)
}

type loadedView struct {
	export.View
	users             wire.Range
	index, sinceIndex uint64
}

func (v loadedView) GetRange() wire.Range                                        { return v.users }
func (v loadedView) GetIndex() uint64                                            { return v.index }
func (v loadedView) KnowsChangesSince(uint64) bool                               { return true }
func (v loadedView) VisitBlobRecords(wire.Range, func(*export.Item) error) error { return nil }

func (v loadedView) SelectChanges(sinceIndex uint64) export.View {
	v.sinceIndex = sinceIndex
	return v
}

func (v loadedView) VisitItems(_ context.Context, users wire.Range, _ func(wire.StorageID, storageapi.Revision) bool, visit func(*export.Item, bool) error) (err error) {
	value := make([]byte, loadedRecordBytes)
	for userIndex := range loadedPartitionCount {
		for index := cmp.Or(v.sinceIndex, 1) + 1; index <= v.index && users.Contains(getLoadedUser(userIndex)) && err == nil; index++ {
			record := storageapi.Record{Key: fmt.Appendf(nil, "%016d", index), Revision: storageapi.NewRevision(index, 0), Value: value}
			err = visit(&export.Item{Kind: export.KindRecord, User: getLoadedUser(userIndex), Record: record}, false)
		}
	}
	return err
}

func TestRecoveryPointStaysUnderAMinuteWithLittleSpareBandwidth(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startLoadedCluster(t, 1.3)
		c.requireMaxAge(3*time.Minute, time.Minute)
		for step := range 4 {
			for partition := step % 3; partition < loadedPartitionCount; partition += 3 {
				c.leaderOffsets[partition].Add(1)
			}
			c.splitCount.Add(2)
			c.requireMaxAge(47*time.Second, time.Minute)
		}
	})
}

func TestRoundsKeepUpDuringAnOutageOfTheKeyArchive(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startLoadedCluster(t, 1.3)
		c.isKeyArchiveDown.Store(true)
		time.Sleep(4 * time.Minute)
		c.isKeyArchiveDown.Store(false)
		time.Sleep(deltaTimeout)
		c.requireMaxAge(time.Minute, time.Minute)
	})
}

func TestChainChecksOfAllNodesShareOneRate(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const measuredSeconds, maxBytesPerSecond = 120, 2 << 20
		c := startLoadedCluster(t, 100)
		time.Sleep(2 * time.Minute)
		c.isIdle.Store(true)
		time.Sleep(time.Minute)
		c.files.readBytes.Store(0)
		time.Sleep(measuredSeconds * time.Second)
		if bytesPerSecond := c.files.readBytes.Load() / measuredSeconds; bytesPerSecond < maxBytesPerSecond/2 || bytesPerSecond > maxBytesPerSecond {
			t.Errorf("an idle cluster reads %d bytes/s, expected %d to %d", bytesPerSecond, maxBytesPerSecond/2, maxBytesPerSecond)
		}
	})
}

// The slow node loses one partition before its task, or all during it.
func TestNewLeaderTakesOverFromANodeWithASlowTask(t *testing.T) {
	for _, delay := range []time.Duration{21 * time.Second, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startLoadedCluster(t, 100)
				c.slowViewDelay.Store(int64(delay))
				c.slowNode.Store(uint64(c.nodes[0]))
				time.Sleep(5 * time.Second)
				for partition := 0; partition < loadedPartitionCount && (partition == 0 || delay == time.Hour); partition += loadedNodeCount {
					c.leaderOffsets[partition].Add(2)
				}
				c.requireMaxAge(2*time.Minute, time.Minute)
			})
		})
	}
}

// deleteEarlyBundle lets the chains grow for roundCount rounds, deletes an early bundle of the first node, and returns the ranges that it had.
func (c *loadedCluster) deleteEarlyBundle(roundCount int) (ranges []wire.Range) {
	time.Sleep(2*defaultRoundInterval + defaultRoundInterval/2)
	entries := c.archiver.listEntries(c.coordinator.Location, wire.Range{})
	for _, entry := range entries {
		if entry.Chain.Last.Name == entries[0].Chain.Last.Name {
			ranges = append(ranges, entry.Range)
		}
	}
	if len(ranges) < 2 {
		c.t.Fatalf("the bundle has %d ranges, expected several", len(ranges))
	}
	time.Sleep(time.Duration(roundCount) * defaultRoundInterval)
	c.files.pagesByName.Delete(entries[0].Chain.Last.Name)
	return ranges
}

// countReplacedChains returns how many of ranges have a chain that begins after deletedAt.
func (c *loadedCluster) countReplacedChains(ranges []wire.Range, deletedAt time.Time) (count int) {
	for _, users := range ranges {
		if parseID(c.archiver.listEntries(c.coordinator.Location, users)[0].Chain.FirstRoundID).After(deletedAt) {
			count++
		}
	}
	return count
}

func TestNewLeaderReplacesAShortChainThatHasALostBundle(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startLoadedCluster(t, 100)
		ranges, deletedAt := c.deleteEarlyBundle(8), time.Now()
		for partition := range loadedPartitionCount {
			c.leaderOffsets[partition].Add(1)
		}
		time.Sleep(defaultRoundInterval + defaultRoundInterval/2)
		if count := c.countReplacedChains(ranges, deletedAt); count != len(ranges) {
			t.Errorf("%d chains are replaced after the first round of their new leader, expected %d", count, len(ranges))
		}
	})
}

func TestOneCheckReplacesAllChainsOfALostBundle(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startLoadedCluster(t, 100)
		ranges, deletedAt := c.deleteEarlyBundle(8), time.Now()
		for c.countReplacedChains(ranges, deletedAt) == 0 && time.Since(deletedAt) < 10*time.Minute {
			time.Sleep(time.Second)
		}
		time.Sleep(defaultRoundInterval / 2)
		if count := c.countReplacedChains(ranges, deletedAt); count != len(ranges) {
			t.Errorf("%d chains are replaced in the round that replaces the first, expected %d", count, len(ranges))
		}
	})
}
