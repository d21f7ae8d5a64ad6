package volumes

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
)

func newClusterWithSealedVolume(t *testing.T) (*testCluster, *Record) {
	c := newTestCluster(t, 4, 1)
	c.fill(1 << 30)
	c.runUntilIdle()
	records := c.State.ListRecords()
	return c, records[slices.IndexFunc(records, func(record *Record) bool { return record.State == blobapi.VolumeSealed })]
}

func TestVolumeIsRetiredOnlyIfEveryMemberShowsItsChunksDeleted(t *testing.T) {
	deleted := blobapi.ReplicaReport{HasChunkFile: true, Digest: 1}
	damaged := blobapi.ReplicaReport{HasChunkFile: true, Digest: 1, DamagedCount: 1}
	absent, onlyDeletions, loading := blobapi.ReplicaReport{IsRemoved: true}, blobapi.ReplicaReport{Digest: 1}, blobapi.ReplicaReport{IsLoading: true}
	for name, test := range map[string]struct {
		reports           []blobapi.ReplicaReport
		isRetired, isLost bool
	}{
		"all chunks deleted":    {reports: []blobapi.ReplicaReport{deleted, deleted, deleted}, isRetired: true},
		"copied after deletion": {reports: []blobapi.ReplicaReport{deleted, deleted, onlyDeletions}, isRetired: true},
		"a damaged chunk":       {reports: []blobapi.ReplicaReport{deleted, deleted, damaged}},
		"a loading member":      {reports: []blobapi.ReplicaReport{deleted, deleted, loading}},
		"no files":              {reports: []blobapi.ReplicaReport{absent, absent, absent}, isLost: true},
		"no chunk files":        {reports: []blobapi.ReplicaReport{onlyDeletions, onlyDeletions, onlyDeletions}, isLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, record := newClusterWithSealedVolume(t)
			for slot, report := range test.reports {
				report.Volume = record.ID
				c.disks[record.Members[slot]].setReplica(report)
			}
			c.runSteps(1)
			isRetired, isLost := c.State.GetRecord(record.ID).State == blobapi.VolumeRetired, c.assess().CheckLostVolumes() != ""
			if isRetired != test.isRetired || isLost != test.isLost {
				t.Errorf("isRetired = %t, isLost = %t, expected %t and %t", isRetired, isLost, test.isRetired, test.isLost)
			}
		})
	}
}

func TestLoadingUnassignedReplicaPostponesRetirement(t *testing.T) {
	c, record := newClusterWithSealedVolume(t)
	for id, disk := range c.disks {
		disk.setReplica(blobapi.ReplicaReport{Volume: record.ID, HasChunkFile: record.IsAssignedTo(id), IsLoading: !record.IsAssignedTo(id)})
	}
	c.runSteps(1)
	if c.State.GetRecord(record.ID).State == blobapi.VolumeRetired {
		t.Error("the volume was retired before an unassigned replica had reported its chunks")
	}
}

func TestVolumeWhoseLastCopyIsDownIsNotRetired(t *testing.T) {
	c, record := newClusterWithSealedVolume(t)
	c.disks[record.Members[2]].node.isDown, c.sizes[record.ID] = true, 0
	for _, member := range record.Members[:2] {
		c.disks[member].setReplica(blobapi.ReplicaReport{Volume: record.ID, IsRemoved: true})
	}
	c.runSteps(10)
	if counts := c.assess().Counts; counts.Unavailable != 1 {
		t.Errorf("counts = %+v, expected one unavailable volume", counts)
	}
	c.runSteps(120)
	if counts := c.assess().Counts; counts.Lost != 1 {
		t.Errorf("after the last copy was replaced, counts = %+v, expected one lost volume", counts)
	}
}
