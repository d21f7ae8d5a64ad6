package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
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

func TestBatchThatOnlyReadsHonorsItsTokenWithinTheQuota(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, userID := c.t.Context(), "halina"
		readNote := func(token string, count int) ([]client.BatchResult, error) {
			operations := slices.Repeat([]client.BatchOperation{{Type: client.BatchGet, Key: "note"}}, count)
			return c.admin.RunBatch(ctx, userID, client.BatchRequest{IdempotencyToken: token, Operations: operations})
		}
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		c.expectPut(userID, "note", 10_000, "")
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, userID, client.Quota{Bytes: new(int64(10_000))}))
		testutil.RequireValue(readNote("first", 1))
		testutil.RequireValue(readNote("large", 40))
		testutil.RequireValue(readNote("large", 41)) // The quota has no room for the first one's token.
		largeGets := slices.Repeat([]client.BatchOperation{{Type: client.BatchGet, Key: "note"}}, 40)
		deletion := client.BatchRequest{IdempotencyToken: "deletion", Operations: append(largeGets, client.BatchOperation{Type: client.BatchDelete, Key: "other"})}
		for _, expectedBytes := range []int{10_000, 0} {
			if results, err := c.admin.RunBatch(ctx, userID, deletion); err != nil || len(results[0].Body) != expectedBytes {
				c.t.Fatalf("a deletion beside large gets fails with %v, or its first body has not %d bytes", err, expectedBytes)
			}
		}
		write := client.BatchRequest{Operations: append(largeGets, client.BatchOperation{Type: client.BatchPut, Key: "other"})}
		if _, err := c.admin.RunBatch(ctx, userID, write); !errors.Is(err, client.ErrQuota) {
			c.t.Errorf("a write with a token for a response of 400 KB = %v, expected ErrQuota", err)
		}
		c.expectPut(userID, "note", 1, "")
		if results, err := readNote("first", 1); err != nil || len(results[0].Body) != 10_000 {
			c.t.Errorf("the repetition fails with %v, or differs from the first response", err)
		}
		if _, err := readNote("first", 2); !errors.Is(err, client.ErrInvalid) {
			c.t.Errorf("another request with the token = %v, expected ErrInvalid", err)
		}
	})
}

func TestCompletionCanBeRepeatedAfterItsVersionIsGone(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, s3Client, userID, key := c.t.Context(), c.newS3Client(0), "halina", "video"
		c.createVersionedUser(userID)
		upload := testutil.RequireValue(s3Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &userID, Key: &key}))
		part := testutil.RequireValue(s3Client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &userID, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part"),
		}))
		input := &s3.CompleteMultipartUploadInput{
			Bucket: &userID, Key: &key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}
		first := testutil.RequireValue(s3Client.CompleteMultipartUpload(ctx, input))
		testutil.RequireValue(s3Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: &key, VersionId: first.VersionId}))
		if repeated, err := s3Client.CompleteMultipartUpload(ctx, input); err != nil || *repeated.ETag != *first.ETag || *repeated.VersionId != *first.VersionId {
			c.t.Errorf("the repetition = %+v, %v, expected %+v", repeated, err, first)
		}
		c.expectUsage("the repetition", client.Usage{User: userID})
	})
}

// A batch's response lacks most stored headers, so they must not count toward the size of its token.
func TestTokenOfGetsWithLongHeadersIsNotDamaged(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, userID := c.t.Context(), "halina"
		testutil.RequireValue(c.admin.CreateUsers(ctx, userID))
		testutil.RequireValue(c.newS3Client(0).PutObject(ctx, &s3.PutObjectInput{Bucket: &userID, Key: new("note"), CacheControl: new(strings.Repeat("a", 2000))}))
		gets := slices.Repeat([]client.BatchOperation{{Type: client.BatchGet, Key: "note"}}, 99)
		testutil.RequireValue(c.admin.RunBatch(ctx, userID, client.BatchRequest{IdempotencyToken: "token", Operations: gets}))
		c.expectUsage("the batch", client.Usage{User: userID, Objects: 1})
	})
}

