package backup

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
)

func TestFormerRepositoryCountsItsExpiredBackups(t *testing.T) {
	c := startTestCluster(t, wire.MaxClusterVersion)
	c.createBackups(3)
	inspectLocation := func(location string) adminapi.FormerRepository {
		return InspectFormerRepository(t.Context(), location, c.coordinator.Settings, adminapi.Policy{BackupRetentionSeconds: secondsPerDay}, c.now.Add(time.Hour))
	}
	if former := inspectLocation(c.coordinator.Location); former.BackupCount != 3 || former.ExpiredBackupCount != 2 || former.Error != "" {
		t.Errorf("result = %+v, expected 3 backups of which 2 have expired", former)
	}
	if former := inspectLocation(t.TempDir()); former.BackupCount != 0 || former.Error != "" {
		t.Errorf("result = %+v, expected no backup in an emptied directory", former)
	}
	bucket, location := s3mock.Start(t)
	bucket.SetFaults(func(s3mock.Request) s3mock.Fault { return s3mock.Fault{StatusCode: 403, Code: "InvalidAccessKeyId"} })
	if former := inspectLocation(location); former.Error == "" {
		t.Errorf("result = %+v, expected the error of the listing", former)
	}
}
