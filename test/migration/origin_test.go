package migration_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/migration"
	"github.com/harbornote/shredstore/test/harness"
)

func TestServersWithOneBucketNameAreDifferentSources(t *testing.T) {
	f := startWithNotes(t)
	f.expectMigration(migration.Result{Users: 3, CopiedObjects: 3})
	firstServer := strings.TrimPrefix(f.endpoint, "http://")
	f.deleteSource("marek/note")
	f.insertProxy() // Its address is that of a server on which marek never was.
	f.expectRefusal("another prefix or server", "--sync", "--yes", "--allow-empty")
	f.expectNote("marek", "")

	f.endpoint += "&server=" + firstServer
	f.cluster.RunCLI(f.listArguments("--sync", "--yes", "--allow-empty")...)
	f.expectNote("marek", "NoSuchKey")
}

// tagAsEarlierRelease creates the user as `migrate` of release 0.4.0 did.
func (f *fixture) tagAsEarlierRelease(userID string) {
	f.cluster.CreateUsers(userID)
	earlierTag := types.Tag{Key: new(adminapi.MigrationTagKey), Value: new(fmt.Sprintf("%.16x", sha256.Sum256([]byte(sourceBucket+"/users/"+userID+"/"))))}
	_, err := f.target.PutBucketTagging(f.Context(), &s3.PutBucketTaggingInput{Bucket: new(userID), Tagging: &types.Tagging{TagSet: []types.Tag{earlierTag}}})
	harness.RequireNoError(f, err)
}

func TestResumedMigrationOfAnEarlierReleaseRecordsItsServer(t *testing.T) {
	f := startWithNotes(t)
	f.tagAsEarlierRelease("marek")
	f.expectRefusal("an earlier release began", "--sync", "--yes")
	list := f.writeList("marek\n")
	f.expectRefusal("an earlier release began", "--sync", "--yes", list)
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, list, "--assume-unused")
	f.expectMigration(migration.Result{Users: 1, UnchangedObjects: 1}, list, "--sync", "--yes")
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

func TestWriteEndsAMigrationOfAnEarlierRelease(t *testing.T) {
	f := startWithNotes(t)
	// Only a gateway that knows cluster version 4 accepts this run, and the test writes through that gateway.
	f.cluster.ListNodes(wire.RoleGateway)[1].Kill()
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, f.writeList("halina\n"))
	f.tagAsEarlierRelease("marek")
	harness.RequireNoError(t, f.target.Put(t.Context(), "marek", "note", []byte("edited")))
	f.expectRefusal("Another client has written to this user, so", "--sync", "--yes", "--assume-unused", f.writeList("marek\n"))
	f.expectContent("marek", "note", "edited")

	f.tagAsEarlierRelease("olga")
	_, err := f.target.DeleteBucketTagging(t.Context(), &s3.DeleteBucketTaggingInput{Bucket: new("olga")})
	harness.RequireNoError(t, err)
	_, err = f.target.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("olga"), Key: new("note")})
	harness.RequireNoError(t, err)
	f.expectRefusal("Another client has written", f.writeList("olga\n"))
	f.expectNote("olga", "NoSuchKey")
}

func TestGatewayResumesNoMigrationOfAnEarlierReleaseByItself(t *testing.T) {
	f := startWithNotes(t)
	f.tagAsEarlierRelease("marek")
	// This is the request of the command of release 0.5.0.
	body := adminapi.MigrationRequest{Origin: "test", Resume: true, Run: "first"}
	err := f.cluster.Client.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "migrations/marek", Body: body}, new(adminapi.MigrationResponse))
	if err == nil || !strings.Contains(err.Error(), "--assume-unused") {
		t.Errorf("error = %v, expected a refusal that names --assume-unused", err)
	}
}

func TestLateStartOfAnEarlierRunChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3})
	cluster.CreateUsers("marek")
	for _, step := range []struct{ run, previousRun, expectedOtherRun string }{
		{"first", "", ""}, {"second", "", "first"}, {"second", "first", ""}, {"first", "", "second"}, {"third", "", "second"},
	} {
		var response adminapi.MigrationResponse
		body := adminapi.MigrationRequest{Origin: "test", Run: step.run, PreviousRun: step.previousRun}
		err := cluster.Client.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "migrations/marek", Body: body}, &response)
		if err != nil || response.OtherRun != step.expectedOtherRun {
			t.Fatalf("step %+v: response = %+v, error = %v", step, response, err)
		}
	}
}

func TestLateWriteOfAnEarlierRunIsRefused(t *testing.T) {
	f := startWithNotes(t)
	f.insertProxy()
	list := f.writeList("marek\n")
	f.expectMigration(migration.Result{Users: 1, CopiedObjects: 1}, list)
	harness.RequireNoError(t, f.putSource("marek/photo", []byte("deleted later")))
	arguments := f.listArguments("--sync", "--yes", list)
	var isInterrupted atomic.Bool
	f.alterResponse.Store(new(func(response *http.Response) {
		if !isObjectRead(response, "marek/photo") || isInterrupted.Swap(true) {
			return
		}
		_, err := f.source.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(sourceBucket), Key: new("users/marek/photo")})
		if outcome := f.cluster.TryCLI(arguments...); err != nil || outcome.ExitCode != 0 {
			t.Errorf("later run = %+v, error of the deletion = %v", outcome, err)
		}
	}))
	f.expectRefusal("Another run", list)
	if _, err := f.target.Get(t.Context(), "marek", "photo"); harness.GetErrorCode(err) != "NoSuchKey" {
		t.Errorf("error = %v, expected NoSuchKey", err)
	}
}
