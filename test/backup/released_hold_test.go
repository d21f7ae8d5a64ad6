package backup

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/harness"
)

func TestRestoreUnderANewHoldBringsBackNoVersionOfAReleasedOne(t *testing.T) {
	t.Parallel()
	checkRestoreUnderANewHold(t, func(d *dataset) string { return d.createBackup().ID })
}

func TestRestorePointBeforeTheFirstBackupBringsBackNoReleasedVersion(t *testing.T) {
	t.Parallel()
	checkRestoreUnderANewHold(t, (*dataset).WaitForRestorePoint)
}

func checkRestoreUnderANewHold(t *testing.T, createSource func(*dataset) (id string)) {
	d := startDataset(t, "", 1)
	userID := d.userIDs[0]
	d.RunCLI("hold", "set", userID)
	d.putObject(userID, "note-0", noteBytes)
	d.requireHeldKeys(userID, "note-0")
	sourceID := createSource(d)
	d.RunCLI("hold", "release", userID, "--yes")
	// Storage frees the released version at a time of its own, and a new hold would keep it.
	harness.WaitUntil(t, "the released version is freed", func() error {
		d.RunCLI("hold", "set", userID)
		for version, err := range d.Client.ListHeldVersions(t.Context(), userID) {
			d.RunCLI("hold", "release", userID, "--yes")
			time.Sleep(time.Second)
			return cmp.Or(err, fmt.Errorf("version %q is still kept", version.Key))
		}
		return nil
	})
	d.runJob("restore", sourceID, "--user", userID, "--yes")
	d.requireHeldKeys(userID)
}
