package s3clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// mergePage returns a page's keys and common prefixes as one sorted list.
func mergePage(t *testing.T, objects []types.Object, prefixes []types.CommonPrefix) (names []string) {
	t.Helper()
	for _, object := range objects {
		names = append(names, *object.Key)
	}
	expectEqual(t, "keys of a page", names, slices.Sorted(slices.Values(names)))
	for _, prefix := range prefixes {
		names = append(names, *prefix.Prefix)
	}
	return slices.Sorted(slices.Values(names))
}

func (f *fixture) listKeysV2(t *testing.T, input s3.ListObjectsV2Input) (names []string) {
	t.Helper()
	input.Bucket = f.bucket
	for pages := s3.NewListObjectsV2Paginator(f.client, &input); pages.HasMorePages(); {
		page := checkCall(pages.NextPage(t.Context())).requireSuccess(t)
		names = append(names, mergePage(t, page.Contents, page.CommonPrefixes)...)
	}
	return names
}

func (f *fixture) listKeysV1(t *testing.T, input s3.ListObjectsInput) (names []string) {
	t.Helper()
	input.Bucket = f.bucket
	for isTruncated := true; isTruncated; {
		page := checkCall(f.reader.ListObjects(t.Context(), &input)).requireSuccess(t)
		names = append(names, mergePage(t, page.Contents, page.CommonPrefixes)...)
		isTruncated, input.Marker = *page.IsTruncated, page.NextMarker
	}
	return names
}

func testListings(t *testing.T, f *fixture) {
	keys := []string{"a", "a.txt", "a/", "a/1", "a/b/2", "a/b/3", "a0", specialKey, "z\ttab\r\n", "ż"}
	var identifiers []types.ObjectIdentifier
	for _, key := range slices.Backward(keys) {
		f.putObject(t, key, []byte(key))
		identifiers = append(identifiers, types.ObjectIdentifier{Key: &key})
	}
	for _, test := range []struct {
		prefix, delimiter string
		expected          []string
	}{
		{"", "", keys},
		{"", "/", []string{"a", "a.txt", "a/", "a0", "notes/", "z\ttab\r\n", "ż"}},
		{"a/", "/", []string{"a/", "a/1", "a/b/"}},
		{"a", "/b", []string{"a", "a.txt", "a/", "a/1", "a/b", "a0"}},
		{specialKey, "/", []string{specialKey}},
		{"absent", "", nil},
	} {
		for _, pageSize := range []int32{1, 2, 1000} {
			name := fmt.Sprintf("prefix %q, delimiter %q, page size %d", test.prefix, test.delimiter, pageSize)
			expectEqual(t, "V1, "+name, f.listKeysV1(t, s3.ListObjectsInput{Prefix: &test.prefix, Delimiter: &test.delimiter, MaxKeys: &pageSize}), test.expected)
			expectEqual(t, "V2, "+name, f.listKeysV2(t, s3.ListObjectsV2Input{Prefix: &test.prefix, Delimiter: &test.delimiter, MaxKeys: &pageSize}), test.expected)
		}
	}
	expectEqual(t, "keys after a0", f.listKeysV2(t, s3.ListObjectsV2Input{StartAfter: new("a0"), MaxKeys: aws.Int32(1)}), keys[7:])

	f.deleteObjects(t, append(identifiers[1:], types.ObjectIdentifier{Key: new("absent")}))
	expectEqual(t, "remaining keys", f.listKeysV1(t, s3.ListObjectsInput{}), []string{"ż"})
}

func (f *fixture) deleteObjects(t *testing.T, identifiers []types.ObjectIdentifier) {
	t.Helper()
	output := checkCall(f.client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: identifiers}})).requireSuccess(t)
	expectEqual(t, "deleted count", len(output.Deleted), len(identifiers))
}

func (f *fixture) setVersioning(t *testing.T, status types.BucketVersioningStatus) {
	t.Helper()
	checkCall(f.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	})).requireSuccess(t)
	expectEqual(t, "versioning", checkCall(f.reader.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: f.bucket})).requireSuccess(t).Status, status)
}

type listedVersion struct {
	key, id                  string
	isLatest, isDeleteMarker bool
}

func (f *fixture) listVersions(t *testing.T) (versions []listedVersion) {
	t.Helper()
	for pages := s3.NewListObjectVersionsPaginator(f.reader, &s3.ListObjectVersionsInput{Bucket: f.bucket, MaxKeys: aws.Int32(1)}); pages.HasMorePages(); {
		page := checkCall(pages.NextPage(t.Context())).requireSuccess(t)
		for _, version := range page.Versions {
			versions = append(versions, listedVersion{*version.Key, *version.VersionId, *version.IsLatest, false})
		}
		for _, marker := range page.DeleteMarkers {
			versions = append(versions, listedVersion{*marker.Key, *marker.VersionId, *marker.IsLatest, true})
		}
	}
	return versions
}

func testVersioning(t *testing.T, f *fixture) {
	ctx := t.Context()
	getVersion := func(id string) outcome[*s3.GetObjectOutput] {
		return checkCall(f.reader.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("key"), VersionId: &id}))
	}
	unversioned, photo, note := generateBytes(photoBytes), generateBytes(photoBytes), generateBytes(noteBytes)
	expectEqual(t, "VersionId", f.putObject(t, "key", unversioned).VersionId, nil)
	f.setVersioning(t, types.BucketVersioningStatusEnabled)
	photoID, noteID, otherID := *f.putObject(t, "key", photo).VersionId, *f.putObject(t, "key", note).VersionId, *f.putObject(t, "other", nil).VersionId
	markerID := *checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")})).requireSuccess(t).VersionId

	expectEqual(t, "versions", f.listVersions(t), []listedVersion{
		{"key", markerID, true, true}, {"key", noteID, false, false}, {"key", photoID, false, false}, {"key", "null", false, false}, {"other", otherID, true, false},
	})
	expectEqual(t, "keys", f.listKeysV2(t, s3.ListObjectsV2Input{}), []string{"other"})
	checkCall(f.reader.Get(ctx, *f.bucket, "key")).expectCode(t, "NoSuchKey")
	getVersion(markerID).expectCode(t, "MethodNotAllowed")
	expectContent(t, getVersion("null").requireSuccess(t).Body, unversioned)
	expectContent(t, getVersion(noteID).requireSuccess(t).Body, note)

	f.deleteObjects(t, []types.ObjectIdentifier{{Key: new("key"), VersionId: &markerID}, {Key: new("key"), VersionId: &noteID}})
	getVersion(noteID).expectCode(t, "NoSuchVersion")
	expectEqual(t, "current version", *f.expectObject(t, "key", photo).VersionId, photoID)
	restoredID := *checkCall(f.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key?versionId=null"),
	})).requireSuccess(t).VersionId
	f.expectObject(t, "key", unversioned)

	f.setVersioning(t, types.BucketVersioningStatusSuspended)
	f.putObject(t, "key", note)
	versions := f.listVersions(t)
	expectEqual(t, "versions", versions, []listedVersion{
		{"key", "null", true, false}, {"key", restoredID, false, false}, {"key", photoID, false, false}, {"other", otherID, true, false},
	})
	for _, version := range versions {
		checkCall(f.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})).expectCode(t, "BucketNotEmpty")
		checkCall(f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: &version.key, VersionId: &version.id})).requireSuccess(t)
	}
	checkCall(f.client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket})).requireSuccess(t)
}
