// Package manifests tests the life of blobs on real processes: when their chunks are
// deleted, what keeps them, and what damage to them affects.
package manifests

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

const partitionCount = 2

func TestMain(m *testing.M) { harness.MainWithMounts(m) }

type fixture struct {
	*harness.Cluster
	t  *testing.T
	s3 harness.S3Client
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t: t, Cluster: harness.New(t, harness.Options{KeyNodeCount: 3, StorageNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount})}
}

func (f *fixture) start(userIDs ...string) *fixture {
	f.StartNodes(f.ListNodes(wire.AllRoles)...)
	harness.RequireNoError(f.t, f.WriteClientFiles(f.t.Context()))
	f.CreateUsers(userIDs...)
	f.s3 = f.NewS3Client(0)
	return f
}

func generateBody(seed string, sizeBytes int) []byte {
	body := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(body)
	return body
}

func (f *fixture) put(userID, name string, body []byte) {
	f.t.Helper()
	harness.RequireNoError(f.t, f.s3.Put(f.t.Context(), userID, name, body))
}

func (f *fixture) deleteObject(userID, name string) {
	f.t.Helper()
	_, err := f.s3.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: &userID, Key: &name})
	harness.RequireNoError(f.t, err)
}

func (f *fixture) expectObject(userID, name string, expected []byte) {
	f.t.Helper()
	if body, err := f.s3.Get(f.t.Context(), userID, name); err != nil || !bytes.Equal(body, expected) {
		f.t.Fatalf("%s/%s has %d bytes that differ from the %d expected, error = %v", userID, name, len(body), len(expected), err)
	}
}

func (f *fixture) listBlobDirectories() (directories []string) {
	for _, node := range f.ListNodes(wire.RoleStorage) {
		directories = append(directories, filepath.Join(node.DataDirectory, "blobs"))
	}
	return directories
}

// waitForChunks returns once the disks hold expectedCount chunks, each three times.
func (f *fixture) waitForChunks(expectedCount int) (copyCounts map[blobapi.ChunkID]int) {
	f.t.Helper()
	harness.WaitUntil(f.t, fmt.Sprint("the disks hold ", expectedCount, " chunks"), func() error {
		copyCounts = blobtest.CountCopies(f.t, f.listBlobDirectories())
		if len(copyCounts) != expectedCount || slices.ContainsFunc(slices.Collect(maps.Values(copyCounts)), func(count int) bool { return count != 3 }) {
			return fmt.Errorf("copies = %v", copyCounts)
		}
		return nil
	})
	return copyCounts
}
