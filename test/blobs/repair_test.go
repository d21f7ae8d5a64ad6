package blobs

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/blobtest"
)

const testChunkBytes = 20_000

func (f *fixture) requireCopiedChunks(expectedCount int) {
	f.t.Helper()
	if copiedBytes := f.sumMetric("copied_bytes_total"); copiedBytes != float64(expectedCount*testChunkBytes) {
		f.t.Errorf("repair copied %v chunks, expected %d", copiedBytes/testChunkBytes, expectedCount)
	}
}

func (f *fixture) waitUntilReadable(chunks []chunk) {
	f.t.Helper()
	f.waitUntil("the chunks are readable", func() bool {
		return !slices.ContainsFunc(chunks, func(c chunk) bool { _, err := f.readChunk(c); return err != nil })
	})
}

// restartAll also resets the metrics.
func (f *fixture) restartAll(whileStopped func()) {
	for _, node := range f.Nodes {
		node.Stop()
	}
	whileStopped()
	for _, node := range f.Nodes {
		node.Start()
	}
}

func TestReturningNodeGetsTheChunksAndDeletionsThatItMissed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	early := f.writeChunks(20, testChunkBytes)
	f.waitForCopies(f.Directories(), early)
	f.Nodes[0].Stop()
	f.deleteChunks(early[:5])
	live := slices.Concat(early[5:], f.writeChunks(20, testChunkBytes))
	f.waitUntil("the node counts as down, and the volumes as under-replicated", func() bool {
		assessment := f.Assess()
		return assessment.Disks[f.Nodes[0].ID][0].Problem != "" && assessment.Counts.UnderReplicated > 0
	})
	if f.Assess().CheckSafeToStop(f.NodeIDs()[1:2]) == "" {
		t.Error("a second node is called safe to stop")
	}
	f.Nodes[0].Start()
	f.waitUntil("the node is ready", f.Nodes[0].IsReady)
	f.waitUntil("a second node is safe to stop", func() bool { return f.Assess().CheckSafeToStop(f.NodeIDs()[1:2]) == "" })
	if counts := blobtest.CountCopies(t, f.Nodes[0].Directories); slices.ContainsFunc(live, func(c chunk) bool { return counts[c.ChunkID] == 0 }) {
		t.Fatal("a second node is called safe to stop before the first has caught up")
	}
	f.waitForCopies(f.Directories(), live)
	if copiedBytes := f.Nodes[0].GetMetric("copied_bytes_total"); copiedBytes != 20*testChunkBytes {
		t.Errorf("the node copied %v chunks, expected the 20 that it missed", copiedBytes/testChunkBytes)
	}
}

func TestReplacedDiskCostsOnlyItsOwnBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{NodeCount: 6, DisksPerNode: 2})
	chunks := f.writeChunks(200, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	replaced := slices.MaxFunc(f.Directories(), func(a, b string) int { return int(measureAllocatedBytes(a) - measureAllocatedBytes(b)) })
	lostCount := len(blobtest.CountCopies(t, []string{replaced}))
	f.restartAll(func() { testutil.RequireNoError(t, os.RemoveAll(replaced)) })
	f.waitForCopies(f.Directories(), chunks)
	f.WaitUntilRepaired()
	f.requireCopiedChunks(lostCount)
	f.requireReadable(chunks)
}

// Each chunk is on two disks. The rollback removes one copy, and leaves the disk's ID unchanged.
func TestRolledBackDiskIsNoticedAndKeepsWhatItHas(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	early := f.writeChunks(20, testChunkBytes)
	f.waitForCopies(f.Directories(), early)
	directory, copyDirectory := f.Nodes[0].Directories[0], t.TempDir()+"/copy"
	f.restartAll(func() { testutil.RequireNoError(t, os.CopyFS(copyDirectory, os.DirFS(directory))) })
	f.WaitUntilRepaired()
	f.Nodes[2].Stop()
	// The first growth of the sequence may be one that the copy already has.
	f.WaitForWatermark(f.Nodes[0], func() { f.deleteChunks(early[:5]) })
	var late []chunk
	f.WaitForWatermark(f.Nodes[0], func() { late = f.writeChunks(10, testChunkBytes) })
	f.Nodes[0].Stop()
	f.Nodes[1].Stop()
	testutil.RequireNoError(t, os.RemoveAll(directory))
	testutil.RequireNoError(t, os.Rename(copyDirectory, directory))
	f.Nodes[0].Start()
	f.Nodes[2].Start()

	// The two running nodes agree with each other, but are no majority.
	f.waitUntil("the nodes are ready", func() bool { return f.Nodes[0].IsReady() && f.Nodes[2].IsReady() })
	_, err := f.client.FindMissingChunks(t.Context(), late[0].volume, []blobapi.ChunkID{late[0].ChunkID})
	testutil.RequireError(t, err, wire.ErrUnavailable)
	f.waitUntil("the volumes are unavailable", func() bool { return f.Assess().Counts.Unavailable > 0 })

	f.Nodes[1].Start()
	live := slices.Concat(early[5:], late)
	f.waitForCopies(f.Directories(), live)
	f.WaitUntilRepaired()
	f.requireCopiedChunks(2 * len(late))
	f.requireReadable(live)
	if counts := f.Assess().Counts; counts.Lost+counts.Incomplete > 0 {
		t.Errorf("counts = %+v, expected no loss", counts)
	}
}

