// Package audit_test runs the auditor's commands against real processes.
package audit_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/evidence/audit"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	plaintextMarker = "plaintext-marker"
	// What storeObjects writes for one user.
	objectCount, chunkCount = 3, 3
)

// storeObjects writes a note that has only a noncurrent version, a photo of two
// chunks, and an unfinished upload of one chunk.
func storeObjects(t *testing.T, client harness.S3Client, userID string) {
	ctx := t.Context()
	makeBody := func(size int) []byte { return bytes.Repeat([]byte(plaintextMarker), size/len(plaintextMarker)) }
	_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: &userID, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, client.Put(ctx, userID, plaintextMarker, makeBody(1024)))
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &userID, Key: new(plaintextMarker)})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, client.Put(ctx, userID, "photo", makeBody(2<<20)))
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &userID, Key: new("video")})
	harness.RequireNoError(t, err)
	_, err = client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &userID, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(makeBody(1 << 20)),
	})
	harness.RequireNoError(t, err)
}

func listSealDirectories(nodes []*harness.Node) (directories []string) {
	for _, node := range nodes {
		directories = append(directories, node.SealDirectory)
	}
	return directories
}

func copyDirectories(t *testing.T, sources ...string) (copies []string) {
	for _, source := range sources {
		destination := filepath.Join(t.TempDir(), "copy")
		harness.CopyDirectory(t, source, destination)
		copies = append(copies, destination)
	}
	return copies
}

func hashFiles(t *testing.T, directories []string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, directory := range directories {
		harness.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			hashes[path] = sha256.Sum256(data)
			return err
		}))
	}
	return hashes
}

// checkVerdicts audits halina, marek and a user that never existed.
func checkVerdicts(t *testing.T, cluster *harness.Cluster, halina, marek audit.Verdict, paths ...[]string) audit.Report {
	t.Helper()
	arguments := []string{"audit", "--json", "--user", "halina", "--user", "marek", "--user", "unknown"}
	result := cluster.TryCLI(append(arguments, slices.Concat(paths...)...)...)
	if result.ExitCode != 1 {
		t.Errorf("audit with an inconclusive verdict: %+v, expected exit status 1", result)
	}
	output := result.Stdout
	var report audit.Report
	harness.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	for index, verdict := range []audit.Verdict{halina, marek, audit.VerdictInconclusive} {
		actual := report.Users[index]
		expected := audit.UserReport{User: actual.User, Verdict: verdict, Reason: actual.Reason, ObjectsFound: actual.ObjectsFound}
		if verdict == audit.VerdictRecovered {
			expected.KeyRecovered, expected.ObjectsDecrypted, expected.ChunksDecrypted = true, objectCount, chunkCount
		}
		if actual != expected {
			t.Errorf("audit reported %+v, expected %+v", actual, expected)
		}
	}
	if strings.Contains(output, plaintextMarker) {
		t.Errorf("audit printed plaintext: %s", output)
	}
	return report
}

