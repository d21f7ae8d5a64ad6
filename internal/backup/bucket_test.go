package backup

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func startClusterWithBucket(t *testing.T) (*testCluster, *s3mock.Bucket) {
	bucket, location := s3mock.Start(t)
	c := startTestCluster(t, wire.MaxClusterVersion)
	c.coordinator.Store = testutil.RequireValue(OpenStore(location, c.coordinator.Settings, c))
	return c, bucket
}

func (c *testCluster) verifyBackup(id string) Outcome {
	verification := newJob(adminapi.BackupVerify)
	verification.Request.BackupID = id
	return c.runJob(time.Second, verification)
}

func TestNextBackupRewritesArchivedFiles(t *testing.T) {
	c, bucket := startClusterWithBucket(t)
	bucket.SetPaging(s3mock.Paging{KeyCount: 1, EmptyPageCount: 2})
	firstID := c.createBackups(1)
	archived := []string{formatManifestName(firstID), bucket.ListKeys("records/")[1]}
	for _, key := range archived {
		bucket.ArchiveObject(key)
	}
	outcome := c.runJob(time.Hour, newJob(adminapi.BackupCreate))
	if c.expectError(outcome, ""); !slices.Contains(outcome.Result.DamagedFiles, archived[1]) {
		t.Errorf("damaged files = %v, expected %s", outcome.Result.DamagedFiles, archived[1])
	}
	c.expectError(c.verifyBackup(firstID), "")
	c.expectError(c.verifyBackup(outcome.JobID), "")
}

func TestDeniedDeletionSparesOnlyItsOwnFiles(t *testing.T) {
	c, bucket := startClusterWithBucket(t)
	var ids []string
	for range 4 {
		c.incarnation.Add(1) // The backup reuses no index.
		ids = append(ids, c.createBackups(1))
	}
	lockedIndex := c.listFileNames("records/", ids[1])[0]
	bucket.SetFaults(func(request s3mock.Request) s3mock.Fault {
		if request.Operation == s3mock.OperationDelete && (request.Key == lockedIndex || strings.HasPrefix(request.Key, formatManifestName(ids[0]))) {
			return s3mock.Fault{StatusCode: http.StatusForbidden, Code: "AccessDenied"}
		}
		return s3mock.Fault{}
	})
	c.expectError(c.pruneByAge(), "denied a deletion")
	c.listBackups(2)
	if names := slices.Concat(c.listFileNames("", ids[1]), c.listFileNames("", ids[2])); !slices.Equal(names, []string{lockedIndex}) {
		t.Errorf("the pruned backups have left %v, expected only %s", names, lockedIndex)
	}
	c.expectError(c.verifyBackup(ids[0]), "")

	bucket.SetFaults(nil)
	c.now = c.now.Add(time.Second)
	c.expectError(c.pruneByAge(), "")
	if names := bucket.ListKeys("records/"); !slices.Equal(names, c.listFileNames("records/", ids[3])) {
		t.Errorf("files = %v, expected only those of backup %s", names, ids[3])
	}
}
