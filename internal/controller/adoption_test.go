package controller

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// rebuildFromIncompleteArchive replaces the controllers by ones of version, whose key archive holds archived.
func (c *testCluster) rebuildFromIncompleteArchive(version wire.ClusterVersion, archived *keyapi.ControllerState) {
	c.wipeNodes(keyNodeNames...)
	c.archive.archived.Store(archived)
	c.settings.InitialVersion = version
	c.startControllers(true)
}

// waitForAdoptionPlan returns once nodeNames have registered, and the plan would start replicaCount replicas.
func (c *testCluster) waitForAdoptionPlan(nodeNames []string, replicaCount int) {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("the plan has the expected replicas", func(l *leader) bool {
		plan, err := l.adoptReplicas(c.ctx, adminapi.AdoptionRequest{})
		if slices.ContainsFunc(l.machine.takeSnapshot().Records.Partitions, (*topology.Partition).IsPlaced) {
			c.t.Fatal("a partition was placed before the adoption")
		}
		return err == nil && len(plan.Nodes) == len(nodeNames) && plan.ReplicaCount == replicaCount && l.needsAdoption()
	})
}

func (c *testCluster) adoptReplicas(nodeNames []string) {
	c.t.Helper()
	c.waitUntilLeaderSatisfies("the adoption succeeds", func(l *leader) bool {
		_, err := l.adoptReplicas(c.ctx, adminapi.AdoptionRequest{Nodes: nodeNames})
		return err == nil
	})
}

func TestNoReplicaRunsBeforeTheAdoptionIfTheArchiveMayLackIncarnations(t *testing.T) {
	afterGap := testutil.RequireValue(json.Marshal(recoveryState{StorageNodes: []placement.Node{{Name: "storage-1", Role: wire.RoleStorage}}}))
	for name, archive := range map[string]struct {
		version wire.ClusterVersion
		state   *keyapi.ControllerState
	}{
		"release 0.3.0": {wire.ClusterVersion2, nil},
		"release 0.4.0": {wire.ClusterVersion3, &keyapi.ControllerState{Document: []byte(`{"policy":null}`)}},
		"gap":           {wire.ClusterVersion4, &keyapi.ControllerState{Document: afterGap, MayBeOutdated: true}},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := startTestCluster(t)
				c.waitForPartitions(0)
				c.rebuildFromIncompleteArchive(archive.version, archive.state)
				c.waitForAdoptionPlan(storageNodeNames, len(storageNodeNames)*testPartitionCount)
				c.waitUntilLeaderSatisfies("a restore is refused", func(l *leader) bool {
					_, err := l.RecreateLostPartitions(c.ctx, adminapi.BackupRequest{All: true, LostOnly: true})
					if err == nil {
						t.Fatal("a restore has replaced the partitions of the stopped replicas")
					}
					return strings.Contains(err.Error(), "`partition adopt` starts them")
				})
				c.adoptReplicas(storageNodeNames)
				if status := c.waitForPartitions(0); status.NeedsAdoption {
					t.Error("NeedsAdoption = true after every partition was placed")
				}
				c.checkRecords()
			})
		})
	}
}

func TestAdoptionStartsTheLatestIncarnation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForVersion4()
		c.waitForPartitions(0)
		for _, name := range storageNodeNames {
			c.stoppers[name]()
			testutil.RequireNoError(t, os.Rename(filepath.Join(c.directory, name), filepath.Join(c.directory, "replaced-"+name)))
			c.startStorageNode(name)
		}
		expected := c.recreatePartitions(func(err error) bool { return err == nil })[0].Incarnation
		c.waitUntilLeaderSatisfies("the re-created replicas run", func(l *leader) bool {
			return l.observe(l.heartbeats.createdAt).countPartitions().UnderReplicated == 0
		})

		c.wipeNodes(storageNodeNames[0])
		c.rebuildFromIncompleteArchive(wire.ClusterVersion4, nil)
		testutil.RequireNoError(t, os.Rename(filepath.Join(c.directory, "replaced-"+storageNodeNames[0]), filepath.Join(c.directory, storageNodeNames[0])))
		c.startStorageNode(storageNodeNames[0])
		c.waitForAdoptionPlan(storageNodeNames, 2*testPartitionCount)
		c.adoptReplicas(storageNodeNames)
		for _, partition := range c.waitForAdoption() {
			if partition.Incarnation != expected {
				t.Errorf("partition %d has incarnation %x, expected %x", partition.Partition, partition.Incarnation, expected)
			}
		}
		if archived := c.archive.getArchivedState(); len(archived.UnconfirmedRanges) > 0 || !slices.Equal(archived.MinIncarnations, topology.MinIncarnations{{Order: expected}}) {
			t.Errorf("archived state = %+v, expected incarnation %x for all users", archived, expected)
		}
	})
}

func TestNodeThatTheArchiveLacksIsListedAndRemovable(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.waitForPartitions(0)
		c.wipeNodes("storage-3")
		c.rebuildFromIncompleteArchive(wire.ClusterVersion4, nil)
		c.waitForAdoptionPlan(storageNodeNames[:2], 2*testPartitionCount)
		c.adoptReplicas(storageNodeNames[:2])
		status, expectedName := c.waitForPartitions(testPartitionCount), "unknown-"+wire.NewNodeID("storage-3").String()
		if !slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool { return node.Name == expectedName && !node.IsUp }) {
			t.Errorf("nodes = %+v, expected %s as down", status.Nodes, expectedName)
		}
		c.waitUntilLeaderSatisfies("a node without partitions is removed", func(l *leader) bool {
			_, err := l.removeNode(c.ctx, adminapi.RemoveRequest{Node: "blobs-1", Force: true})
			if !errors.Is(err, wire.ErrNotFound) {
				return false
			}
			removed, err := l.removeNode(c.ctx, adminapi.RemoveRequest{Node: "blobs-1", Force: true, IsUnlisted: true})
			return err == nil && removed.State == adminapi.NodeRemoved
		})
	})
}
