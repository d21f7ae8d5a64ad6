package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/test/harness"
)

func TestDamagedFileIsNamedAndTheNextBackupReplacesIt(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	d.putPhotos(d.userIDs[:4])
	backup := d.createBackup()
	for _, pattern := range []string{"backups/*.json", "records/*/*/*.json", "records/*/*/*.catalog", "records/*/*/*.records", "blobs/*/*/*"} {
		for _, damage := range []func([]byte) []byte{
			func(content []byte) []byte { content[len(content)/2] ^= 1; return content },
			func(content []byte) []byte { return content[:len(content)-1] },
			func([]byte) []byte { return nil },
		} {
			path := d.listFiles(pattern)[0]
			content, err := os.ReadFile(path)
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, os.Remove(path))
			if content = damage(content); content != nil {
				harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
			}
			d.expectFailure(filepath.Base(path), "verify", backup.ID)
			backup = d.createBackup()
			limitBytes := int64(20 * noteBytes)
			if strings.HasPrefix(pattern, "blobs") {
				limitBytes += photoBytes
			}
			if backup.Result.WrittenBytes > limitBytes {
				t.Fatalf("replacing %s wrote %d bytes, expected at most %d", path, backup.Result.WrittenBytes, limitBytes)
			}
			d.runJob("prune", "--keep-last", "1", "--yes")
			d.RunCLI("backup", "verify", "--rolling")
		}
	}
	d.deleteAllObjects()
	d.restoreAndCheck(backup)
}

func TestBackupReplacesMissingFileWithoutVerification(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 4)
	d.putPhotos(d.userIDs)
	first := d.createBackup()
	harness.RequireNoError(t, os.Remove(d.listFiles("blobs/*/*/*")[0]))
	if result := d.createBackup().Result; len(result.DamagedFiles) != 1 || result.WrittenBytes > photoBytes+noteBytes {
		t.Fatalf("result = %+v, expected one replaced photo", result)
	}
	d.RunCLI("backup", "verify", first.ID, "--decrypt")
}

func TestRestoreOfLostPartitionsLosesOnlyTheDamagedPhoto(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	d.putPhotos(d.userIDs[:1])
	damagedPath := filepath.Base(d.createBackupAndListBlobs()[0])
	d.putPhotos(d.userIDs[1:4])
	backup := d.createBackup()
	harness.RequireNoError(t, harness.FlipBit(d.listFiles("blobs/*/*/" + damagedPath)[0], 100))
	d.wipeStorageNodes(3)
	d.expectFailure(damagedPath, "restore", backup.ID, "--all", "--lost-only", "--yes")
	photo := objectPath{d.userIDs[0], "photo"}
	delete(d.everWritten, photo)
	d.checkObjects()
	d.expectUnavailable(photo.userID, photo.name)
	if result := d.TryCLI("damage", "list"); result.ExitCode != 1 || !strings.Contains(result.Stdout, `"photo"`) {
		t.Fatalf("damage list = %+v, expected exit code 1 and the photo", result)
	}
	d.expectFailure(damagedPath, "restore", backup.ID, "--all", "--lost-only", "--yes")
	d.runJob("restore", backup.ID, "--user", d.userIDs[1], "--overwrite", "--yes")

	harness.RequireNoError(t, harness.FlipBit(d.listFiles("blobs/*/*/" + damagedPath)[0], 100))
	d.runJob("restore", backup.ID, "--all", "--lost-only", "--yes")
	d.everWritten[photo] = true
	d.checkObjects()
}

func (d *dataset) createBackupAndListBlobs() []string {
	d.createBackup()
	return d.listFiles("blobs/*/*/*")
}

func TestSurvivingReplicaIsNotDiscardedForDamagedBackup(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 8)
	backup := d.createBackup()
	harness.RequireNoError(t, harness.FlipBit(d.listFiles("records/*/*/*.records")[0], 100))
	d.wipeStorageNodes(2)
	d.expectFailure("nothing was restored", "restore", backup.ID, "--all", "--discard-minority", "--yes")
}

// The checksum of a manifest's file is public, so the test recomputes it as a writer could.
func TestAlteredManifestIsRefused(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 2)
	backup := d.createBackup()
	for _, path := range d.listFiles("backups/*") {
		encoded, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		var content json.RawMessage
		harness.RequireNoError(t, repository.DecodeDocument(path, encoded, &content))
		encoded, err = repository.EncodeDocument(json.RawMessage(bytes.Replace(content, []byte(`"total_bytes":`), []byte(`"total_bytes":1`), 1)))
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
	}
	d.expectFailure("was altered", "restore", backup.ID, "--all", "--yes")
	d.expectFailure("was altered", "verify", backup.ID)
}

func TestRollingVerificationKeepsToItsBudgetAndReachesEveryFile(t *testing.T) {
	t.Parallel()
	const runCount = 4
	d := startDataset(t, "", 200)
	totalBytes := d.createBackup().Result.WrittenBytes
	backups, err := d.Client.ListBackups(t.Context())
	harness.RequireNoError(t, err)
	d.RunCLI("policy", "--backup-verify-bytes", fmt.Sprint(backups[0].TotalBytes/runCount+1))
	var verifiedBytes []int64
	var sumBytes int64
	for range runCount {
		var verification struct {
			VerifiedBytes int64 `json:"verified_bytes"`
		}
		harness.RequireNoError(t, json.Unmarshal([]byte(d.RunCLI("backup", "verify", "--rolling", "--json")), &verification))
		verifiedBytes, sumBytes = append(verifiedBytes, verification.VerifiedBytes), sumBytes+verification.VerifiedBytes
	}
	if sumBytes != totalBytes || slices.Max(verifiedBytes) > totalBytes/2 {
		t.Fatalf("the runs verified %v bytes, expected similar parts of %d", verifiedBytes, totalBytes)
	}
}

func TestEarlierBackupFillsTheRangesThatDamageLeftOut(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	earlier := d.createBackup()
	later := d.createBackup("--full")
	harness.RequireNoError(t, harness.FlipBit(d.listFiles("records/*/*/*" + later.ID + "*.records")[0], 100))
	d.deleteAllObjects()
	failed := d.TryCLI("backup", "restore", later.ID, "--all", "--yes")
	ranges := regexp.MustCompile(`--range ([0-9a-f,-]+)`).FindStringSubmatch(failed.Stderr)
	if failed.ExitCode != 1 || ranges == nil {
		t.Fatalf("restore = %+v, expected exit code 1 and ranges", failed)
	}
	if result := d.runJob("restore", earlier.ID, "--range", ranges[1], "--yes").Result; result.RestoredObjects == 0 || result.ExistingObjects > 0 {
		t.Fatalf("result = %+v, expected only the objects that were left out", result)
	}
	d.expectRestored(earlier.contents)
	d.checkObjects()
	d.expectFailure("hexadecimal bounds", "restore", earlier.ID, "--range", "80-40", "--yes")
}

func TestBackupAfterKeyServiceRecoveryReplacesAKnownDamagedFile(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 1)
	d.putPhotos(d.userIDs)
	damaged := d.createBackup()
	path := d.listFiles("blobs/*/*/*")[0]
	harness.RequireNoError(t, harness.FlipBit(path, 100))
	d.expectFailure(filepath.Base(path), "verify", damaged.ID)
	d.recoverKeyService()
	harness.WaitUntil(t, "the cluster is healthy", d.CheckRepaired)
	d.RunCLI("backup", "verify", d.createBackup().ID)
}
