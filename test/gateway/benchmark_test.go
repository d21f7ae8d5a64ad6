package gateway_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/test/harness"
)

// timeOperation reports the mean duration of repetitionCount calls.
func timeOperation(b *testing.B, name string, repetitionCount int, operation func()) {
	start := time.Now()
	for range repetitionCount {
		operation()
	}
	b.ReportMetric(time.Since(start).Seconds()*1000/float64(repetitionCount), "ms/"+name)
}

func (t *bucketTest) runConcurrently(count int, operation func(index int) error) {
	var group errgroup.Group
	group.SetLimit(128)
	for index := range count {
		group.Go(func() error { return operation(index) })
	}
	harness.RequireNoError(t, group.Wait())
}

// BenchmarkOperations times one client's operations on small and large inputs.
// Run it with -benchtime=1x.
func BenchmarkOperations(b *testing.B) {
	cluster := harness.Start(b, harness.Options{})
	for _, benchmark := range []struct {
		parameter string
		values    []int
		run       func(*testing.B, *bucketTest, int)
	}{
		{"bytes", []int{1 << 10, 2 << 20, 128 << 20}, timeObjectOperations},
		{"parts", []int{1, 10_000}, timeUploadOperations},
		{"versions", []int{10, 2000}, timeVersionOperations},
		{"objects", []int{10, 50_000, 500_000}, timeListings},
		{"expiring", []int{10, 100_000}, timeLifecycle},
		{"form-bytes", []int{1 << 10, 2 << 20, 128 << 20}, timeDirectAccess},
	} {
		for _, value := range benchmark.values {
			b.Run(fmt.Sprintf("%s=%d", benchmark.parameter, value), func(b *testing.B) { benchmark.run(b, newBucketTest(b, cluster), value) })
		}
	}
}

func timeObjectOperations(b *testing.B, t *bucketTest, size int) {
	ctx, gateway, key, body, count := b.Context(), t.gateways[0], new("object"), generateBody(size), min(100, 1+(40<<20)/size)
	getRange := func(byteRange *string) {
		output, err := gateway.GetObject(ctx, &s3.GetObjectInput{Bucket: t.bucket, Key: key, Range: byteRange})
		harness.RequireNoError(b, err)
		defer output.Body.Close()
		t.requireSuccess(io.Copy(io.Discard, output.Body))
	}
	timeOperation(b, "put", count, func() { harness.RequireNoError(b, gateway.Put(ctx, *t.bucket, *key, body)) })
	timeOperation(b, "get", count, func() { getRange(nil) })
	timeOperation(b, "range", 100, func() { getRange(new("bytes=-100")) })
	timeOperation(b, "copy", count, func() {
		t.requireSuccess(gateway.CopyObject(ctx, &s3.CopyObjectInput{Bucket: t.bucket, Key: new("copy"), CopySource: new(*t.bucket + "/" + *key)}))
	})
	timeOperation(b, "tag", 100, func() {
		t.requireSuccess(gateway.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: t.bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: key, Value: key}}},
		}))
	})
}

func timeUploadOperations(b *testing.B, t *bucketTest, partCount int) {
	var uploadID *string
	timeOperation(b, "create", 1, func() { uploadID = t.createUpload() })
	parts := make([]types.CompletedPart, partCount)
	t.runConcurrently(partCount, func(index int) (err error) {
		parts[index], err = t.uploadPart(uploadID, int32(index+1), []byte("part"))
		return err
	})
	timeOperation(b, "list-parts", 1, func() {
		t.requireSuccess(t.gateways[0].ListParts(b.Context(), &s3.ListPartsInput{Bucket: t.bucket, Key: uploadKey, UploadId: uploadID}))
	})
	// Only the last part of an object may be this small, so the others are discarded.
	timeOperation(b, "complete", 1, func() {
		t.requireSuccess(t.gateways[0].CompleteMultipartUpload(b.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: t.bucket, Key: uploadKey, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts[:1]},
		}))
	})
}

func timeVersionOperations(b *testing.B, t *bucketTest, versionCount int) {
	ctx, gateway, key := b.Context(), t.gateways[0], new("note")
	t.setVersioning(gateway, types.BucketVersioningStatusEnabled)
	timeOperation(b, "put", versionCount, func() { harness.RequireNoError(b, gateway.Put(ctx, *t.bucket, *key, generateBody(1024))) })
	var versions []types.ObjectVersion
	timeOperation(b, "list", 1, func() {
		for pages := s3.NewListObjectVersionsPaginator(gateway, &s3.ListObjectVersionsInput{Bucket: t.bucket}); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			harness.RequireNoError(b, err)
			versions = append(versions, page.Versions...)
		}
	})
	timeOperation(b, "lifecycle", 1, func() { t.setNoncurrentDays(gateway, 30) })
	timeOperation(b, "delete-newest", 10, func() {
		t.requireSuccess(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: t.bucket, Key: key, VersionId: versions[0].VersionId}))
		versions = versions[1:]
	})
}

func timeListings(b *testing.B, t *bucketTest, objectCount int) {
	ctx, gateway := b.Context(), t.gateways[0]
	objects := make([]types.ObjectIdentifier, objectCount)
	t.runConcurrently(objectCount, func(index int) error {
		objects[index].Key = new(fmt.Sprintf("album-%03d/photo-%07d.jpg", index%500, index))
		return t.gateways[index%2].Put(ctx, *t.bucket, *objects[index].Key, nil)
	})
	listPage := func(delimiter *string) {
		t.requireSuccess(gateway.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: t.bucket, Delimiter: delimiter}))
	}
	timeOperation(b, "cold-page", 1, func() { listPage(nil) })
	timeOperation(b, "delimited-page", 10, func() { listPage(new("/")) })
	timeOperation(b, "all-pages", 1, func() {
		for pages := s3.NewListObjectsV2Paginator(gateway, &s3.ListObjectsV2Input{Bucket: t.bucket}); pages.HasMorePages(); {
			t.requireSuccess(pages.NextPage(ctx))
		}
	})
	timeOperation(b, "delete-batch", 1, func() {
		t.requireSuccess(gateway.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: t.bucket, Delete: &types.Delete{Objects: objects[:min(objectCount, 1000)]}}))
	})
}

// BenchmarkLargestUpload reports the gateway's memory for one PutObject of 5 GiB.
// It needs 15 GiB of disk space.
func BenchmarkLargestUpload(b *testing.B) {
	const size = int64(5 << 30)
	t := newBucketTest(b, harness.Start(b, harness.Options{}))
	readMebibytes := func(field string) float64 {
		var kibibytes float64
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.cluster.GetNode("gateway-1").PID))
		harness.RequireNoError(b, err)
		_, value, _ := strings.Cut(string(status), field)
		t.requireSuccess(fmt.Sscan(value, &kibibytes))
		return kibibytes / 1024
	}
	idleMebibytes := readMebibytes("VmRSS:")
	b.SetBytes(size)
	for b.Loop() {
		input := &s3.PutObjectInput{Bucket: t.bucket, Key: new("video"), ContentLength: new(size), Body: io.LimitReader(rand.NewChaCha8([32]byte{}), size)}
		t.requireSuccess(t.gateways[0].PutObject(b.Context(), input, func(options *s3.Options) {
			options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
			options.APIOptions = append(options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
		}))
	}
	b.ReportMetric(readMebibytes("VmHWM:")-idleMebibytes, "MiB-above-idle")
}
