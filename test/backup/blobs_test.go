package backup

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// startBlobDataset keeps blobs outside the data directories, and counts the traffic of its repository.
func startBlobDataset(t *testing.T, userCount int) (*dataset, *s3Proxy) {
	proxy := startS3Proxy(t)
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount, BackupRepository: proxy.location})
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		node.BlobDirectories = []string{node.DataDirectory + "-blobs"}
		node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	return newDataset(t, cluster, userCount), proxy
}

// sumMetric adds up a metric of the storage nodes.
func (d *dataset) sumMetric(series string) (sum float64) {
	for _, node := range d.ListNodes(wire.RoleStorage) {
		sum += node.ReadMetric(series)
	}
	return sum
}

// restartGateway empties its cache of chunks.
func (d *dataset) restartGateway() {
	gateways := d.ListNodes(wire.RoleGateway)
	harness.KillNodes(gateways)
	d.StartNodes(gateways...)
}

// wipeBlobDisks restarts the storage nodes with empty blob directories.
func (d *dataset) wipeBlobDisks() {
	nodes := d.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes)
	for _, node := range nodes {
		harness.RequireNoError(d.t, os.RemoveAll(node.BlobDirectories[0]))
	}
	d.StartNodes(nodes...)
	d.restartGateway()
	harness.WaitUntil(d.t, "a volume is open", func() error {
		return d.s3.Put(d.t.Context(), d.userIDs[0], "note-0", make([]byte, photoBytes))
	})
	d.putObject(d.userIDs[0], "note-0", noteBytes)
}

func (d *dataset) listVersions(userID string) string {
	listing, err := d.s3.ListObjectVersions(d.t.Context(), &s3.ListObjectVersionsInput{Bucket: &userID})
	harness.RequireNoError(d.t, err)
	return string(testutil.RequireValue(json.Marshal(listing.Versions)))
}

func TestRestoreRepairsLostBlobsAndChangesNothingElse(t *testing.T) {
	t.Parallel()
	d, proxy := startBlobDataset(t, 12)
	versionedID, heldID := d.userIDs[1], d.userIDs[2]
	_, err := d.s3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &versionedID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	d.putPhotos(d.userIDs)
	d.createBackup()
	// The first photos of these two become a noncurrent version and a held one.
	d.RunCLI("hold", "set", heldID)
	d.putObject(versionedID, "photo", noteBytes)
	d.putObject(heldID, "photo", noteBytes)
	d.wipeBlobDisks()
	for _, userID := range d.userIDs {
		d.putObject(userID, "intact", 3*photoBytes)
	}
	backup := d.createBackup()
	d.putObject(d.userIDs[3], "note-0", noteBytes)
	d.deleteObject(objectPath{d.userIDs[4], "photo"})
	expectedVersions := d.listVersions(versionedID)

	d.runJob("restore", backup.ID, "--user", d.userIDs[5], "--yes")
	const lostCount = 10
	if result := d.runJob("restore", backup.ID, "--all", "--lost-only", "--dry-run").Result; result.RepairedVersions != lostCount {
		t.Errorf("dry run result = %+v, expected %d repaired versions", result, lostCount)
	}
	readBytes := proxy.readBytes.Load()
	result := d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes").Result
	readBytes = proxy.readBytes.Load() - readBytes
	t.Logf("read %d bytes to repair %d", readBytes, lostCount*photoBytes)
	if result.RepairedVersions != lostCount || result.RestoredObjects != 0 || readBytes > 2*lostCount*photoBytes {
		t.Errorf("result = %+v after reading %d bytes, expected %d repaired photos", result, readBytes, lostCount)
	}
	d.checkObjects()
	if versions := d.listVersions(versionedID); versions != expectedVersions {
		t.Errorf("versions = %s, expected %s", versions, expectedVersions)
	}
	if result := d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes").Result; result.RepairedVersions != 0 {
		t.Errorf("second result = %+v, expected nothing left to repair", result)
	}
}

func TestBlobThatNoBackupHasFailsRestoresButNoBackup(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 4)
	d.putPhotos(d.userIDs[:3])
	d.createBackup()
	d.putPhotos(d.userIDs[3:])
	d.wipeBlobDisks()
	backup := d.createBackup()
	if backup.Result.DamagedObjects != 1 {
		t.Fatalf("backup result = %+v, expected 1 damaged object", backup.Result)
	}
	d.expectFailure("repaired 3 versions, but 1 still", "restore", backup.ID, "--all", "--lost-only", "--yes")

	d.RunCLI("hold", "set", d.userIDs[3])
	d.deleteObject(objectPath{d.userIDs[3], "photo"})
	d.checkObjects()
	if result := d.createBackup().Result; result.DamagedObjects != 1 {
		t.Fatalf("backup result = %+v, expected the held version as a damaged object", result)
	}
}
