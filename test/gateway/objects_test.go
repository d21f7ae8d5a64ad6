package gateway_test

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/test/harness"
)

// requireRanges reads the object key between all pairs of offsets next to boundaries.
func (t *bucketTest) requireRanges(key string, body []byte, boundaries ...int) {
	t.Helper()
	t.requireBody(1, s3.GetObjectInput{Key: &key}, body)
	var offsets []int
	for _, boundary := range append(boundaries, 1, len(body)-1) {
		offsets = append(offsets, boundary-1, boundary)
	}
	for _, first := range offsets {
		for _, last := range offsets {
			if 0 <= first && first <= last && last < len(body) {
				t.requireBody(1, s3.GetObjectInput{Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", first, last))}, body[first:last+1])
			}
		}
	}
}

func testSizesAndRanges(t *bucketTest) {
	const inline, chunk = envelope.MaxInlineBytes, envelope.ChunkBytes
	for _, size := range []int{0, 1, inline, inline + 1, chunk - 1, chunk, chunk + 1, 10*chunk + 17, 1024} {
		body := generateBody(size)
		harness.RequireNoError(t, t.gateways[0].Put(t.Context(), *t.bucket, "object", body))
		t.requireRanges("object", body, envelope.SegmentBytes, chunk)
	}
}

// testCachedChunks reads each version often enough for the chunk cache to admit it.
func testCachedChunks(t *bucketTest) {
	for range 2 {
		body := generateBody(2*envelope.ChunkBytes + 17)
		harness.RequireNoError(t, t.gateways[0].Put(t.Context(), *t.bucket, "photo", body))
		for readIndex := range 3 * len(t.gateways) {
			t.requireBody(readIndex%len(t.gateways), s3.GetObjectInput{Key: new("photo")}, body)
		}
		t.requireRanges("photo", body, envelope.SegmentBytes, envelope.ChunkBytes)
	}
	t.eraseUser()
	_, err := t.gateways[0].GetObject(t.Context(), &s3.GetObjectInput{Bucket: t.bucket, Key: new("photo")})
	t.requireErrorCode(err, "UserErased")
}

// testConditionalCounter counts in an object's length, by compare-and-swap.
func testConditionalCounter(t *bucketTest) {
	const writerCount, incrementCount = 6, 10
	key := new("counter")
	increment := func(gateway harness.S3Client) error {
		input := &s3.PutObjectInput{Bucket: t.bucket, Key: key, IfNoneMatch: new("*"), Body: bytes.NewReader([]byte{0})}
		if head, err := gateway.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: t.bucket, Key: key}); err == nil {
			input.IfNoneMatch, input.IfMatch, input.Body = nil, head.ETag, bytes.NewReader(make([]byte, *head.ContentLength+1))
		}
		_, err := gateway.PutObject(t.Context(), input)
		return err
	}
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for successCount := 0; successCount < incrementCount; {
				if err := increment(t.gateways[index%2]); err == nil {
					successCount++
				} else if harness.GetErrorCode(err) != "PreconditionFailed" {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	t.requireBody(0, s3.GetObjectInput{Key: key}, make([]byte, writerCount*incrementCount))
}

func testCopyOutlivesErasure(t *bucketTest) {
	source := newBucketTest(t.TB, t.cluster)
	bodies := map[string][]byte{"note": generateBody(100), "photo": generateBody(3 << 20)}
	for key, body := range bodies {
		harness.RequireNoError(t, t.gateways[0].Put(t.Context(), *source.bucket, key, body))
		t.requireSuccess(t.gateways[1].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: t.bucket, Key: &key, CopySource: new(*source.bucket + "/" + key)}))
	}
	t.requireSuccess(t.gateways[1].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: source.bucket}))
	source.eraseUser()

	_, err := t.gateways[1].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: source.bucket})
	t.requireErrorCode(err, "UserErased")
	for key, body := range bodies {
		t.requireBody(0, s3.GetObjectInput{Key: &key}, body)
		_, err := t.gateways[0].Get(t.Context(), *source.bucket, key)
		t.requireErrorCode(err, "UserErased")
	}
}
