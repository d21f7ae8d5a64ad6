// Package backup tests data backups and restores on real processes.
package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	partitionCount = 8
	noteBytes      = 1000
	photoBytes     = 1<<20 + 12345
)

func TestMain(m *testing.M) {
	exportS3Credentials()
	harness.MainWithMounts(m)
}

type objectPath struct{ userID, name string }

// contents is the expected state of all live users' objects.
type contents map[objectPath][]byte

// dataset changes a cluster's objects and tracks what it must hold.
type dataset struct {
	*harness.Cluster
	t        testing.TB
	s3       harness.S3Client
	random   *rand.ChaCha8
	userIDs  []string
	isErased map[string]bool
	expected contents
	// everWritten holds every path that was ever written.
	everWritten map[objectPath]bool
}

// savedBackup is a backup with the contents that it must restore.
type savedBackup struct {
	client.BackupJob
	contents contents
}

func startDataset(t *testing.T, repository string, userCount int) *dataset {
	return newDataset(t, harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: partitionCount, BackupRepository: repository}), userCount)
}

func newDataset(t testing.TB, cluster *harness.Cluster, userCount int) *dataset {
	d := &dataset{
		Cluster: cluster, t: t, s3: cluster.NewS3Client(0), random: rand.NewChaCha8([32]byte{}),
		isErased: map[string]bool{}, expected: contents{}, everWritten: map[objectPath]bool{},
	}
	for index := range userCount {
		d.userIDs = append(d.userIDs, fmt.Sprint("user-", index))
	}
	d.CreateUsers(d.userIDs...)
	for _, userID := range d.userIDs {
		d.putObject(userID, "note-0", noteBytes)
	}
	return d
}

func (d *dataset) putObject(userID, name string, sizeBytes int) {
	d.t.Helper()
	path, body := objectPath{userID, name}, make([]byte, sizeBytes)
	_, _ = d.random.Read(body)
	harness.RequireNoError(d.t, d.s3.Put(d.t.Context(), userID, name, body))
	d.expected[path], d.everWritten[path] = body, true
}

func (d *dataset) putPhotos(userIDs []string) {
	for _, userID := range userIDs {
		d.putObject(userID, "photo", photoBytes)
	}
}

func (d *dataset) deleteObject(path objectPath) {
	d.t.Helper()
	_, err := d.s3.DeleteObject(d.t.Context(), &s3.DeleteObjectInput{Bucket: &path.userID, Key: &path.name})
	harness.RequireNoError(d.t, err)
	delete(d.expected, path)
}

func (d *dataset) deleteAllObjects() {
	for path := range d.expected {
		d.deleteObject(path)
	}
}

func (d *dataset) eraseUsers(userIDs ...string) {
	d.EraseUsers(userIDs...)
	for _, userID := range userIDs {
		d.isErased[userID] = true
	}
	d.expectRestored(nil)
}

// expectRestored adds the live users' objects of restored to the expected ones.
func (d *dataset) expectRestored(restored contents) {
	maps.Copy(d.expected, restored)
	maps.DeleteFunc(d.expected, func(path objectPath, _ []byte) bool { return d.isErased[path.userID] })
}

func (d *dataset) runJob(arguments ...string) client.BackupJob {
	d.t.Helper()
	var job client.BackupJob
	output := d.RunCLI(append(append([]string{"backup"}, arguments...), "--json")...)
	harness.RequireNoError(d.t, json.Unmarshal([]byte(output), &job))
	return job
}

func (d *dataset) createBackup(arguments ...string) savedBackup {
	d.t.Helper()
	return savedBackup{d.runJob(append([]string{"create"}, arguments...)...), maps.Clone(d.expected)}
}

// restoreAndCheck restores all users with --overwrite and checks every object.
func (d *dataset) restoreAndCheck(backup savedBackup, arguments ...string) client.BackupResult {
	d.t.Helper()
	job := d.runJob(append([]string{"restore", backup.ID, "--all", "--overwrite", "--yes"}, arguments...)...)
	d.expectRestored(backup.contents)
	d.checkObjects()
	return job.Result
}

// checkObjects reads every path that was ever written.
func (d *dataset) checkObjects() {
	d.t.Helper()
	var readers errgroup.Group
	readers.SetLimit(8)
	for path := range d.everWritten {
		expectedBody, expectedCode := d.expected[path], ""
		if d.isErased[path.userID] {
			expectedCode = "UserErased"
		} else if expectedBody == nil {
			expectedCode = "NoSuchKey"
		}
		readers.Go(func() error {
			body, err := d.s3.Get(d.t.Context(), path.userID, path.name)
			if harness.GetErrorCode(err) != expectedCode || !bytes.Equal(body, expectedBody) {
				return fmt.Errorf("%v: got %d bytes, expected %d and error code %q: %w", path, len(body), len(expectedBody), expectedCode, err)
			}
			return nil
		})
	}
	harness.RequireNoError(d.t, readers.Wait())
}

func (d *dataset) expectFailure(message string, arguments ...string) {
	d.t.Helper()
	if result := d.TryCLI(append([]string{"backup"}, arguments...)...); result.ExitCode != 1 || !strings.Contains(result.Stderr, message) {
		d.t.Fatalf("backup %v = %+v, expected exit code 1 and %q", arguments, result, message)
	}
}

// listFiles returns the paths of the repository's files that match pattern.
func (d *dataset) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(d.BackupRepository, pattern))
	harness.RequireNoError(d.t, err)
	return paths
}

// wipeStorageNodes restarts the first nodeCount storage nodes with empty disks.
func (d *dataset) wipeStorageNodes(nodeCount int) {
	nodes := d.ListNodes(wire.RoleStorage)[:nodeCount]
	for _, node := range nodes {
		node.Kill()
		harness.RequireNoError(d.t, os.RemoveAll(node.DataDirectory))
	}
	d.StartNodes(nodes...)
}

// recoverFromLossOfDataDirectories restarts every node with an empty data directory and a recovered key service.
func (d *dataset) recoverFromLossOfDataDirectories() {
	for _, node := range d.ListNodes(wire.AllRoles) {
		node.Kill()
		harness.RequireNoError(d.t, os.RemoveAll(node.DataDirectory))
	}
	for _, node := range d.ListNodes(wire.RoleKey) {
		tokenFile := node.Command[slices.Index(node.Command, "--token-file")+1]
		d.RunCLI("key-service", "recover", "--token-file", tokenFile, "--data-dir", node.DataDirectory, "--seal-store", "file", "--seal-dir", node.SealDirectory)
	}
	d.GetNode("gateway-1").Start() // It is not ready until partitions exist.
	d.StartNodes(d.ListNodes(wire.RoleKey | wire.RoleStorage)...)
}
