package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/devcluster"
	"github.com/harbornote/shredstore/test/harness"
)

const maxArchiveBytes = 1_000_000

var outputPath = flag.String("output", "", "keep the generated fixture in this new file")

// TestGeneratedFixture keeps the generator working between releases.
func TestGeneratedFixture(t *testing.T) {
	t.Parallel()
	// Nothing may expire, or name the machine.
	cluster := harness.Start(t, harness.Options{PartitionCount: partitionCount, ExtraArguments: map[wire.Role][]string{
		wire.RoleKey:     {"--host", "fixture"},
		wire.RoleGateway: {"--host", "fixture", "--upload-expiry", "876000h"},
	}})
	cluster.RunCLI("policy", "--backup-interval", "0")
	f := &fixture{Cluster: cluster, t: t}
	f.populateCluster()
	archivePath := filepath.Join(t.TempDir(), "fixture.tar.xz")
	f.writeArchive(archivePath)
	checkResumedCluster(openFixture(t, archivePath))

	if *outputPath == "" || t.Failed() {
		return
	}
	archive, err := os.ReadFile(archivePath)
	if harness.RequireNoError(t, err); len(archive) > maxArchiveBytes {
		t.Fatalf("the archive has %d bytes, expected at most %d", len(archive), maxArchiveBytes)
	}
	if _, err := os.Stat(*outputPath); err == nil {
		t.Fatalf("%s exists, and a fixture is never replaced", *outputPath)
	}
	harness.RequireNoError(t, os.WriteFile(*outputPath, archive, 0o644))
}

func (f *fixture) populateCluster() {
	t, s3Client := f.t, f.NewS3Client(0)
	harness.RequireNoError(t, os.Mkdir(f.getEvidencePath(""), 0o700))
	f.CreateUsers("halina", "zofia", "marek", "olga")
	f.runForJSON(&f.expected.ReadKey, "access-key", "create", "--permissions", "read")
	_, err := s3Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: aws.String("olga"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	f.expected.Version3 = new(version3State)
	f.changeClusterSettings()
	f.setLifecycleRules("olga")
	f.addRestrictedUsers()
	for _, userID := range []string{"halina", "zofia", "marek"} {
		f.putObject(userID, "note", 100)
	}
	f.expected.Objects = []object{f.putObject("marek", "photos/żagle.jpg", 65<<10), f.putObject("olga", "note", 200)}
	f.RunCLI("backup", "create")
	f.eraseUser("halina")

	// The restart moves state from the logs to the databases, and replaces a member.
	f.stopNodes((*harness.Node).Stop)
	harness.RequireNoError(t, os.RemoveAll(f.GetNode("key-5").SealDirectory))
	f.GetNode("key-5").Start()
	f.StartNodes(slices.DeleteFunc(f.ListNodes(wire.AllRoles), func(node *harness.Node) bool { return node.Name == "key-5" })...)
	f.RunCLI("node", "confirm", "key-5")
	harness.WaitUntil(t, "key-5 is replaced", f.CheckRepaired)
	f.eraseUser("zofia")
	f.restoreLostPartitions()

	f.expected.Objects = append(f.expected.Objects, f.putObject("marek", "note", 300), f.putObject("marek", "empty", 0), f.putObject("olga", "note", 400))
	f.beginUpload(object{User: "marek", Name: "video", SizeBytes: 500})
	f.runForJSON(&f.expected.LastBackup, "backup", "create")
	f.RunCLI(append([]string{"receipt", "export", "--output", f.getEvidencePath("export")}, f.expected.ErasedUsers...)...)
	f.stopNodes((*harness.Node).Kill) // leaves log entries to replay
	encoded, err := json.Marshal(f.expected)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(f.getEvidencePath(expectationsFileName), encoded, 0o600))
}

// stopNodes always lets the gateways release their leases.
func (f *fixture) stopNodes(stopNode func(*harness.Node)) {
	for _, node := range f.ListNodes(wire.RoleGateway) {
		node.Stop()
	}
	for _, node := range f.ListNodes(wire.RoleKey | wire.RoleStorage) {
		stopNode(node)
	}
}

func (f *fixture) putObject(userID, name string, sizeBytes int) object {
	o := object{User: userID, Name: name, SizeBytes: sizeBytes}
	output, err := f.NewS3Client(0).PutObject(f.t.Context(), &s3.PutObjectInput{
		Bucket: &userID, Key: &name, Body: bytes.NewReader(o.generateBody()), Metadata: o.getMetadata(), Tagging: aws.String(objectTags),
	})
	harness.RequireNoError(f.t, err)
	o.VersionID, o.Expiration = output.VersionId, aws.ToString(output.Expiration)
	return o
}

func (f *fixture) beginUpload(o object) {
	s3Client := f.NewS3Client(0)
	created, err := s3Client.CreateMultipartUpload(f.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &o.User, Key: &o.Name, Metadata: o.getMetadata(), Tagging: aws.String(objectTags),
	})
	harness.RequireNoError(f.t, err)
	part, err := s3Client.UploadPart(f.t.Context(), &s3.UploadPartInput{
		Bucket: &o.User, Key: &o.Name, UploadId: created.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(o.generateBody()),
	})
	harness.RequireNoError(f.t, err)
	f.expected.Upload = upload{Object: o, ID: *created.UploadId, PartETag: *part.ETag}
}

func (f *fixture) eraseUser(userID string) {
	harness.RequireNoError(f.t, os.WriteFile(f.getEvidencePath(userID+".json"), f.EraseUsers(userID)[0], 0o600))
	f.expected.ErasedUsers = append(f.expected.ErasedUsers, userID)
}

// writeArchive packs the stopped cluster without the paths of this machine.
func (f *fixture) writeArchive(archivePath string) {
	options, root := f.Options, filepath.Dir(f.Directory)
	options.BackupRepository = "/fixture/backups"
	_, err := devcluster.Prepare(options) // rewrites the tokens
	harness.RequireNoError(f.t, err)
	for _, name := range []string{"logs", "env", "seal-dir"} {
		harness.RequireNoError(f.t, os.RemoveAll(filepath.Join(f.Directory, name)))
	}
	harness.RequireNoError(f.t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), root) {
			f.t.Errorf("%s contains the path %s", path, root)
		}
		return err
	}))
	runTar(f.t, "--create", "--xz", "--file", archivePath, "--owner=0", "--group=0", "--numeric-owner", "--directory", root, "cluster", "seal", "evidence")
}
