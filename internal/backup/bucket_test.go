package backup

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/s3mock"
	"github.com/harbornote/shredstore/internal/replication/transport"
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

func TestPruneDeletesNoFileOnTheWordOfOneNode(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		c, bucket := startClusterWithBucket(t)
		c.incarnation.Add(1)
		c.createBackups(1)
		c.incarnation.Add(1)
		keptID := c.createBackups(1)
		kept := c.listFileNames("", keptID)
		compromised := c.network.AddEndpoint("compromised", wire.RoleStorage)
		transport.HandleJSON(compromised, methodRunTask, wire.RoleKey, func(context.Context, transport.Peer, Task) (result TaskResult, _ error) {
			for _, name := range bucket.ListKeys("") {
				result.Unneeded = append(result.Unneeded, repository.VersionedFile{File: repository.File{Name: name}})
			}
			return result, nil
		})
		if c.nodes = append(c.nodes, compromised.ID()); isFirst {
			slices.Reverse(c.nodes)
		}
		c.expectError(c.pruneByAge(), "")
		if names := bucket.ListKeys(""); !slices.Equal(names, kept) {
			t.Errorf("files = %v, expected those of backup %s: %v", names, keptID, kept)
		}
	}
}

func TestScheduledBackupReliesOnTheListingOfThePrune(t *testing.T) {
	c, bucket := startClusterWithBucket(t)
	c.createBackups(1)
	lostName := bucket.ListKeys("records/")[1]
	testutil.RequireNoError(t, c.coordinator.Files.Delete(t.Context(), lostName))
	pruned := c.runJob(time.Second, newJob(adminapi.BackupPrune))
	if len(pruned.Damage) != 1 || pruned.Damage[0].File != lostName {
		t.Fatalf("the prune has reported %v, expected %s", pruned.Damage, lostName)
	}
	var listingCount atomic.Int64
	bucket.SetFaults(func(request s3mock.Request) s3mock.Fault {
		if request.Operation == s3mock.OperationList && request.Key != manifestPrefix {
			listingCount.Add(1)
		}
		return s3mock.Fault{}
	})
	job := Job{LastPruneID: pruned.JobID}
	job.Request = newScheduledJob(adminapi.BackupCreate, "").Request
	if c.expectError(c.runJob(time.Hour, job), ""); listingCount.Load() > 0 {
		t.Errorf("the backup has made %d listings, expected none", listingCount.Load())
	}
	if c.expectError(c.runJob(time.Hour, job), ""); listingCount.Load() == 0 {
		t.Error("the backup has made no listing, although no prune has followed its base")
	}
}