func TestDisksThatAreUnmountedEverywhereLoseNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(20, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	for _, directory := range f.Directories() {
		testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	}
	f.waitUntil("the volumes are reported as lost", func() bool { return f.Assess().Counts.Lost > 0 })
	f.WaitUntilRepaired()
	f.restartAll(func() {
		for _, directory := range f.Directories() {
			testutil.RequireNoError(t, os.RemoveAll(directory))
			testutil.RequireNoError(t, os.Rename(directory+".unmounted", directory))
		}
	})
	f.waitUntilReadable(chunks)
	f.WaitUntilRepaired()
	f.requireReadable(chunks)
	f.waitForCopies(f.Directories(), chunks)
}

func TestDiskOfAnotherNodeIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(10, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	swap := func() {
		f.Nodes[0].Directories, f.Nodes[1].Directories = f.Nodes[1].Directories, f.Nodes[0].Directories
	}
	f.restartAll(swap)
	f.waitUntil("both disks have a problem", func() bool {
		return f.Nodes[0].IsReady() && f.Nodes[1].IsReady() && f.Assess().Counts.Unavailable > 0
	})
	if upCount := f.Nodes[0].GetMetric("disk_up") + f.Nodes[1].GetMetric("disk_up"); upCount != 0 {
		t.Errorf("%v swapped disks are up", upCount)
	}
	f.restartAll(swap)
	f.WaitUntilRepaired()
	f.requireReadable(chunks)
	f.requireCopiedChunks(0)
}

func TestHungOrFailedDiskFailsNoRequestAndIsRepairedAround(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*testing.T, *faultyDisks, string){
		"hung":   func(t *testing.T, disks *faultyDisks, directory string) { t.Cleanup(disks.hang(directory)) },
		"failed": func(_ *testing.T, disks *faultyDisks, directory string) { disks.fail(directory, syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var disks faultyDisks
			f := newFixture(t, blobtest.Options{DisksPerNode: 2, RepairDelay: time.Second, Configure: disks.configure})
			chunks := f.writeChunks(50, testChunkBytes)
			f.waitForCopies(f.Directories(), chunks)
			inject(t, &disks, f.Directories()[0])
			chunks = append(chunks, f.writeChunks(50, testChunkBytes)...)
			f.requireReadable(chunks)
			f.deleteChunks(chunks[:10])
			f.waitForCopies(f.Directories()[1:], chunks[10:])
			f.WaitUntilRepaired()
			if statuses := f.Assess().Disks[f.Nodes[0].ID]; statuses[0].Problem == "" || statuses[1].Problem != "" {
				t.Errorf("disks = %+v, expected a problem of the first alone", statuses)
			}
			f.requireReadable(chunks[10:])
		})
	}
}

// Only the two nodes that are replaced hold the last chunks. They must not destroy them when they return.
func TestVolumesRebuiltFromAMinorityMergeWhatReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{RepairDelay: time.Second})
	chunks := f.writeChunks(10, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	f.Nodes[2].Stop()
	chunks = append(chunks, f.writeChunks(10, testChunkBytes)...)
	f.Nodes[0].Stop()
	f.Nodes[1].Stop()
	f.Nodes[2].Start()
	f.AddNode()
	f.AddNode()
	f.waitUntil("the volumes may be incomplete", func() bool { return f.Assess().Counts.Incomplete > 0 })
	f.WaitUntilRepaired()
	f.Nodes[0].Start()
	f.Nodes[1].Start()
	f.waitForCopies(f.Directories(), chunks)
	f.waitUntil("the volumes are complete", func() bool { return f.Assess().Counts.Incomplete == 0 })
	f.requireReadable(chunks)
}

