package gateway_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// The helpers in this file are steps of TestFeedAndKMSStartAfterTheUpgrade.

const earlierUser, earlierPhotoBytes = "earlier-user", 100_000

func writeEarlierUser(t *testing.T, test *bucketTest) {
	test.cluster.CreateUsers(earlierUser)
	harness.RequireNoError(t, test.gateways[0].Put(t.Context(), earlierUser, "photo", make([]byte, earlierPhotoBytes)))
	harness.RequireNoError(t, test.gateways[0].Put(t.Context(), earlierUser, "note", []byte("text")))
	test.requireSuccess(test.gateways[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(earlierUser), Key: new("video")}))
}

func expectNoQuotaDuringTheUpgrade(t *testing.T, api *client.Client) {
	for name, err := range map[string]error{
		"a quota":                   api.SetQuota(t.Context(), earlierUser, client.Quota{Bytes: new(int64(1))}),
		"a default quota":           getError(api.SetBucketDefaults(t.Context(), []byte(`{"quota": {"bytes": 1}}`))),
		"the feed of changed users": getError(api.ListChangedUsers(t.Context(), "", 0)),
	} {
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.StatusCode != http.StatusNotImplemented {
			t.Errorf("%s during the upgrade fails with %v, expected 501", name, err)
		}
	}
	if usage := testutil.RequireValue(api.GetUsage(t.Context(), earlierUser)); usage.Bytes != earlierPhotoBytes+4 {
		t.Errorf("usage during the upgrade = %+v", usage)
	}
}

// expectEarlierUserIsCounted requires the quota and the feed of changed users for records without sizes, and a user without an index entry.
func expectEarlierUserIsCounted(t *testing.T, cluster *harness.Cluster) {
	ctx, gateway, worker := t.Context(), cluster.NewS3Client(0), new(harness.Worker)
	testutil.RequireValue(worker.Drain(ctx, cluster.Client))
	harness.RequireNoError(t, cluster.Client.SetQuota(ctx, earlierUser, client.Quota{Bytes: new(int64(earlierPhotoBytes + 5))}))
	if err := gateway.Put(ctx, earlierUser, "second", []byte("ab")); harness.GetErrorCode(err) != "QuotaExceeded" {
		t.Errorf("a PUT beyond the quota = %v", err)
	}
	harness.RequireNoError(t, gateway.Put(ctx, earlierUser, "second", []byte("a")))
	expected := client.Usage{User: earlierUser, Objects: 3, Bytes: earlierPhotoBytes + 5, OpenUploads: 1, QuotaBytes: earlierPhotoBytes + 5}
	if actual := testutil.RequireValue(cluster.Client.GetUsage(ctx, earlierUser)); actual != expected {
		t.Errorf("usage = %+v, expected %+v", actual, expected)
	}
	if photo := testutil.RequireValue(gateway.Get(ctx, earlierUser, "photo")); len(photo) != earlierPhotoBytes {
		t.Errorf("the photo has %d bytes, expected %d", len(photo), earlierPhotoBytes)
	}
	if users := testutil.RequireValue(worker.Drain(ctx, cluster.Client)); len(users) != 1 || !users[earlierUser] {
		t.Errorf("changed users = %v, expected %s", users, earlierUser)
	}
}
