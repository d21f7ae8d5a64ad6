package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestReleasedClustersResume(t *testing.T) {
	checkEachFixture(t, func(f *fixture) {
		if isVersion1 := filepath.Base(f.t.Name()) < "0.3"; isVersion1 && len(f.listChunkFiles()) == 0 {
			f.t.Fatal("the fixture has no chunk file")
		}
		checkResumedCluster(f)
	})
}

func TestReleasedRepositoriesRestore(t *testing.T) { checkEachFixture(t, checkRestoredCluster) }

func TestReleasedStoresServeAfterAKeyRecovery(t *testing.T) { checkEachFixture(t, checkAdoptedCluster) }

func TestReleasedEvidenceVerifiesOffline(t *testing.T) { checkEachFixture(t, checkEvidence) }

func checkEachFixture(t *testing.T, checkFixture func(*fixture)) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.tar.*")
	if len(paths) == 0 {
		t.Fatal("testdata holds no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			checkFixture(openFixture(t, path))
		})
	}
}

func checkEvidence(f *fixture) {
	for _, userID := range f.expected.ErasedUsers {
		receiptPath := f.getEvidencePath(userID + ".json")
		f.RunCLI("receipt", "verify", receiptPath, "--user", userID)
		f.RunCLI("receipt", "reconcile", userID, "--export", f.getEvidencePath("export"), "--checkpoint", receiptPath)
	}
	lastErasedUser := f.expected.ErasedUsers[len(f.expected.ErasedUsers)-1]
	for userID, expectedVerdict := range map[string]string{f.expected.Objects[0].User: "recovered", lastErasedUser: "erased"} {
		var audit struct{ Users [1]struct{ Verdict string } }
		if f.runForJSON(&audit, "audit", "--user", userID, f.Directory, f.SealDirectory); audit.Users[0].Verdict != expectedVerdict {
			f.t.Errorf("audit verdict of %s = %q, expected %q", userID, audit.Users[0].Verdict, expectedVerdict)
		}
	}
}

// startAllNodes is a restart of all nodes with the current release.
func (f *fixture) startAllNodes() {
	if recognizesCopies := filepath.Base(f.t.Name()) >= "0.5"; recognizesCopies {
		f.StartOnCopiedRepository()
	}
	f.StartNodes(f.ListNodes(wire.AllRoles)...)
}

func checkResumedCluster(f *fixture) {
	f.startAllNodes()
	if f.expected.Version3 != nil {
		f.checkReturnedReplicas()
	}
	f.checkContents()
	harness.WaitUntil(f.t, "the blobs have moved to volumes", func() error {
		if paths := f.listChunkFiles(); len(paths) > 0 {
			return fmt.Errorf("chunk files = %v", paths)
		}
		return nil
	})
	for _, o := range f.expected.Objects {
		if o.User != f.expected.Upload.Object.User { // checkContents has erased that user.
			f.checkObject(o)
		}
	}
}

func (f *fixture) listChunkFiles() []string {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(f.GetNode("storage-1").DataDirectory), "*", "store-*", "chunks", "*", "*.chunk"))
	return paths
}

// checkRestoredCluster uses only the repository and the seal stores.
func checkRestoredCluster(f *fixture) {
	for _, node := range f.ListNodes(wire.RoleStorage) {
		harness.RequireNoError(f.t, os.RemoveAll(node.DataDirectory))
	}
	f.recoverKeyService()
	f.RunCLI("backup", "restore", f.expected.LastBackup.ID, "--all", "--yes")
	f.checkContents()
}

// checkAdoptedCluster loses only the key nodes' data directories, before the first start of the current release.
func checkAdoptedCluster(f *fixture) {
	f.recoverKeyService()
	if archivesIncarnations := filepath.Base(f.t.Name()) >= "0.5"; !archivesIncarnations {
		f.RunCLI("partition", "adopt", "--yes")
	}
	f.checkContents()
}