func TestRebuiltControllerRelearnsVolumesAndCopiesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{NodeCount: 4})
	chunks := f.writeChunks(40, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	f.restartAll(f.RebuildController)
	f.WaitUntilRepaired()
	f.client = f.NewClient(f.network.AddEndpoint("later-client", wire.RoleStorage))
	f.requireReadable(chunks)
	f.requireCopiedChunks(0)

	f.RebuildController()
	f.waitUntil("the running nodes have registered again", func() bool { return f.Assess().Counts.StoredBytes >= 40*testChunkBytes })
	f.WaitUntilRepaired()
	f.deleteChunks(chunks[:10])
	later := f.writeChunks(5, testChunkBytes)
	f.waitForCopies(f.Directories(), slices.Concat(chunks[10:], later))
	f.requireReadable(chunks[10:])
}

func TestGrowthBalancesBytesAndDrainEmptiesANode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{MinVolumeBytes: 200_000})
	var chunks []chunk
	for range 16 {
		chunks = append(chunks, f.writeChunks(24, testChunkBytes)...)
		f.SealVolumes()
	}
	for range 3 {
		f.AddNode()
	}
	f.waitUntil("each node's bytes are within 10% of the mean", func() bool {
		mean := f.sumMetric("disk_used_bytes") / float64(len(f.Nodes))
		f.requireReadable(chunks[:8])
		return f.Assess().Counts.Moving == 0 && !slices.ContainsFunc(f.Nodes, func(node *blobtest.Node) bool {
			return node.GetMetric("disk_used_bytes") < 0.9*mean || node.GetMetric("disk_used_bytes") > 1.1*mean
		})
	})
	f.Nodes[0].Drain()
	f.waitUntil("the node is drained", func() bool { return f.Assess().ReplicaCounts[f.Nodes[0].ID] == 0 })
	f.Nodes[0].Remove()
	f.waitForCopies(f.Directories()[1:], chunks)
	if files := listFiles(f.Nodes[0].Directories, "[0-9]*"); len(files) > 0 {
		t.Errorf("the drained node keeps %v", files)
	}
	f.requireReadable(chunks)
}

func TestCopyThatAGatewayCouldNotDeliverIsMade(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	f.network.Cut(wire.NewNodeID("client"), f.Nodes[0].ID)
	chunks := f.writeChunks(10, testChunkBytes)
	startedAt := time.Now()
	f.waitForCopies(f.Directories(), chunks)
	t.Logf("the third copies took %v", time.Since(startedAt))
	f.requireCopiedChunks(len(chunks))
}

func TestVolumeWhoseListingExceedsOneMessageIsCopied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{})
	chunks := f.writeChunks(1, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	f.Nodes[0].Stop()
	deletions := make([]blobapi.Decision, 2_200_000)
	for index := range deletions {
		binary.BigEndian.PutUint32(deletions[index].Upload[:], uint32(index+1)*1900)
	}
	testutil.RequireNoError(t, f.client.DeleteUploads(t.Context(), chunks[0].volume, deletions))
	testutil.RequireNoError(t, os.RemoveAll(f.Nodes[0].Directories[0]))
	f.Nodes[0].Start()
	f.waitForCopies(f.Directories(), chunks)
	f.WaitUntilRepaired()
	if count := f.Nodes[0].GetMetric("deleted_uploads_total"); int(count) != len(deletions) {
		t.Errorf("the new replica has %v deletions, expected %d", count, len(deletions))
	}
}

func TestDestinationThatReachesNoSourceIsReplacedAndNamed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, blobtest.Options{NodeCount: 6, RepairDelay: time.Second})
	chunks := f.writeChunks(30, testChunkBytes)
	f.waitForCopies(f.Directories(), chunks)
	// The isolated node is the only one left in the zone of the stopped one.
	isolated := f.Nodes[3]
	for _, peer := range []int{1, 2, 4, 5} {
		f.network.Cut(isolated.ID, f.Nodes[peer].ID)
	}
	f.Nodes[0].Stop()
	f.waitUntil("the stalled move is explained", func() bool {
		return strings.Contains(f.Assess().Disks[isolated.ID][0].StalledMove, "listing a replica failed")
	})
	f.waitForCopies(f.Directories()[1:], chunks)
}
