package volumes

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestVolumeWhoseDisksReportLostFilesIsReplaced(t *testing.T) {
	for reportCount, expectedLostCount := range map[int]int{1: 0, 2: 1, 3: 1} {
		c := newTestCluster(t, 3, 1)
		c.runUntilIdle()
		record := c.State.ListRecords()[0]
		for _, member := range record.Members[:reportCount] {
			c.disks[member].setReplica(blobapi.ReplicaReport{Volume: record.ID, HasLostChunkFile: true})
		}
		c.runSteps(1)
		if counts := c.assess().Counts; counts.Lost != expectedLostCount {
			t.Errorf("after %d reports, counts = %+v, expected %d lost", reportCount, counts, expectedLostCount)
		}
		if c.runSteps(10); c.State.GetRecord(record.ID).IsWritable() {
			t.Errorf("after %d reports, the volume still takes uploads", reportCount)
		}
	}
}

func TestEmptyMountPointInTheDataDirectoryDoesNotReplaceItsDisk(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	register := func(id blobapi.DiskID, mountPoint string) error {
		request := blobapi.DiskRegistration{ID: id, Session: 1, Directory: "blobs", MountPoint: mountPoint}
		return c.apply(&Command{Register: &Registration{DiskRegistration: request, Node: c.nodes[0].id}})
	}
	testutil.RequireNoError(t, register(1, "/srv"))
	testutil.RequireNoError(t, register(2, "/srv"))
	testutil.RequireNoError(t, register(3, "/srv/node/blobs"))
	testutil.RequireError(t, register(4, "/srv"), wire.ErrConflict)
	testutil.RequireError(t, register(4, "/srv/node"), wire.ErrConflict)
	testutil.RequireNoError(t, register(5, "/srv/node/blobs"))
}

func TestVolumeWithATruncatedFileIsSealed(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	c.runUntilIdle()
	record := c.State.ListRecords()[0]
	for _, member := range record.Members {
		c.disks[member].setReplica(blobapi.ReplicaReport{Volume: record.ID, HasChunkFile: true, HasLostChunkFile: true, ChunkCount: 1})
	}
	if c.runSteps(10); c.State.GetRecord(record.ID).IsWritable() {
		t.Error("the volume still takes uploads")
	}
}
