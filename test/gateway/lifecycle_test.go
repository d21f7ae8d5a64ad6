package gateway_test

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// expiresNow has a date in the past, which makes every selected object due.
var expiresNow = &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))}

var trashTag = types.Tag{Key: new("state"), Value: new("trash")}

func newPrefixRule(prefix string, expiration *types.LifecycleExpiration) types.LifecycleRule {
	return types.LifecycleRule{ID: new("rule " + prefix), Filter: &types.LifecycleRuleFilter{Prefix: &prefix}, Expiration: expiration}
}

func (t *bucketTest) setRules(rules ...types.LifecycleRule) {
	t.Helper()
	for index := range rules {
		rules[index].Status = types.ExpirationStatusEnabled
	}
	t.requireSuccess(t.gateways[0].PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: t.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))
}

func (t *bucketTest) deleteRules() {
	t.Helper()
	t.requireSuccess(t.gateways[0].DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: t.bucket}))
}

func (t *bucketTest) putBody(key string, body []byte) *s3.PutObjectOutput {
	t.Helper()
	output, err := t.gateways[1].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: &key, Body: bytes.NewReader(body)})
	harness.RequireNoError(t, err)
	return output
}

func (t *bucketTest) setTags(key string, tags ...types.Tag) {
	t.Helper()
	t.requireSuccess(t.gateways[1].PutObjectTagging(t.Context(), &s3.PutObjectTaggingInput{Bucket: t.bucket, Key: &key, Tagging: &types.Tagging{TagSet: tags}}))
}

func (t *bucketTest) deleteVersion(key string, versionID *string) *s3.DeleteObjectOutput {
	t.Helper()
	output, err := t.gateways[1].DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: t.bucket, Key: &key, VersionId: versionID})
	harness.RequireNoError(t, err)
	return output
}

func (t *bucketTest) getExpiration(key string) string {
	t.Helper()
	output, err := t.gateways[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: t.bucket, Key: &key})
	harness.RequireNoError(t, err)
	return aws.ToString(output.Expiration)
}

func (t *bucketTest) listKeys() (keys []string) {
	t.Helper()
	output, err := t.gateways[1].ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: t.bucket})
	harness.RequireNoError(t, err)
	for _, object := range output.Contents {
		keys = append(keys, *object.Key)
	}
	return keys
}

func (t *bucketTest) requireTexts(name string, actual []string, expected ...string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s = %q, expected %q", name, actual, expected)
	}
}

func (t *bucketTest) requireUsage(expected client.Usage) {
	t.Helper()
	expected.User = *t.bucket
	if actual, err := t.cluster.Client.GetUsage(t.Context(), *t.bucket); err != nil || actual != expected {
		t.Fatalf("usage = %+v, %v, expected %+v", actual, err, expected)
	}
}

func testExpirationWithoutVersioning(t *bucketTest) {
	photo := generateBody(200_000)
	for _, key := range []string{"kept", "tagged", "tagged-later", "trash/old"} {
		t.putBody(key, photo)
	}
	t.setTags("tagged", trashTag)
	t.requireUsage(client.Usage{Objects: 4, Bytes: 800_000})

	t.setRules(newPrefixRule("trash/", &types.LifecycleExpiration{Days: new(int32(30))}))
	header := aws.ToString(t.putBody("trash/new", photo).Expiration)
	date, err := time.Parse(`expiry-date="Mon, 02 Jan 2006 00:00:00 GMT"`, strings.TrimSuffix(header, `, rule-id="rule%20trash/"`))
	if days := time.Until(date).Hours() / 24; err != nil || days < 29.9 || days > 31 || t.getExpiration("trash/new") != header {
		t.Fatalf("expiration = %q (%v), expected the first midnight after 30 days", header, err)
	}
	if old, kept := t.getExpiration("trash/old"), t.getExpiration("kept"); old == "" || kept != "" {
		t.Fatalf("expirations of existing objects = %q and %q, expected only the first", old, kept)
	}
	t.deleteRules()
	t.requireTexts("expirations without rules", []string{t.getExpiration("trash/old"), t.getExpiration("trash/new")}, "", "")
	t.requireBody(0, s3.GetObjectInput{Key: new("trash/old")}, photo)

	t.setRules(newPrefixRule("trash/", expiresNow), types.LifecycleRule{Filter: &types.LifecycleRuleFilter{Tag: &trashTag}, Expiration: expiresNow})
	t.requireTexts("keys", t.listKeys(), "kept", "tagged-later")
	t.setTags("tagged-later", trashTag)
	_, err = t.gateways[0].Get(t.Context(), *t.bucket, "tagged-later")
	t.requireErrorCode(err, "NoSuchKey")
	t.deleteRules()
	t.requireTexts("keys after the rules were removed", t.listKeys(), "kept")
	t.requireUsage(client.Usage{Objects: 1, Bytes: 200_000})

	// Storage still has the expired record.
	t.requireSuccess(t.gateways[1].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: new("tagged"), IfNoneMatch: new("*")}))
	t.requireTexts("keys", t.listKeys(), "kept", "tagged")
}

func (t *bucketTest) findMarkerID(key string) string {
	t.Helper()
	output, err := t.gateways[0].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: t.bucket, Prefix: &key})
	if err != nil || len(output.DeleteMarkers) != 1 {
		t.Fatalf("listing the versions of %s: error = %v, or not exactly one delete marker", key, err)
	}
	return *output.DeleteMarkers[0].VersionId
}

