package gateway_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// The first cursor precedes every write of this release, and the deleted object was written by release 0.5.0.
func TestFeedAndKMSStartAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := harness.Version4Release.Start(t, harness.Options{KeyNodeCount: 3, PartitionCount: 1})
	ctx, test := t.Context(), newBucketTest(t, cluster)
	for _, name := range []string{"kept", "deleted"} {
		harness.RequireNoError(t, test.gateways[0].Put(ctx, *test.bucket, name, nil))
	}
	writeEarlierUser(t, test)
	upgradeNodes := func(roles wire.Role) {
		nodes := cluster.ListNodes(roles)
		harness.ApplyToNodes(nodes, (*harness.Node).Stop)
		harness.ApplyToNodes(nodes, (*harness.Node).UseCurrentRelease)
		cluster.StartNodes(nodes...)
	}
	upgradeNodes(wire.RoleGateway)
	device, keyRequest := &harness.Device{UserID: *test.bucket}, client.CreateAccessKeyRequest{Permissions: []string{"crypto"}}
	if refusal, _ := errors.AsType[*client.Error](getError(device.Synchronize(ctx, cluster.Client))); refusal == nil || refusal.StatusCode != http.StatusNotImplemented {
		t.Errorf("the feed during the upgrade fails with %v, expected 501", refusal)
	}
	if err := getError(cluster.Client.CreateAccessKey(ctx, keyRequest)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("creating a key with crypto during the upgrade = %v, expected ErrConflict", err)
	}
	expectNoQuotaDuringTheUpgrade(t, cluster.Client)
	upgradeNodes(wire.RoleKey | wire.RoleStorage)
	for _, endpoint := range cluster.ListEndpoints() {
		api := testutil.RequireValue(client.New(client.Config{Endpoints: []string{endpoint}, AccessKeyID: cluster.AccessKey.ID, SecretAccessKey: cluster.AccessKey.Secret}))
		harness.WaitUntil(t, "the gateway serves the feed", func() error { return getError(device.Synchronize(ctx, api)) })
	}
	test.requireSuccess(cluster.NewS3Client(0).DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: test.bucket, Key: new("deleted")}))
	changes := testutil.RequireValue(device.Synchronize(ctx, cluster.Client))
	if len(changes) != 1 || changes[0].Type != client.ChangeDelete || len(device.Objects) != 1 || device.Objects["kept"].Key == "" || device.ExpiryCount > 0 {
		t.Errorf("changes = %+v and device = %+v, expected one deletion and one remaining object", changes, device)
	}
	test.requireSuccess(cluster.Client.CreateAccessKey(ctx, keyRequest))
	expectEarlierUserIsCounted(t, cluster)
}
