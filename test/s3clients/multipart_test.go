package s3clients

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// upload is an open multipart upload.
type upload struct {
	*s3.CreateMultipartUploadOutput
	client *s3.Client
}

func (f *fixture) createUpload(t *testing.T, input s3.CreateMultipartUploadInput) upload {
	t.Helper()
	input.Bucket = f.bucket
	return upload{checkCall(f.client.CreateMultipartUpload(t.Context(), &input)).requireSuccess(t), f.client.Client}
}

func (u upload) putPart(t *testing.T, number int32, body []byte) outcome[*s3.UploadPartOutput] {
	return checkCall(u.client.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: u.Bucket, Key: u.Key, UploadId: u.UploadId, PartNumber: &number, Body: bytes.NewReader(body), ChecksumAlgorithm: u.ChecksumAlgorithm,
	}))
}

func (u upload) listParts(t *testing.T) (parts []types.CompletedPart) {
	t.Helper()
	for pages := s3.NewListPartsPaginator(u.client, &s3.ListPartsInput{Bucket: u.Bucket, Key: u.Key, UploadId: u.UploadId, MaxParts: aws.Int32(2)}); pages.HasMorePages(); {
		for _, part := range checkCall(pages.NextPage(t.Context())).requireSuccess(t).Parts {
			parts = append(parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumSHA256: part.ChecksumSHA256})
		}
	}
	return parts
}

func (u upload) completeParts(t *testing.T, parts []types.CompletedPart) outcome[*s3.CompleteMultipartUploadOutput] {
	return checkCall(u.client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: u.Bucket, Key: u.Key, UploadId: u.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}))
}

func (f *fixture) listUploadIDs(t *testing.T) (ids []string) {
	t.Helper()
	for pages := s3.NewListMultipartUploadsPaginator(f.reader, &s3.ListMultipartUploadsInput{Bucket: f.bucket, MaxUploads: aws.Int32(1)}); pages.HasMorePages(); {
		for _, listed := range checkCall(pages.NextPage(t.Context())).requireSuccess(t).Uploads {
			ids = append(ids, *listed.UploadId)
		}
	}
	return ids
}

func testMultipart(t *testing.T, f *fixture) {
	ctx, first, source := t.Context(), generateBytes(minPartBytes+1), generateBytes(photoBytes)
	f.putObject(t, "source", source)
	kept := f.createUpload(t, s3.CreateMultipartUploadInput{Key: new(specialKey), ContentType: new("video/mp4"), Tagging: new("a=b")})
	aborted := f.createUpload(t, s3.CreateMultipartUploadInput{Key: new(specialKey)})
	expectEqual(t, "uploads", f.listUploadIDs(t), []string{*kept.UploadId, *aborted.UploadId})
	checkCall(f.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: aborted.Key, UploadId: aborted.UploadId})).requireSuccess(t)
	aborted.putPart(t, 1, first).expectCode(t, "NoSuchUpload")

	kept.putPart(t, 1, []byte("replaced")).requireSuccess(t)
	kept.putPart(t, 1, first).requireSuccess(t)
	kept.putPart(t, 2, []byte("omitted")).requireSuccess(t)
	checkCall(f.client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: kept.Key, UploadId: kept.UploadId, PartNumber: aws.Int32(10000),
		CopySource: f.formatCopySource("source"), CopySourceRange: new("bytes=5-1999999"),
	})).requireSuccess(t)
	parts := kept.listParts(t)
	kept.completeParts(t, parts).expectCode(t, "EntityTooSmall")
	checkCall(f.reader.Get(ctx, *f.bucket, specialKey)).expectCode(t, "NoSuchKey")

	parts = slices.Delete(parts, 1, 2)
	completed := kept.completeParts(t, parts).requireSuccess(t)
	read := f.expectObject(t, specialKey, slices.Concat(first, source[5:2000000]))
	expectEqual(t, "headers", []string{*read.ETag, *read.ContentType}, []string{*completed.ETag, "video/mp4"})
	expectEqual(t, "ETag of a retried completion", *kept.completeParts(t, parts).requireSuccess(t).ETag, *completed.ETag)
	f.expectTags(t, specialKey, "a=b")
	lastPart := checkCall(f.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: kept.Key, PartNumber: aws.Int32(2)})).requireSuccess(t)
	expectContent(t, lastPart.Body, source[5:2000000])
	expectEqual(t, "uploads", f.listUploadIDs(t), nil)
}

func testMultipartChecksums(t *testing.T, f *fixture) {
	first, last := generateBytes(minPartBytes), generateBytes(noteBytes)
	uploadObject := func(algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) *s3.GetObjectOutput {
		created := f.createUpload(t, s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: algorithm, ChecksumType: checksumType})
		created.putPart(t, 2, last).requireSuccess(t)
		created.putPart(t, 1, first).requireSuccess(t)
		created.completeParts(t, created.listParts(t)).requireSuccess(t)
		return f.expectObject(t, "key", slices.Concat(first, last))
	}
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME"} {
		expectValidatedChecksum(t, uploadObject(algorithm, types.ChecksumTypeFullObject), algorithm)
	}
	firstSum, lastSum := sha256.Sum256(first), sha256.Sum256(last)
	composite := sha256.Sum256(slices.Concat(firstSum[:], lastSum[:]))
	expectEqual(t, "composite checksum", aws.ToString(uploadObject("SHA256", "").ChecksumSHA256), base64.StdEncoding.EncodeToString(composite[:])+"-2")
}
