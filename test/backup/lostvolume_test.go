package backup

import (
	"fmt"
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
