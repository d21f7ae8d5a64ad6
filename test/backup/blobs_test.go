package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// startBlobDataset keeps blobs outside the data directories, and counts the traffic of its repository.
func startBlobDataset(t *testing.T, userCount int, prepareNodes ...func(*harness.Node)) (*dataset, *s3Proxy) {
	proxy := startS3Proxy(t)
	return newDataset(t, startWithBlobDisks(t, proxy.location, prepareNodes...), userCount), proxy
}

// startWithBlobDisks returns a cluster that keeps blobs outside the data directories.
func startWithBlobDisks(t *testing.T, repository string, prepareNodes ...func(*harness.Node)) *harness.Cluster {
	cluster := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount, BackupRepository: repository})
	for _, node := range cluster.ListNodes(wire.RoleStorage) {
		node.BlobDirectories = []string{node.DataDirectory + "-blobs"}
		node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
		for _, prepareNode := range prepareNodes {
			prepareNode(node)
		}
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(t, cluster.WriteClientFiles(t.Context()))
	return cluster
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

func (d *dataset) enableVersioning(userID string) {
	d.setVersioning(userID, types.BucketVersioningStatusEnabled)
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
	d.enableVersioning(versionedID)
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

func TestBlobThatNoBackupHasIsReportedByBackupsAndRestores(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 4)
	d.putPhotos(d.userIDs[:3])
	d.createBackup()
	d.putPhotos(d.userIDs[3:])
	d.wipeBlobDisks()
	backup := d.createIncompleteBackup(1, 1)
	d.createIncompleteBackup(1, 0)
	d.expectFailure("repaired 3 versions, but 1 still", "restore", backup.ID, "--all", "--lost-only", "--yes")

	d.RunCLI("hold", "set", d.userIDs[3])
	d.deleteObject(objectPath{d.userIDs[3], "photo"})
	d.checkObjects()
	d.createIncompleteBackup(1, 1) // The held version is the damaged object.
}

// createIncompleteBackup expects a backup that is written, but lacks omittedCount objects and says so.
// The previous backup lacks all but newlyOmittedCount of them.
func (d *dataset) createIncompleteBackup(omittedCount, newlyOmittedCount uint64) (job client.BackupJob) {
	d.t.Helper()
	result, message := d.TryCLI("backup", "create", "--json"), fmt.Sprintf("lacks %d ", omittedCount)
	harness.RequireNoError(d.t, json.Unmarshal([]byte(result.Stdout), &job))
	if job.Error != "" || job.Result.DamagedObjects != omittedCount || job.Result.PreviouslyOmittedObjects != omittedCount-newlyOmittedCount {
		d.t.Fatalf("backup create = %+v, expected %d damaged objects, %d of them new", result, omittedCount, newlyOmittedCount)
	}
	expectedExitCode, expectedStderr := 1, message
	if newlyOmittedCount == 0 {
		expectedExitCode, expectedStderr = 0, fmt.Sprintf("Warning: %d objects were left out", omittedCount)
	}
	if result.ExitCode != expectedExitCode || !strings.Contains(result.Stderr, expectedStderr) {
		d.t.Fatalf("backup create = %+v, expected exit code %d and %q", result, expectedExitCode, expectedStderr)
	}
	for _, output := range []string{d.RunCLI("backup", "list"), d.TryCLI("status").Stdout} {
		if !strings.Contains(output, message) {
			d.t.Fatalf("output = %q, expected %q", output, message)
		}
	}
	return job
}

func TestRestoreOfLostRecordsAdoptsSurvivingChunks(t *testing.T) {
	t.Parallel()
	d, proxy := startBlobDataset(t, 24)
	const notesPerUser = 20
	for _, userID := range d.userIDs {
		for index := range notesPerUser {
			d.putObject(userID, fmt.Sprint("note-", index), noteBytes)
		}
	}
	d.putPhotos(d.userIDs)
	d.putObject(d.userIDs[0], "video", 20*photoBytes)
	backup := d.createBackup()

	// The second incarnation adopts what the first has adopted.
	for range 2 {
		d.wipeStorageNodes(3)
		readBytes := proxy.readBytes.Load()
		d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes")
		readBytes = proxy.readBytes.Load() - readBytes
		recordBytes, writtenBytes := int64(len(d.userIDs)*notesPerUser*noteBytes), d.sumMetric("shredstore_blob_written_bytes_total")
		t.Logf("read %d bytes for %d bytes of notes", readBytes, recordBytes)
		if readBytes > 2*recordBytes || writtenBytes > 0 {
			t.Fatalf("the restore read %d bytes and wrote %.0f to volumes, expected at most %d and 0", readBytes, writtenBytes, 2*recordBytes)
		}
		d.restartGateway()
		d.checkObjects()
	}

	// The adopting incarnation can delete an upload, and must then copy it. Until the missing replicas are given up
	// it keeps the chunks, because one of those may have renamed the object.
	d.deleteObject(objectPath{d.userIDs[0], "video"})
	d.RunCLI("partition", "returned", "discard", "--missing", "--yes")
	harness.WaitUntil(t, "the chunks of the video are freed", func() error {
		if freedBytes := d.sumMetric("shredstore_blob_reclaimed_bytes_total"); freedBytes < 3*20*photoBytes {
			return fmt.Errorf("%.0f bytes were freed", freedBytes)
		}
		return nil
	})
	d.runJob("restore", backup.ID, "--user", d.userIDs[0], "--yes")
	d.expectRestored(backup.contents)
	d.restartGateway()
	d.checkObjects()
}

func TestRestoreOfEveryDataDirectoryNeedsNoFreeBlobSpace(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 16, func(node *harness.Node) { node.MountMemoryDiskAt(node.BlobDirectories[0]) })
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[0])
	for _, node := range d.ListNodes(wire.RoleStorage) {
		node.FillDiskAt(node.BlobDirectories[0], 512<<10) // This is part of the reserve that chunks cannot use.
	}
	d.recoverFromLossOfDataDirectories()
	d.restoreAndCheck(backup)
}

