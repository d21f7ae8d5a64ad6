package simulation

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestTokenOutlastsTheDeletionOfItsBucket(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, s3Client, userID := c.t.Context(), c.newS3Client(0), "halina"
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		batch := client.BatchRequest{IdempotencyToken: "token", Operations: []client.BatchOperation{{Type: client.BatchPut, Key: "note", Body: []byte("old")}}}
		testutil.RequireValue(c.admin.RunBatch(ctx, userID, batch))
		c.deleteNote(userID, "note")
		testutil.RequireValue(s3Client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &userID}))
		testutil.RequireValue(c.admin.CancelErasures(ctx, client.CancellationsRequest{Users: []string{userID}}))
		c.waitUntil("the bucket is open again", func() error { return s3Client.Put(ctx, userID, "note", []byte("new")) })
		testutil.RequireValue(c.admin.RunBatch(ctx, userID, batch))
		if body, err := s3Client.Get(ctx, userID, "note"); err != nil || string(body) != "new" {
			c.t.Errorf("note after the retry = %q, %v, expected the newer write", body, err)
		}
	})
}
