package backup

import (
	"fmt"
	"maps"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func (d *dataset) waitForCurrentVersion() {
	d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
}

func TestUpgradeEnablesTheContinuousBackupUnlessItWasTurnedOff(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		release     *harness.Release
		isTurnedOff bool
	}{"absent": {harness.Version4Release, false}, "turned off": {harness.Version5Release, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDataset(t, testCase.release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1}), 1)
			if testCase.isTurnedOff {
				d.RunCLI("policy", "--continuous-backup", "0")
			}
			d.RestartAll((*harness.Node).UseCurrentRelease)
			d.waitForCurrentVersion()
			if status := testutil.RequireValue(d.Client.GetStatus(t.Context())).Backup.Continuous; (status == nil) != testCase.isTurnedOff {
				t.Errorf("continuous backup = %+v, expected it to be off = %t", status, testCase.isTurnedOff)
			}
		})
	}
}

func TestRestorePointsContinueDuringRollingUpgrade(t *testing.T) {
	t.Parallel()
	d := newDataset(t, harness.Version5Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount}), 8)
	d.createBackup()
	var points []savedBackup
	addPoint := func() {
		d.putPhotos(d.userIDs[len(points) : len(points)+1])
		d.putObject(d.userIDs[0], fmt.Sprint("note-", len(points)), noteBytes)
		point := savedBackup{contents: maps.Clone(d.expected)}
		point.ID = d.WaitForRestorePoint()
		points = append(points, point)
	}
	addPoint()
	for _, node := range d.ListNodes(wire.AllRoles) {
		node.Stop()
		node.UseCurrentRelease()
		d.StartNodes(node)
		harness.WaitUntil(t, "every node serves", d.CheckRepaired)
		addPoint()
	}
	d.waitForCurrentVersion()
	for _, point := range []savedBackup{points[0], points[len(points)/2], points[len(points)-1]} {
		d.deleteAllObjects()
		d.restoreAndCheck(point)
	}
}