func TestRestoreCopiesOnlyTheLostPartOfAnObject(t *testing.T) {
	t.Parallel()
	d, proxy := startBlobDataset(t, 1)
	const partBytes = 5 << 20
	path, body := objectPath{d.userIDs[0], "video"}, make([]byte, 3*partBytes)
	_, _ = d.random.Read(body)
	upload, err := d.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &path.userID, Key: &path.name})
	harness.RequireNoError(t, err)
	parts := make([]types.CompletedPart, 3)
	uploadPart := func(index int32) {
		part, err := d.s3.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(index + 1), Body: bytes.NewReader(body[index*partBytes:][:partBytes]),
		})
		harness.RequireNoError(t, err)
		parts[index] = types.CompletedPart{ETag: part.ETag, PartNumber: new(index + 1)}
	}
	uploadPart(1)
	d.createBackup()
	d.wipeBlobDisks()
	uploadPart(0)
	uploadPart(2)
	_, err = d.s3.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	harness.RequireNoError(t, err)
	d.expected[path], d.everWritten[path] = body, true
	backup := d.createBackup()

	d.wipeStorageNodes(3)
	proxy.readBytes.Store(0)
	d.restoreAndCheck(backup)
	if readBytes := proxy.readBytes.Load(); readBytes > 2*partBytes {
		t.Errorf("the restore read %d bytes, expected one part of %d", readBytes, partBytes)
	}
}

// A version that becomes noncurrent under a hold shares its upload with a retained record.
func TestRestoreOfRecordsThatShareAnUpload(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 300)
	d.RunCLI(append([]string{"hold", "set"}, d.userIDs...)...)
	for _, userID := range d.userIDs {
		d.enableVersioning(userID)
		for range 2 {
			d.putObject(userID, "photo", 70<<10)
		}
	}
	backup := d.createBackup()
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup)
	if result := d.runJob("restore", backup.ID, "--all", "--dry-run").Result; result.RestoredObjects+result.RepairedVersions > 0 {
		t.Errorf("dry run result = %+v, expected nothing to restore or repair", result)
	}
}
