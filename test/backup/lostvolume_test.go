package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreEndsTheCountOfLostVolumes(t *testing.T) {
	t.Parallel()
	d, _ := startBlobDataset(t, 1)
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	waitForLoss := func(isExpected bool) {
		harness.WaitUntil(t, fmt.Sprintf("status has lost volumes = %t", isExpected), func() error {
			status, err := d.Client.GetStatus(t.Context())
			if err == nil && (status.Volumes.Lost > 0) != isExpected {
				return fmt.Errorf("volumes = %+v", status.Volumes)
			}
			return err
		})
	}
	d.wipeBlobDisks()
	waitForLoss(true)
	d.RunCLI("backup", "restore", backup.ID, "--all", "--lost-only", "--yes")
	waitForLoss(false)
}

func TestRestoreOfAListRepairsOnlyItsUsers(t *testing.T) {
	t.Parallel()
	d := newDataset(t, startWithBlobDisks(t, ""), 30)
	d.putPhotos(d.userIDs)
	backup := d.createBackup()
	d.wipeBlobDisks()
	listPath := filepath.Join(t.TempDir(), "users.txt")
	for _, userIDs := range [][]string{d.userIDs[:12], d.userIDs[12:]} {
		harness.RequireNoError(t, os.WriteFile(listPath, []byte(strings.Join(userIDs, "\n")+"\n"), 0o600))
		if result := d.runJob("restore", backup.ID, "--file", listPath, "--yes").Result; result.RepairedVersions != uint64(len(userIDs)) {
			t.Fatalf("result = %+v, expected %d repaired versions", result, len(userIDs))
		}
	}
	d.checkObjects()
}
