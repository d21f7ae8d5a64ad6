package permissions

import (
	"bytes"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	bucketName, keyPrefix = "repository", "production"
	rootUser, secret      = "root", "secret-of-the-test"
	userID                = "marek"
)

// fixture is a cluster whose key nodes and storage nodes each have the credentials of their policy.
type fixture struct {
	*harness.Cluster
	t             *testing.T
	root, storage *minio.Client
}

func startFixture(t *testing.T, hasLock bool) *fixture {
	if _, err := exec.LookPath("mc"); err != nil {
		testutil.SkipOutsideCI(t, "mc is not on PATH; `make test` installs it")
	}
	address, directory := harness.StartMinIO(t, rootUser, secret, "unused"), t.TempDir()
	newClient := func(user string) *minio.Client {
		return testutil.RequireValue(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, secret, ""), Region: harness.MinIORegion}))
	}
	f := &fixture{t: t, root: newClient(rootUser), storage: newClient("storage-node")}
	harness.RequireNoError(t, f.root.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{ObjectLocking: hasLock}))
	if hasLock {
		harness.RequireNoError(t, f.root.SetObjectLockConfig(t.Context(), bucketName, new(minio.Governance), new(uint(1)), new(minio.Days)))
	}
	runAdmin := func(arguments ...string) {
		command := exec.Command("mc", append([]string{"--config-dir", directory, "admin"}, arguments...)...)
		command.Env = []string{"HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true", "MC_HOST_test=http://" + rootUser + ":" + secret + "@" + address}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("mc admin %v: %v: %s", arguments, err, output)
		}
	}
	f.Cluster = harness.New(t, harness.Options{
		KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2, BackupRepository: "s3://" + bucketName + "/" + keyPrefix + "?endpoint=http://" + address,
	})
	for role, user := range map[wire.Role]string{wire.RoleKey: "key-node", wire.RoleStorage: "storage-node"} {
		policy, policyPath := string(testutil.RequireValue(os.ReadFile("../../deploy/s3/"+user+"-policy.json"))), filepath.Join(directory, user+".json")
		harness.RequireNoError(t, os.WriteFile(policyPath, []byte(strings.NewReplacer("BUCKET", bucketName, "PREFIX", keyPrefix).Replace(policy)), 0o600))
		runAdmin("user", "add", "test", user, secret)
		runAdmin("policy", "create", "test", user, policyPath)
		runAdmin("policy", "attach", "test", user, "--user", user)
		for _, node := range f.ListNodes(role) {
			node.Command = append([]string{"env", repository.AccessKeyVariable + "=" + user, repository.SecretKeyVariable + "=" + secret}, node.Command...)
		}
	}
	f.StartNodes(f.ListNodes(wire.AllRoles)...)
	f.CreateUsers(userID)
	return f
}

func (f *fixture) putPhoto(key string) []byte {
	photo := make([]byte, 200<<10)
	_, _ = rand.Read(photo)
	harness.RequireNoError(f.t, f.NewS3Client(0).Put(f.t.Context(), userID, key, photo))
	return photo
}

func (f *fixture) deletePhoto(key string) {
	testutil.RequireValue(f.NewS3Client(0).DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: new(userID), Key: &key}))
}

func (f *fixture) listObjects(prefix string, includesVersions bool) []minio.ObjectInfo {
	options := minio.ListObjectsOptions{Prefix: keyPrefix + "/" + prefix, Recursive: true, WithVersions: includesVersions}
	objects := slices.Collect(f.root.ListObjectsIter(f.t.Context(), bucketName, options))
	for _, object := range objects {
		harness.RequireNoError(f.t, object.Err)
	}
	return objects
}

func (f *fixture) requireObjectCount(prefix string, includesVersions bool, expectedCount int) {
	f.t.Helper()
	if objects := f.listObjects(prefix, includesVersions); len(objects) != expectedCount {
		f.t.Fatalf("%s has %d objects with versions=%t, expected %d: %+v", prefix, len(objects), includesVersions, expectedCount, objects)
	}
}

func (f *fixture) requireRestore(key string, expected []byte) {
	f.t.Helper()
	f.deletePhoto(key)
	f.RunCLI("backup", "restore", "latest", "--user", userID, "--yes")
	if actual := testutil.RequireValue(f.NewS3Client(0).Get(f.t.Context(), userID, key)); !bytes.Equal(actual, expected) {
		f.t.Fatalf("the restored photo has %d other bytes", len(actual))
	}
}

