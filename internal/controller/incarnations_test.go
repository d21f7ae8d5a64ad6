package controller

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

var storageNodeNames = []string{"storage-1", "storage-2", "storage-3"}

func (c *testCluster) waitForVersion4() {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("the cluster is at version 4", func(l *leader) bool { return l.getCommittedVersion() >= wire.ClusterVersion4 })
}

// recreatePartitions repeats RecreateLostPartitions until it has re-created every partition, and isFinal accepts its error.
func (c *testCluster) recreatePartitions(isFinal func(error) bool) (partitions []*topology.Partition) {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("every partition is re-created", func(l *leader) bool {
		_, err := l.RecreateLostPartitions(c.ctx, adminapi.BackupRequest{All: true, DiscardMinority: true})
		partitions = l.machine.takeSnapshot().Records.Partitions
		return !slices.ContainsFunc(partitions, func(partition *topology.Partition) bool { return partition.Incarnation == 0 }) && isFinal(err)
	})
	return partitions
}

func TestRestoreProceedsOnlyOnceTheKeyArchiveHasItsIncarnation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForVersion4()
		c.archive.isFailing.Store(true)
		c.wipeNodes(storageNodeNames...)
		for _, name := range storageNodeNames {
			c.startStorageNode(name)
		}
		// The second call re-creates no partition, as when a restore is repeated.
		for range 2 {
			c.recreatePartitions(func(err error) bool {
				if err == nil {
					t.Fatal("the restore proceeds although the key archive fails")
				}
				return strings.Contains(err.Error(), "the test's key archive fails")
			})
		}
		c.archive.isFailing.Store(false)
		for _, partition := range c.recreatePartitions(func(err error) bool { return err == nil }) {
			if archived := c.archive.getArchivedState().MinIncarnations; !archived.Covers(partition) {
				t.Fatalf("archived incarnations = %v, expected %x for partition %d", archived, partition.Incarnation, partition.Partition)
			}
		}
	})
}

func TestRestoreByARebuiltControllerOfVersion3ReusesNoReplicaID(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.settings.InitialVersion = wire.ClusterVersion3
		var previousGeneration uint32
		for range 2 {
			c.wipeNodes(slices.Concat(storageNodeNames, keyNodeNames)...)
			c.startControllers(true)
			for _, name := range storageNodeNames {
				c.startStorageNode(name)
			}
			generation := c.recreatePartitions(func(err error) bool { return err == nil })[0].Target[0].Generation()
			if generation < previousGeneration+1024 {
				t.Fatalf("generation = %d, expected one far above %d, which the previous restore issued", generation, previousGeneration)
			}
			previousGeneration = generation
		}
	})
}

// archiveStorageNodes returns once the key archive names the storage nodes, as it does within a second in a real cluster.
func (c *testCluster) archiveStorageNodes() {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("the key archive names the storage nodes", func(l *leader) bool {
		if len(c.archive.getArchivedState().StorageNodes) >= len(storageNodeNames) {
			return true
		}
		_ = errors.Join(l.saveRecoveryState(c.ctx), l.keys.WaitUntilArchived(c.ctx)) // The next call checks the result.
		return false
	})
}

// rebuildControllers replaces the controllers by those of the next key incarnation, at wire.ClusterVersion4.
func (c *testCluster) rebuildControllers() {
	c.archiveStorageNodes()
	c.wipeNodes(keyNodeNames...)
	c.settings.InitialVersion = wire.ClusterVersion4
	c.startControllers(true)
}

// waitForAdoption returns the records of the partitions once all are placed, and the key archive has the resulting state.
func (c *testCluster) waitForAdoption() (partitions []*topology.Partition) {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("every partition is adopted and archived", func(l *leader) bool {
		partitions = l.machine.takeSnapshot().Records.Partitions
		return !slices.ContainsFunc(partitions, func(partition *topology.Partition) bool { return !partition.IsPlaced() }) &&
			l.saveRecoveryState(c.ctx) == nil && l.keys.WaitUntilArchived(c.ctx) == nil
	})
	return partitions
}

func TestIncarnationThatLostARebuildDoesNotRunAfterTheNext(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.rebuildControllers()
		c.archive.isFailing.Store(true) // The archive never learns which group has won.
		c.waitForPartitions(0)
		c.wipeNodes(storageNodeNames...)
		c.rebuildControllers()
		// The adopted incarnation, one that the first controller began, and one that the second began.
		stored := placement.StoredIncarnations{0: {}, 1: {Order: placement.NewIncarnation(1, 100)}, 2: {Order: placement.NewIncarnation(2, 1)}}
		c.waitUntilLeaderSatisfies("the replicas are assessed", func(l *leader) bool {
			superseded, err := l.findUnpermittedReplicas(c.ctx, 1, stored)
			if expected := (map[wire.PartitionID]bool{1: true}); err == nil && !maps.Equal(superseded, expected) {
				t.Fatalf("superseded = %v, expected %v", superseded, expected)
			}
			return err == nil
		})
	})
}

func TestAdoptionReusesNoReplicaID(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const minVersionOfSecondKeyIncarnation = 1 << 16
		c := startTestCluster(t)
		c.rebuildControllers()
		for _, partition := range c.waitForAdoption() {
			if partition.Version < minVersionOfSecondKeyIncarnation {
				t.Errorf("partition %d: version = %d, expected at least %d", partition.Partition, partition.Version, minVersionOfSecondKeyIncarnation)
			}
		}
	})
}
