package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

func TestEachEntryOfAPartialBackupHasItsOwnCopyTime(t *testing.T) {
	carriedAt, middle := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), wire.StorageID{0x80}
	startedAt := carriedAt.AddDate(0, 0, 1)
	var manifest Manifest
	manifest.StartedAt = startedAt
	manifest.Entries = []layers.Entry{{Range: wire.Range{End: middle}, CarriedFrom: carriedAt.Format(idLayout)}, {Range: wire.Range{Start: middle}}}
	var run jobRun
	run.job.SubmittedAt = startedAt
	var task Task
	run.setCopyTimes(&task, &manifest)
	for user, expected := range map[wire.StorageID]time.Time{{}: carriedAt, middle: startedAt} {
		if actual := task.getCopyTime(user); !actual.Equal(expected) {
			t.Errorf("copy time of user %x = %v, expected %v", user, actual, expected)
		}
	}
}
