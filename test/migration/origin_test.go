package migration_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

func TestServersWithOneBucketNameAreDifferentSources(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	firstServer := strings.TrimPrefix(f.endpoint, "http://")
	f.deleteSource("marek/note")
	f.insertProxy() // Its address is that of a server on which marek never was.
	f.expectRefusal("another prefix or server", "--sync", "--yes")
	f.expectNote("marek", "")

	f.endpoint += "&server=" + firstServer
	f.cluster.RunCLI(f.listArguments("--sync", "--yes")...)
	f.expectNote("marek", "NoSuchKey")
}

func TestResumedMigrationOfAnEarlierReleaseRecordsItsServer(t *testing.T) {
	f := startWithNotes(t)
	f.cluster.CreateUsers("marek")
	earlierTag := types.Tag{Key: new(adminapi.MigrationTagKey), Value: new(fmt.Sprintf("%.16x", sha256.Sum256([]byte(sourceBucket+"/users/marek/"))))}
	_, err := f.target.PutBucketTagging(t.Context(), &s3.PutBucketTaggingInput{Bucket: new("marek"), Tagging: &types.Tagging{TagSet: []types.Tag{earlierTag}}})
	harness.RequireNoError(t, err)
	list := f.writeList("marek\n")
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, list)
	f.insertProxy()
	f.expectRefusal("another prefix or server", list)
}

func TestSyncAfterRemovalOfTheTagKeepsEarlierObjects(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	_, err := f.target.DeleteBucketTagging(t.Context(), &s3.DeleteBucketTaggingInput{Bucket: new("marek")})
	harness.RequireNoError(t, err)
	f.deleteSource("marek/note")
	harness.RequireNoError(t, f.putSource("marek/photo", []byte("added")))
	f.expectRefusal("marek/note", "--sync", "--yes")
	f.expectNote("marek", "")
	f.expectContent("marek", "photo", "added")
}
