package simulation

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (c *cluster) getNodeStatus(m *machine) client.NodeStatus {
	return testutil.RequireValue(c.admin.GetNode(c.t.Context(), m.name))
}

func (c *cluster) waitForVerdict(expected client.Verdict) {
	c.t.Helper()
	c.waitUntil("the verdict is "+string(expected), func() error {
		status, err := c.admin.GetStatus(c.t.Context())
		if err == nil && status.Verdict != expected {
			return fmt.Errorf("verdict = %s: %+v", status.Verdict, status.Problems)
		}
		return err
	})
}

func TestMaintenanceWindowPostponesTheRebuildAcrossAFailover(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, storageNodeCount: 4}, func(c *cluster) {
		c.requireProgress()
		c.load.StopLoad()
		c.waitForVerdict(client.VerdictHealthy)
		testutil.RequireValue(c.admin.UpdatePolicy(c.t.Context(), map[string]int64{"repair_delay_seconds": 5}))
		nodes := c.listMachines(wire.RoleStorage)
		stopped := nodes[slices.IndexFunc(nodes, func(m *machine) bool {
			status := c.getNodeStatus(m)
			return status.ReplicaCount > 0 && status.VolumeCount > 0
		})]
		request := client.MaintenanceRequest{Zone: stopped.config.Zone, DurationSeconds: new(int64(60))}
		testutil.RequireValue(c.admin.SetMaintenance(c.t.Context(), request))
		startedAt, before := time.Now(), c.getNodeStatus(stopped)
		stopped.kill()
		_, controllerLeader := c.findLeaders()
		controllerLeader.kill()
		controllerLeader.start()
		time.Sleep(time.Until(startedAt.Add(50 * time.Second)))
		during := c.getNodeStatus(stopped)
		if during.MaintenanceUntil.IsZero() || during.ReplicaCount != before.ReplicaCount || during.VolumeCount == 0 {
			c.t.Errorf("after 50 s of the window: %+v, expected the replicas of %+v", during, before)
		}
		c.waitForVerdict(client.VerdictDegraded)
		c.waitUntil("the replicas are rebuilt after the window", func() error {
			if status := c.getNodeStatus(stopped); status.ReplicaCount+status.VolumeCount > 0 || !status.MaintenanceUntil.IsZero() {
				return fmt.Errorf("node = %+v", status)
			}
			return nil
		})
		forEach(c.listOthers(wire.RoleStorage, stopped)[:2], (*machine).kill)
		c.waitForVerdict(client.VerdictCritical)
		c.waitForRepair()
		c.waitForVerdict(client.VerdictHealthy)
	})
}

func TestInvalidMaintenanceRequestChangesNothing(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		storage, minute := c.listMachines(wire.RoleStorage)[0], new(int64(60))
		for _, request := range []client.MaintenanceRequest{
			{DurationSeconds: minute},
			{Nodes: []string{storage.name}},
			{Nodes: []string{storage.name}, Zone: storage.config.Zone, DurationSeconds: minute},
			{Nodes: []string{storage.name, c.listMachines(wire.RoleKey)[0].name}, DurationSeconds: minute},
			{Nodes: []string{storage.name}, DurationSeconds: new(int64(25 * 3600))},
			{Zone: "unknown", DurationSeconds: minute},
		} {
			if _, err := c.admin.SetMaintenance(c.t.Context(), request); !errors.Is(err, client.ErrInvalid) {
				c.t.Errorf("request %+v: error = %v, expected %v", request, err, client.ErrInvalid)
			}
		}
		if end := c.getNodeStatus(storage).MaintenanceUntil; !end.IsZero() {
			c.t.Errorf("MaintenanceUntil = %s, expected no window", end)
		}
	})
}

func TestDrainedDiskGivesItsVolumesToAnotherDiskOfItsNode(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		c.requireProgress()
		m := c.listMachines(wire.RoleStorage)[0]
		request := client.DiskDrainRequest{Node: m.name, Directory: c.getNodeStatus(m).BlobDisks[0].Directory}
		if _, err := c.admin.DrainDisk(c.t.Context(), request); !errors.Is(err, client.ErrConflict) {
			c.t.Fatalf("drain of one of three disks: error = %v, expected %v", err, client.ErrConflict)
		}
		m.stop()
		m.config.Storage.BlobDirectories = []string{filepath.Join(m.config.DataDirectory, "../added")}
		c.waitForRepair()
		c.waitUntil("the drain is accepted", func() error {
			_, err := c.admin.DrainDisk(c.t.Context(), request)
			return err
		})
		m.kill() // The disk registers again.
		m.start()
		c.waitUntil("the disk is drained", func() error {
			disks := c.getNodeStatus(m).BlobDisks
			if !slices.ContainsFunc(disks, func(disk client.DiskStatus) bool {
				return disk.Directory == request.Directory && disk.State == client.NodeDrained && disk.Problem == "" && disk.UsedBytes == 0
			}) {
				return fmt.Errorf("disks = %+v", disks)
			}
			return nil
		})
		c.waitForRepair()
	})
}