// recoverKeyService replaces the key nodes' data directories from the key archive, and starts every node.
func (f *fixture) recoverKeyService() {
	for _, node := range f.ListNodes(wire.RoleKey) {
		harness.RequireNoError(f.t, os.RemoveAll(node.DataDirectory))
		arguments := []string{
			"key-service", "recover", "--token-file", filepath.Join(f.Directory, "tokens", "key.token"),
			"--data-dir", node.DataDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory,
		}
		if isUnsigned := filepath.Base(f.t.Name()) < "0.3"; isUnsigned {
			if result := f.TryCLI(arguments...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "--allow-unsigned") {
				f.t.Fatalf("recovery from an unsigned archive = %+v, expected a refusal that names --allow-unsigned", result)
			}
			arguments = append(arguments, "--allow-unsigned")
		}
		f.RunCLI(arguments...)
	}
	f.StartNodes(f.ListNodes(wire.AllRoles)...)
}

// checkContents reads everything in the fixture, and then continues its upload,
// its backups and its receipt log.
func (f *fixture) checkContents() {
	t, s3Client := f.t, f.NewS3Client(0)
	harness.WaitUntil(t, "every node serves", f.CheckRepaired)
	listed, err := s3Client.ListBuckets(t.Context(), nil)
	harness.RequireNoError(t, err)
	for _, o := range f.expected.Objects {
		f.checkObject(o)
		if !slices.ContainsFunc(listed.Buckets, func(bucket types.Bucket) bool { return *bucket.Name == o.User }) {
			t.Errorf("ListBuckets omits %s", o.User)
		}
	}
	if f.expected.Version3 != nil {
		f.checkVersion3State()
	}
	for index, reissued := range f.WaitForReceipts(f.expected.ErasedUsers...) {
		userID := f.expected.ErasedUsers[index]
		if original, err := os.ReadFile(f.getEvidencePath(userID + ".json")); err != nil || !bytes.Equal(reissued, original) {
			t.Errorf("receipt of %s = %s, expected %s (error: %v)", userID, reissued, original, err)
		}
		if _, err := s3Client.Get(t.Context(), userID, "note"); harness.GetErrorCode(err) != "UserErased" {
			t.Errorf("read of %s: error = %v, expected UserErased", userID, err)
		}
	}
	f.RunCLI("backup", "verify", f.expected.LastBackup.ID, "--decrypt")

	unfinished := f.expected.Upload
	_, err = s3Client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: &unfinished.Object.User, Key: &unfinished.Object.Name, UploadId: &unfinished.ID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: &unfinished.PartETag}}},
	})
	harness.RequireNoError(t, err)
	f.checkObject(unfinished.Object)
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "verify", "--decrypt")
	f.EraseUsers(unfinished.Object.User)
}

func (f *fixture) checkObject(o object) {
	s3Client := f.NewS3Client(0, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(f.expected.ReadKey.ID, f.expected.ReadKey.Secret, "")
	})
	output, err := s3Client.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: &o.User, Key: &o.Name, VersionId: o.VersionID})
	harness.RequireNoError(f.t, err)
	body, err := io.ReadAll(output.Body)
	harness.RequireNoError(f.t, errors.Join(err, output.Body.Close()))
	if !bytes.Equal(body, o.generateBody()) || !maps.Equal(output.Metadata, o.getMetadata()) || aws.ToInt32(output.TagCount) != 1 {
		f.t.Errorf("%+v has body %.40q, metadata %v and %d tags", o, body, output.Metadata, aws.ToInt32(output.TagCount))
	}
	// Only the current version has an expiration.
	if expiration := aws.ToString(output.Expiration); expiration != o.Expiration && !f.isNoncurrent(o) {
		f.t.Errorf("%+v has expiration %q", o, expiration)
	}
}

func (f *fixture) isNoncurrent(o object) bool {
	index := slices.Index(f.expected.Objects, o)
	return index >= 0 && slices.ContainsFunc(f.expected.Objects[index+1:], func(later object) bool { return later.User == o.User && later.Name == o.Name })
}
