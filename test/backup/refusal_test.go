package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

// Manifests and indexes have a second copy, so only these files can fail a restore.
func TestRestoreNamesEachDamagedFileAndImportsNothingWrong(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 24)
	d.putPhotos(d.userIDs[:2])
	backup := d.createBackup()
	for _, pattern := range []string{"records/*/*/*.records", "blobs/*/*/*"} {
		path := d.listFiles(pattern)[0]
		original, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		flipped := slices.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, original[:len(original)-1], nil} {
			d.deleteAllObjects()
			harness.RequireNoError(t, os.Remove(path))
			if damaged != nil {
				harness.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
			}
			d.expectFailure(filepath.Base(path), "restore", backup.ID, "--all", "--yes")
			harness.RequireNoError(t, os.WriteFile(path, original, 0o600))
			// Without --overwrite, a wrong object from the failed restore would stay.
			d.runJob("restore", backup.ID, "--all", "--yes")
			d.expectRestored(backup.contents)
			d.checkObjects()
		}
	}
}

func TestPruneDeletesNothingBesideABackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	other := startDataset(t, "", 1)
	other.createBackup()
	d := startDataset(t, "", 2)
	d.createBackup()
	d.createBackup()
	harness.RequireNoError(t, os.CopyFS(filepath.Join(d.BackupRepository, "backups"), os.DirFS(filepath.Join(other.BackupRepository, "backups"))))
	listFiles := func() []string { return append(d.listFiles("backups/*"), d.listFiles("records/*/*/*")...) }
	expected := listFiles()
	d.expectFailure("each cluster needs its own repository", "prune", "--keep-last", "1", "--yes")
	if files := listFiles(); !slices.Equal(files, expected) {
		t.Fatalf("the repository holds %v, expected %v", files, expected)
	}
}