func TestStorageNodesNeitherDeleteNorOverwrite(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, false), t.Context()
	for _, refused := range []string{"GLACIER", "NO_SUCH_CLASS", "not a class"} {
		if result := f.TryCLI("policy", "--backup-storage-class", refused); result.ExitCode == 0 || !strings.Contains(result.Stderr, refused) {
			t.Errorf("storage class %s: %+v, expected a refusal that names it", refused, result)
		}
	}
	const storageClass = "REDUCED_REDUNDANCY" // MinIO has no other.
	f.RunCLI("policy", "--backup-storage-class", storageClass)
	f.putPhoto("deleted")
	f.RunCLI("backup", "create")
	photo := f.putPhoto("kept")
	f.deletePhoto("deleted")
	f.WaitForRestorePoint()
	f.RunCLI("backup", "create")
	f.RunCLI("policy", "--continuous-backup", "0")
	f.requireObjectCount("blobs/", false, 2)
	for _, object := range f.listObjects("", false) {
		if isBlob := strings.Contains(object.Key, "/blobs/"); isBlob != (object.StorageClass == storageClass) {
			t.Errorf("%s has class %s, expected %s only for blob files", object.Key, object.StorageClass, storageClass)
		}
		if err := f.storage.RemoveObject(ctx, bucketName, object.Key, minio.RemoveObjectOptions{}); err == nil {
			t.Fatalf("a storage node has deleted %s", object.Key)
		}
	}
	for _, key := range []string{f.listObjects("backups/", false)[0].Key, f.listObjects("keys/", false)[0].Key} {
		if _, err := f.storage.PutObject(ctx, bucketName, key, strings.NewReader("x"), 1, minio.PutObjectOptions{}); err == nil {
			t.Fatalf("a storage node has overwritten %s", key)
		}
	}
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "prune", "--keep-last", "1", "--yes")
	f.requireObjectCount("blobs/", false, 1)

	// The budget allows no read, so only the stored checksum can lead to the damage.
	damaged := f.listObjects("blobs/", false)[0]
	testutil.RequireValue(f.root.PutObject(ctx, bucketName, damaged.Key, bytes.NewReader(make([]byte, damaged.Size)), damaged.Size, minio.PutObjectOptions{}))
	damaged = f.listObjects("blobs/", false)[0]
	f.RunCLI("policy", "--backup-verify-bytes", "1")
	const maxRunCount = 32
	for runCount := 1; !strings.Contains(f.TryCLI("backup", "verify", "--rolling").Stderr, filepath.Base(damaged.Key)); runCount++ {
		if runCount > maxRunCount {
			t.Fatalf("%d rolling verifications have not found the damaged file", runCount)
		}
	}
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "prune", "--keep-last", "2", "--yes")
	if objects := f.listObjects("blobs/", false); len(objects) != 2 || objects[0].ETag != damaged.ETag || objects[1].Key != damaged.Key+".r1" {
		t.Fatalf("blob files = %+v, expected the damaged one and its replacement", objects)
	}
	for line := range strings.Lines(f.RunCLI("backup", "list")) {
		if id := strings.Fields(line)[0]; id != "ID" {
			f.RunCLI("backup", "verify", id)
		}
	}
	f.requireRestore("kept", photo)
}

func TestPruneDeletesVersionsOnceTheirLockHasEnded(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, true), t.Context()
	f.putPhoto("deleted")
	f.RunCLI("backup", "create")
	photo := f.putPhoto("kept")
	f.deletePhoto("deleted")
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "prune", "--keep-last", "1", "--yes")
	f.requireObjectCount("blobs/", false, 1)
	f.requireObjectCount("blobs/", true, 3) // The deleted photo is behind a delete marker.
	f.requireObjectCount("backups/", false, 2)

	for _, object := range f.listObjects("", true) {
		if !object.IsDeleteMarker {
			harness.RequireNoError(t, f.root.PutObjectRetention(ctx, bucketName, object.Key, minio.PutObjectRetentionOptions{GovernanceBypass: true, VersionID: object.VersionID}))
		}
		if err := f.storage.RemoveObject(ctx, bucketName, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID}); err == nil {
			t.Fatalf("a storage node has deleted a version of %s", object.Key)
		}
	}
	// MinIO cannot require If-None-Match, so there the versions protect a file that a storage node has overwritten.
	kept := f.listObjects("blobs/", false)[0]
	overwrite := testutil.RequireValue(f.storage.PutObject(ctx, bucketName, kept.Key, strings.NewReader("x"), 1, minio.PutObjectOptions{SendContentMd5: true}))
	if result := f.TryCLI("backup", "prune"); result.ExitCode != 0 || !strings.Contains(result.Stderr, filepath.Base(kept.Key)) {
		t.Fatalf("prune = %+v, expected a warning that names the overwritten file", result)
	}
	harness.RequireNoError(t, f.root.RemoveObject(ctx, bucketName, kept.Key, minio.RemoveObjectOptions{GovernanceBypass: true, VersionID: overwrite.VersionID}))
	f.requireObjectCount("blobs/", true, 1)
	f.requireObjectCount("backups/", true, 2)
	f.requireRestore("kept", photo)
}
