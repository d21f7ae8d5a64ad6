package gateway_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

// modelVersion is a delete marker if body is nil.
type modelVersion struct {
	id   string
	body []byte
}

// versionModel applies each operation to a random gateway and to objects.
type versionModel struct {
	*bucketTest
	random *rand.Rand
	// objects holds the versions of each key, newest first.
	objects map[string][]modelVersion
	status  types.BucketVersioningStatus
}

func (m *versionModel) pickGateway() harness.S3Client { return m.gateways[m.random.IntN(2)] }

func (t *bucketTest) setVersioning(gateway harness.S3Client, status types.BucketVersioningStatus) {
	t.requireSuccess(gateway.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: t.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
	}))
}

func (t *bucketTest) setNoncurrentDays(gateway harness.S3Client, days int32) {
	rule := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: &days},
	}
	t.requireSuccess(gateway.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: t.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	}))
}

func (m *versionModel) removeVersion(key, id string) {
	m.objects[key] = slices.DeleteFunc(m.objects[key], func(version modelVersion) bool { return version.id == id })
}

func (m *versionModel) addVersion(key string, returnedID *string, body []byte) {
	id := cmp.Or(aws.ToString(returnedID), "null")
	if (id != "null") != (m.status == types.BucketVersioningStatusEnabled) {
		m.Fatalf("version ID is %q with versioning status %q", id, m.status)
	}
	m.removeVersion(key, id)
	m.objects[key] = slices.Insert(m.objects[key], 0, modelVersion{id, body})
}

func (m *versionModel) runRandomOperation(key string) {
	target := modelVersion{id: "null"}
	if versions := m.objects[key]; len(versions) > 0 {
		target = versions[m.random.IntN(2)*m.random.IntN(len(versions))]
	}
	switch choice := m.random.IntN(10); {
	case choice < 4:
		body := generateBody(1 + m.random.IntN(100_000))
		output, err := m.pickGateway().PutObject(m.Context(), &s3.PutObjectInput{Bucket: m.bucket, Key: &key, Body: bytes.NewReader(body)})
		harness.RequireNoError(m, err)
		m.addVersion(key, output.VersionId, body)
	case choice < 5:
		output, err := m.pickGateway().DeleteObject(m.Context(), &s3.DeleteObjectInput{Bucket: m.bucket, Key: &key})
		harness.RequireNoError(m, err)
		if m.addVersion(key, output.VersionId, nil); m.status == "" {
			m.removeVersion(key, "null")
		}
	case choice < 8:
		m.requireSuccess(m.pickGateway().DeleteObject(m.Context(), &s3.DeleteObjectInput{Bucket: m.bucket, Key: &key, VersionId: &target.id}))
		m.removeVersion(key, target.id)
	case target.body != nil:
		m.requireSuccess(m.pickGateway().PutObjectTagging(m.Context(), &s3.PutObjectTaggingInput{
			Bucket: m.bucket, Key: &key, VersionId: &target.id, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: &key, Value: &key}}},
		}))
		m.requireBody(m.random.IntN(2), s3.GetObjectInput{Key: &key, VersionId: &target.id}, target.body)
	}
}

func formatVersion(key, id string, isLatest bool, size int64) string {
	return fmt.Sprintf("%s %s latest=%t size=%d", key, id, isLatest, size)
}

// listVersions lists one version per page, which keeps markers and versions in order.
func (t *bucketTest) listVersions(gateway harness.S3Client) (versions []string) {
	pages := s3.NewListObjectVersionsPaginator(gateway, &s3.ListObjectVersionsInput{Bucket: t.bucket, MaxKeys: new(int32(1))})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		harness.RequireNoError(t, err)
		if *page.IsTruncated && page.NextKeyMarker == nil {
			t.Fatalf("the page after %d entries is truncated and has no marker", len(versions))
		}
		for _, version := range page.Versions {
			versions = append(versions, formatVersion(*version.Key, *version.VersionId, *version.IsLatest, *version.Size))
		}
		for _, marker := range page.DeleteMarkers {
			versions = append(versions, formatVersion(*marker.Key, *marker.VersionId, *marker.IsLatest, 0))
		}
	}
	return versions
}

func (m *versionModel) requireSameState(changedKey string) {
	if versions := m.objects[changedKey]; len(versions) > 0 && versions[0].body != nil {
		m.requireBody(m.random.IntN(2), s3.GetObjectInput{Key: &changedKey}, versions[0].body)
	} else {
		_, err := m.pickGateway().Get(m.Context(), *m.bucket, changedKey)
		m.requireErrorCode(err, "NoSuchKey")
	}
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		for index, version := range m.objects[key] {
			expected = append(expected, formatVersion(key, version.id, index == 0, int64(len(version.body))))
		}
	}
	if actual := m.listVersions(m.pickGateway()); !slices.Equal(actual, expected) {
		m.Fatalf("versions = %q, expected %q", actual, expected)
	}
}

func testVersionsMatchModel(t *bucketTest) {
	const enabled, suspended = types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended
	model := &versionModel{bucketTest: t, random: rand.New(rand.NewPCG(1, 2)), objects: map[string][]modelVersion{}}
	for phase, status := range []types.BucketVersioningStatus{"", enabled, suspended, enabled, suspended, enabled} {
		if model.status = status; status != "" {
			t.setVersioning(model.pickGateway(), status)
		}
		// A new rule rewrites every noncurrent version.
		t.setNoncurrentDays(model.pickGateway(), int32(phase+1))
		for range 40 {
			key := fmt.Sprint("key-", model.random.IntN(3))
			model.runRandomOperation(key)
			model.requireSameState(key)
		}
	}
}

func testConcurrentVersions(t *bucketTest) {
	const writerCount = 40
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			if err := t.gateways[index%2].Put(t.Context(), *t.bucket, "contended", generateBody(index*4000)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if versions := t.listVersions(t.gateways[1]); len(versions) != writerCount {
		t.Fatalf("%d versions remain, expected %d", len(versions), writerCount)
	}
}
