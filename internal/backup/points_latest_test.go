package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/backup/layers"
)

func TestLatestPrefersAPartialBackupToAnOutdatedRestorePoint(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	pointID, backupID := formatPointID(start.Add(time.Hour)), start.Add(2*time.Hour).Format(idLayout)
	point := storedBackup{id: pointID, Manifest: &Manifest{ID: pointID, RoundID: pointID, Entries: []layers.Entry{{Index: "earlier"}}}}
	entry := layers.Entry{Index: "later", UnavailableObjects: 1, CarriedFrom: start.Format(idLayout)}
	partial := storedBackup{id: backupID, Manifest: &Manifest{ID: backupID, Entries: []layers.Entry{entry}}}
	if !partial.isNewerThan(point, ArchiveStatus{}) {
		t.Error("selected the restore point from an hour before the backup, expected the backup")
	}
	if partial.isNewerThan(point, ArchiveStatus{PointID: pointID, RoundID: formatPointID(start.Add(2 * time.Hour))}) {
		t.Error("selected the partial backup, expected the restore point that a later round has confirmed")
	}
}