func TestRefusalOfABatchEndsItsOtherAttempts(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		const path, format = "/halina?batch=", `{"idempotency_token": "%s", "operations": [{"type": "delete", "key": "note"}, %s]}`
		setQuota := func(objectCount int64) {
			testutil.RequireNoError(c.t, c.admin.SetQuota(c.t.Context(), affectedUserID, client.Quota{Objects: &objectCount}))
		}
		setQuota(1)
		for _, refusal := range []struct {
			token, operations string
			status            int
			removeCause       func()
		}{
			{"quota", `{"type": "put", "key": "a"}, {"type": "put", "key": "b"}`, http.StatusForbidden, func() { setQuota(10) }},
			{"condition", `{"type": "delete", "key": "index", "if_match": "*"}`, http.StatusPreconditionFailed, func() { c.putNotes(affectedUserID, "index") }},
			{"source", `{"type": "rename", "key": "photo", "source": "upload"}`, http.StatusNotFound, func() { c.putNotes(affectedUserID, "upload") }},
		} {
			batch := fmt.Sprintf(format, refusal.token, refusal.operations)
			sendFirstAttempt := c.signPost(0, path, batch, time.Now()) // A proxy delivers it late.
			retryStatus := c.signPost(1, path, batch, time.Now())()
			refusal.removeCause()
			if status := sendFirstAttempt(); retryStatus != refusal.status || status != refusal.status || c.isObjectMissing("note") {
				c.t.Fatalf("%s: the retry got %d and the first attempt %d, expected %d and no change", refusal.token, retryStatus, status, refusal.status)
			}
		}
		corrected := fmt.Sprintf(format, "condition", `{"type": "delete", "key": "index"}`)
		if status := c.signPost(0, path, corrected, time.Now())(); status != http.StatusOK || !c.isObjectMissing("note") {
			c.t.Errorf("another batch with the token of a refused one got %d, expected it to apply", status)
		}
	})
}

// The condition begins to hold at each stage of the slow attempt in turn.
func TestConcurrentAttemptsOfABatchGetOneOutcome(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		const delay = 50 * time.Millisecond
		c.degradeLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleStorage), newDelayedLink(delay))
		statusCounts := map[int]int{}
		for index := range 16 {
			batch := fmt.Sprintf(`{"idempotency_token": "%[1]d", "operations": [{"type": "delete", "key": "%[1]d", "if_match": "*"}]}`, index)
			sendSlowAttempt, slowStatus := c.signPost(0, "/halina?batch=", batch, time.Now()), make(chan int)
			go func() { slowStatus <- sendSlowAttempt() }()
			time.Sleep(time.Duration(index) * delay)
			testutil.RequireNoError(c.t, c.newS3Client(1).Put(c.t.Context(), affectedUserID, fmt.Sprint(index), nil))
			status := c.signPost(1, "/halina?batch=", batch, time.Now())()
			if other, isDeleted := <-slowStatus, c.isObjectMissing(fmt.Sprint(index)); other != status || isDeleted != (status == http.StatusOK) {
				c.t.Errorf("batch %d: the attempts got %d and %d, and the deletion applied = %t", index, other, status, isDeleted)
			}
			statusCounts[status]++
		}
		if statusCounts[http.StatusOK] == 0 || statusCounts[http.StatusPreconditionFailed] == 0 {
			c.t.Errorf("statuses = %v, expected both outcomes", statusCounts)
		}
	})
}

func TestQuotaRefusesNoDeletingBatchWhilePassesPause(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		ctx := c.t.Context()
		c.setExpirationYear(affectedUserID, futureYear)
		c.expectPut(affectedUserID, "note", 30_000, "")
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, affectedUserID, client.Quota{Bytes: new(int64(30_000))}))
		// Slow passes use up the credit for their pauses.
		c.degradeLinks(c.listMachines(wire.RoleGateway), c.listMachines(wire.RoleStorage), newDelayedLink(150*time.Millisecond))
		for index := range 8 {
			deletion := []string{`, {"type": "delete", "key": "other"}`, ""}[index%2]
			batch := fmt.Sprintf(`{"idempotency_token": "%d", "operations": [{"type": "get", "key": "note"}%s]}`, index, deletion)
			if status := c.signPost(0, "/halina?batch=", batch, time.Now())(); status != http.StatusOK {
				c.t.Errorf("batch %d got %d, expected 200", index, status)
			}
		}
	})
}