func TestAuditRecoversOnlyLiveUsersAfterReceipt(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	cluster.CreateUsers("halina", "marek")
	storeObjects(t, cluster.NewS3Client(0), "halina")
	storeObjects(t, cluster.NewS3Client(0), "marek")
	cluster.RunCLI("backup", "create")

	nodes, keyNodes := cluster.ListNodes(wire.AllRoles), cluster.ListNodes(wire.RoleKey)
	seals, repository := listSealDirectories(keyNodes), []string{cluster.BackupRepository}
	var data []string
	for _, node := range cluster.ListNodes(wire.RoleKey | wire.RoleStorage) {
		data = append(data, node.DataDirectory)
	}
	// A gateway that stops gracefully releases its lease, so the erasure need not wait for it.
	cluster.GetNode("gateway-1").Stop()
	harness.KillNodes(nodes)
	oldData, oldRepository, oldSeals := copyDirectories(t, data...), copyDirectories(t, repository...), copyDirectories(t, seals...)
	checkVerdicts(t, cluster, audit.VerdictRecovered, audit.VerdictRecovered, oldData, seals[:3])
	checkVerdicts(t, cluster, audit.VerdictRecovered, audit.VerdictRecovered, oldRepository, seals)
	checkVerdicts(t, cluster, audit.VerdictInconclusive, audit.VerdictInconclusive, oldData, seals[:2], oldSeals[:2])

	cluster.StartNodes(slices.Concat(keyNodes[:3], cluster.ListNodes(wire.RoleStorage|wire.RoleGateway))...)
	cluster.EraseUsers("halina")
	cluster.RunCLI("backup", "create")
	harness.KillNodes(nodes)

	everything := slices.Concat(oldData, data, oldRepository, repository, seals)
	hashesBefore := hashFiles(t, everything)
	report := checkVerdicts(t, cluster, audit.VerdictErased, audit.VerdictRecovered, everything)
	if report.SealStoresFound != len(keyNodes) || report.Users[0].ObjectsFound != objectCount {
		t.Errorf("report = %+v, expected every seal store and the erased user's ciphertext", report)
	}
	if !maps.Equal(hashFiles(t, everything), hashesBefore) {
		t.Error("audit modified its input")
	}
	// A damaged log could have held another root or wrapping.
	checkVerdicts(t, cluster, audit.VerdictInconclusive, audit.VerdictRecovered, oldData, data, seals[:3], damageLog(t, data[0]))
	// One copied seal store completes a majority with the two that were down.
	checkVerdicts(t, cluster, audit.VerdictRecovered, audit.VerdictRecovered, everything, oldSeals[:1])
	if result := cluster.TryCLI("audit", "--user", "halina", data[0], data[0]+"-misspelled"); result.ExitCode != 1 {
		t.Errorf("audit of a missing path: %+v", result)
	}
}

func TestAuditReadsTablesOfInterruptedFlush(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{GatewayCount: 1})
	cluster.CreateUsers("halina")
	leader := cluster.FindKeyLeader()
	harness.KillNodes(slices.DeleteFunc(cluster.ListNodes(wire.AllRoles), func(node *harness.Node) bool { return node == leader }))
	leader.Stop()
	tables, err := filepath.Glob(filepath.Join(leader.DataDirectory, "*", "key-state", "*.sst"))
	if err != nil || len(tables) == 0 {
		t.Fatalf("tables = %v with error %v, expected at least one", tables, err)
	}
	for _, table := range tables {
		harness.RequireNoError(t, os.Rename(table, table+".flush"))
	}
	directory := filepath.Dir(tables[0])
	content, err := os.ReadFile(tables[0] + ".flush")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "table-0.flush"), nil, 0o600))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "table-1.flush"), content[:len(content)/2], 0o600))

	var report audit.Report
	harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCLI("audit", "--json", "--user", "halina", directory, cluster.SealDirectory)), &report))
	if !report.Users[0].KeyRecovered || len(report.DamagedFiles) != 2 {
		t.Errorf("audit reported %+v, expected the user's key and 2 damaged files", report)
	}
}

// The backup precedes every object, so only the files of restore points have them.
func TestAuditReadsRestorePointsAndNoneRestoresAnErasedUser(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	cluster.CreateUsers("halina", "marek")
	cluster.RunCLI("backup", "create")
	storeObjects(t, cluster.NewS3Client(0), "halina")
	storeObjects(t, cluster.NewS3Client(0), "marek")
	cluster.WaitForRestorePoint()
	cluster.RunCLI("policy", "--continuous-backup", "0")
	seals, repository := listSealDirectories(cluster.ListNodes(wire.RoleKey)), []string{cluster.BackupRepository}
	checkVerdicts(t, cluster, audit.VerdictRecovered, audit.VerdictRecovered, seals, repository)

	earlierRepository := copyDirectories(t, cluster.BackupRepository)
	cluster.EraseUsers("halina")
	for id := range strings.FieldsSeq(cluster.RunCLI("backup", "points")) {
		cluster.RunCLI("backup", "restore", id, "--all", "--overwrite", "--yes")
		cluster.RunCLI("backup", "restore", id, "--all", "--rollback", "--yes")
		if _, err := cluster.NewS3Client(0).Get(t.Context(), "halina", "photo"); harness.GetErrorCode(err) != "UserErased" {
			t.Errorf("after the restore of %s: error = %v, expected UserErased", id, err)
		}
	}
	report := checkVerdicts(t, cluster, audit.VerdictErased, audit.VerdictRecovered, seals, repository, earlierRepository)
	if report.Users[0].ObjectsFound == 0 {
		t.Errorf("audit reported %+v, expected it to find the ciphertext of the erased user", report.Users[0])
	}
}