func testExpirationWithVersioning(t *bucketTest) {
	photo := generateBody(200_000)
	t.putBody("a", photo)
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	olderID, newerID, lastID := *t.putBody("b", nil).VersionId, *t.putBody("b", photo).VersionId, *t.putBody("c/d", nil).VersionId
	t.setRules(newPrefixRule("", expiresNow))
	t.requireTexts("keys", t.listKeys())
	markerA, markerB, markerC := t.findMarkerID("a"), t.findMarkerID("b"), t.findMarkerID("c/d")
	expected := []string{
		formatVersion("a", markerA, true, 0), formatVersion("a", "null", false, 200_000),
		formatVersion("b", markerB, true, 0), formatVersion("b", newerID, false, 200_000), formatVersion("b", olderID, false, 0),
		formatVersion("c/d", markerC, true, 0), formatVersion("c/d", lastID, false, 0),
	}
	t.requireTexts("versions", t.listVersions(t.gateways[1]), expected...)
	t.requireUsage(client.Usage{NoncurrentVersions: 4, NoncurrentBytes: 400_000, DeleteMarkers: 3})
	page, err := t.gateways[0].ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: t.bucket, Delimiter: new("/"), MaxKeys: new(int32(5))})
	if err != nil || len(page.CommonPrefixes) != 0 || aws.ToString(page.NextVersionIdMarker) != olderID {
		t.Fatalf("page of 5 = %+v, %v, expected it to end before the common prefix", page, err)
	}
	_, err = t.gateways[0].Get(t.Context(), *t.bucket, "b")
	t.requireErrorCode(err, "NoSuchKey")
	t.requireBody(0, s3.GetObjectInput{Key: new("b"), VersionId: &newerID}, photo)

	// Deleting the marker restores the object, although the rule still selects it.
	t.deleteVersion("a", &markerA)
	t.requireBody(0, s3.GetObjectInput{Key: new("a")}, photo)
	t.deleteRules()
	t.requireTexts("expiration without rules", []string{t.getExpiration("a")}, "")

	newestID := *t.putBody("b", nil).VersionId
	t.deleteVersion("c/d", &lastID)
	t.requireTexts("versions", t.listVersions(t.gateways[1]),
		formatVersion("a", "null", true, 200_000), formatVersion("b", newestID, true, 0), formatVersion("b", markerB, false, 0), expected[3], expected[4], expected[5])
	t.requireBody(1, s3.GetObjectInput{Key: new("b"), VersionId: &newerID}, photo)
}

func testDeleteMarkerExpiration(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	versionID := t.putBody("covered", nil).VersionId
	markerID := t.deleteVersion("covered", nil).VersionId
	t.deleteVersion("sole", nil)
	t.setRules(newPrefixRule("", &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)}))
	t.deleteVersion("never-written", nil)
	t.requireTexts("versions", t.listVersions(t.gateways[0]), formatVersion("covered", *markerID, true, 0), formatVersion("covered", *versionID, false, 0))
	t.deleteVersion("covered", versionID)
	t.requireTexts("versions", t.listVersions(t.gateways[0]))
}

func testExpirationWithVersioningSuspended(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	olderID := *t.putBody("note", []byte("old")).VersionId
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
	t.putBody("note", generateBody(200_000))
	t.requireSuccess(t.cluster.Client.SetHolds(t.Context(), client.HoldsRequest{Users: []string{*t.bucket}}))
	t.setRules(newPrefixRule("", expiresNow))
	expected := []string{formatVersion("note", "null", true, 0), formatVersion("note", olderID, false, 3)}
	t.requireTexts("versions", t.listVersions(t.gateways[1]), expected...)

	// Listing the held versions drops the expired value, as storage would later.
	var heldSizes []int64
	for version, err := range t.cluster.Client.ListHeldVersions(t.Context(), *t.bucket) {
		harness.RequireNoError(t, err)
		heldSizes = append(heldSizes, version.SizeBytes)
	}
	if !slices.Equal(heldSizes, []int64{200_000}) {
		t.Fatalf("sizes of the held versions = %v, expected only the expired one", heldSizes)
	}
	t.deleteRules()
	t.requireTexts("versions without rules", t.listVersions(t.gateways[1]), expected...)

	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	t.deleteVersion("note", t.putBody("note", nil).VersionId)
	_, err := t.gateways[0].Get(t.Context(), *t.bucket, "note")
	t.requireErrorCode(err, "NoSuchKey")
}

// The newer version expires at once, and its marker must stay for the older one's remaining days.
func testMarkerStaysUntilOlderVersionExpires(t *bucketTest) {
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	olderID := *t.putBody("covered", nil).VersionId
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusSuspended)
	t.putBody("covered", nil)
	t.putBody("sole", nil)
	rule := newPrefixRule("", expiresNow)
	rule.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7))}
	t.setRules(rule)
	expected := []string{formatVersion("covered", "null", true, 0), formatVersion("covered", olderID, false, 0)}
	t.requireTexts("versions after the rule change", t.listVersions(t.gateways[0]), expected...)
	t.putBody("covered", nil)
	t.requireTexts("versions after a write under the rule", t.listVersions(t.gateways[0]), expected...)
}
