package backup

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestReturnedReplicaOfRelease050IsMergedOrExported(t *testing.T) {
	t.Parallel()
	const afterBackup, afterLoss, afterRestore = "upgrade after the backup", "upgrade after the loss", "upgrade after the restore"
	for _, upgradeTime := range []string{afterBackup, afterLoss, afterRestore} {
		t.Run(upgradeTime, func(t *testing.T) {
			t.Parallel()
			d := newDataset(t, harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 1, DiskCount: 2}), 2)
			upgradeIf := func(time string) {
				if time == upgradeTime {
					d.RestartAll((*harness.Node).UseCurrentRelease)
					d.WaitForKeyStatus("the cluster version is current", func(status keyapi.Status) bool { return status.ClusterVersion == wire.MaxClusterVersion })
				}
			}
			userID, versionedID, nodes := d.userIDs[0], d.userIDs[1], d.ListNodes(wire.RoleStorage)
			d.enableVersioning(versionedID)
			d.putPhotos(d.userIDs[:1])
			returnedOnly, storedOnly, both := d.createVersionedObject(versionedID, "returned", 2), d.createVersionedObject(versionedID, "stored", 1), d.createVersionedObject(versionedID, "both", 2)
			backup := d.createBackup()
			upgradeIf(afterBackup)
			harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
			d.changeObjects(d.userIDs[:1])
			d.tagBucket(userID)
			for _, object := range []*versionedObject{returnedOnly, both} {
				object.deleteVersion(0)
				object.putVersion()
			}
			returnedBody := d.expected[both.objectPath]
			remount := d.unmountDataDirectories(nodes...)
			upgradeIf(afterLoss)
			d.restoreLostPartitions(backup)
			storedOnly.putVersion()
			both.putVersion()
			storedIDs := d.listVersionIDs(versionedID, both.name)
			upgradeIf(afterRestore)
			harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
			d.remountInTurn(remount, nodes[:2]...)

			if upgradeTime == afterRestore {
				d.expectReturnedFailure("recovered 5 objects; did not recover 1 object ", "recover")
				records := d.exportReturned()
				if _, hasDeletion := records[versionedID+" deletion both"]; !hasDeletion || len(records) != 2 || !slices.Equal(records[versionedID+" version both"].content, returnedBody) {
					t.Errorf("exported %d records, with the deletion: %v, expected that and the returned version", len(records), hasDeletion)
				}
				if ids := d.listVersionIDs(versionedID, both.name); !slices.Equal(ids, storedIDs) {
					t.Errorf("versions of the unordered object = %v, expected %v", ids, storedIDs)
				}
			} else {
				d.recoverAndDiscardReturned()
				both.checkVersions(false)
			}
			returnedOnly.checkVersions(false)
			storedOnly.checkVersions(false)
			d.checkObjects()
		})
	}
}
