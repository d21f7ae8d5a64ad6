package gateway_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// moveToTrash returns the ID of a version of trash/name that is due, and that no request has read.
func (t *bucketTest) moveToTrash(name string) *string {
	results := testutil.RequireValue(t.cluster.Client.RunBatch(t.Context(), *t.bucket, client.BatchRequest{
		Operations: []client.BatchOperation{{Type: client.BatchRename, Source: name, Key: "trash/" + name}},
	}))
	return &results[0].VersionID
}

func (t *bucketTest) readFeed() {
	harness.WaitUntil(t, "the feed is read", func() error {
		return getError((&harness.Device{UserID: *t.bucket}).Synchronize(t.Context(), t.cluster.Client))
	})
}

func (t *bucketTest) requireDamagedKeys(expected ...string) {
	t.Helper()
	var report client.DamageReport
	harness.RequireNoError(t, json.Unmarshal([]byte(t.cluster.TryCLI("damage", "list", "--json").Stdout), &report))
	var keys []string
	for _, object := range report.Damaged {
		keys = append(keys, object.Key)
	}
	t.requireTexts("damaged keys", keys, expected...)
}

// The change feed of release 0.6.0 wrote the version that it expired without its BlobRefs.
func TestVersionThatTheFeedHasBrokenIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := harness.Version5Release.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 1})
	test, photo := newBucketTest(t, cluster), generateBody(300_000)
	upgradeNodes := func(roles wire.Role) {
		nodes := cluster.ListNodes(roles)
		harness.ApplyToNodes(nodes, (*harness.Node).Stop)
		harness.ApplyToNodes(nodes, (*harness.Node).UseCurrentRelease)
		cluster.StartNodes(nodes...)
		test.readFeed()
	}
	test.setVersioning(test.gateways[0], types.BucketVersioningStatusEnabled)
	test.setRules(newPrefixRule("trash/", &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))}))
	test.putBody("note", []byte("old"))
	test.putBody("broken", photo)
	uploadID, shortBody := test.createUpload(), []byte("short")
	test.requireSuccess(test.gateways[0].CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: test.bucket, Key: uploadKey, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{testutil.RequireValue(test.uploadPart(uploadID, 1, shortBody))}},
	}))
	brokenID, shortID := test.moveToTrash("broken"), test.moveToTrash(*uploadKey)
	earlierBackupID := test.createBackup()
	test.readFeed()
	test.putBody("note", []byte("new"))

	upgradeNodes(wire.RoleGateway)
	test.putBody("kept", photo)
	keptID := test.moveToTrash("kept")
	test.readFeed() // The storage nodes still omit the BlobRefs.
	test.requireBody(0, s3.GetObjectInput{Key: new("trash/kept"), VersionId: keptID}, photo)

	upgradeNodes(wire.RoleKey | wire.RoleStorage)
	test.requireDamagedKeys("trash/broken")
	laterBackupID := test.createBackup()
	if result := cluster.TryCLI("backup", "verify", laterBackupID); result.ExitCode != 1 || !strings.Contains(result.Stderr, "without their chunks") {
		t.Fatalf("backup verify = %+v, expected a report of the version", result)
	}
	if result := cluster.TryCLI("backup", "restore", laterBackupID, "--user", *test.bucket, "--yes"); result.ExitCode != 1 {
		t.Fatalf("restore of the later backup = %+v, expected a failure", result)
	}
	// The broken version blocks no write of its key.
	test.deleteRules()
	test.deleteVersion("trash/broken", new(test.findMarkerID("trash/broken")))
	test.putBody("trash/broken", []byte("later"))

	test.restoreBackup(earlierBackupID)
	test.requireDamagedKeys()
	test.requireBody(0, s3.GetObjectInput{Key: new("trash/broken"), VersionId: brokenID}, photo)
	test.requireBody(0, s3.GetObjectInput{Key: new("trash/broken")}, []byte("later"))
	test.requireBody(0, s3.GetObjectInput{Key: new("trash/" + *uploadKey), VersionId: shortID}, shortBody)
	test.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("new"))
	cluster.RunCLI("backup", "verify", test.createBackup(), "--decrypt")
}
