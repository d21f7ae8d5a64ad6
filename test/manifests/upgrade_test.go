package manifests

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/blobtest"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	oldPhotoCount = 8
	oldPhotoBytes = 1_500_000

	oldReleaseRefusal = "runs a release before 0.5.0; upgrade the cluster to 0.5.0 first"
)

// startVersion1 stores photos in chunk files.
func (f *fixture) startVersion1() { f.startWithOldPhotos(harness.Version1Release) }

func (f *fixture) startWithOldPhotos(release *harness.Release) {
	f.StartWithRelease(release)
	f.CreateUsers("halina")
	f.s3 = f.NewS3Client(0)
	for number := range oldPhotoCount {
		f.put("halina", fmt.Sprint(number), generateBody(fmt.Sprint(number), oldPhotoBytes))
	}
}

func (f *fixture) expectOldPhotos() {
	f.t.Helper()
	for number := range oldPhotoCount {
		f.expectObject("halina", fmt.Sprint(number), generateBody(fmt.Sprint(number), oldPhotoBytes))
	}
}

func (f *fixture) waitUntilMigrated() {
	f.t.Helper()
	harness.WaitUntil(f.t, "the migration has finished", func() error {
		if count := f.countChunkFiles(); count > 0 {
			return fmt.Errorf("%d chunk files remain", count)
		}
		return nil
	})
	f.expectOldPhotos()
}

func hashFiles(t *testing.T, node *harness.Node) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, directory := range slices.DeleteFunc([]string{node.DataDirectory, node.SealDirectory}, func(path string) bool { return path == "" }) {
		harness.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			hashes[path] = sha256.Sum256(content)
			return err
		}))
	}
	return hashes
}

// expectRefusedUpgrade tries to upgrade one node, and then starts it with release again.
func (f *fixture) expectRefusedUpgrade(name string, release *harness.Release, expectedMessage string) {
	f.t.Helper()
	node := f.GetNode(name)
	node.Kill()
	previous := hashFiles(f.t, node)
	node.UseCurrentRelease()
	node.RequireRefusedStart(expectedMessage)
	if current := hashFiles(f.t, node); !maps.Equal(current, previous) {
		maps.DeleteFunc(current, func(path string, hash [sha256.Size]byte) bool { return previous[path] == hash })
		f.t.Errorf("the refused start has changed the files of %s; new or changed: %v", name, slices.Sorted(maps.Keys(current)))
	}
	node.UseRelease(release)
	f.StartNodes(node)
}

func (f *fixture) restartKeyNodesInTurn(useRelease func(*harness.Node)) {
	for _, node := range f.ListNodes(wire.RoleKey) {
		node.Stop()
		useRelease(node)
		f.StartNodes(node)
	}
}

func (f *fixture) waitForClusterVersion(expected wire.ClusterVersion) {
	f.t.Helper()
	f.WaitForKeyStatus(fmt.Sprint("the cluster is at version ", expected), func(status keyapi.Status) bool { return status.ClusterVersion == expected })
}

func TestRollingUpgradeIsRefusedUntilTheClusterIsAtVersion4(t *testing.T) {
	f := newFixture(t)
	f.startWithOldPhotos(harness.Version3Release)
	for _, name := range []string{"key-1", "storage-1", "gateway-1"} {
		f.expectRefusedUpgrade(name, harness.Version3Release, oldReleaseRefusal)
	}
	nodes, lastNode := f.ListNodes(wire.AllRoles), f.GetNode("storage-3")
	restartNode := func(node *harness.Node, useRelease func(*harness.Node)) {
		node.Stop()
		useRelease(node)
		f.StartNodes(node)
	}
	for _, node := range nodes {
		if node != lastNode {
			restartNode(node, harness.Version4Release.Select)
		}
	}
	for _, name := range []string{"key-1", "storage-1", "gateway-1"} {
		f.expectRefusedUpgrade(name, harness.Version4Release, "the cluster is below version 4; finish its upgrade to 0.5.0")
	}
	restartNode(lastNode, harness.Version4Release.Select)
	f.waitForClusterVersion(wire.ClusterVersion4)
	for _, node := range nodes {
		restartNode(node, (*harness.Node).UseCurrentRelease)
	}
	f.waitForClusterVersion(wire.MaxClusterVersion)
	f.expectOldPhotos()
}

func TestClusterAtVersion1IsUpgradedOnlyByARestartOfAllNodes(t *testing.T) {
	f := newFixture(t)
	f.startVersion1()
	for _, name := range []string{"key-1", "storage-1", "gateway-1"} {
		f.expectRefusedUpgrade(name, harness.Version1Release, oldReleaseRefusal)
	}
	f.restartKeyNodesInTurn(harness.Version2Release.Select)
	f.expectRefusedUpgrade("key-2", harness.Version2Release, oldReleaseRefusal)

	// One storage node does not return at first.
	nodes, lateNode := f.ListNodes(wire.AllRoles), f.GetNode("storage-3")
	harness.KillNodes(nodes)
	harness.ApplyToNodes(nodes, (*harness.Node).UseCurrentRelease)
	f.StartNodes(slices.DeleteFunc(nodes, func(node *harness.Node) bool { return node == lateNode })...)
	f.put("halina", "new", generateBody("new", oldPhotoBytes))
	f.StartNodes(lateNode)
	f.waitUntilMigrated()
	f.expectObject("halina", "new", generateBody("new", oldPhotoBytes))
}

func TestInterruptedMigrationIsFinishedAfterARestartOfAllNodes(t *testing.T) {
	f := newFixture(t)
	f.startVersion1()
	f.RestartAll(harness.Version2Release.Select)
	harness.WaitUntil(t, "the migration has begun", func() error {
		if len(blobtest.CountCopies(t, f.listBlobDirectories())) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
	harness.KillNodes(f.ListNodes(wire.RoleStorage))
	if f.countChunkFiles() == 0 {
		t.Fatal("the migration has finished before it could be interrupted")
	}
	f.RestartAll((*harness.Node).UseCurrentRelease)
	f.waitUntilMigrated()
}

func TestMigratedClusterIsUpgradedNodeByNode(t *testing.T) {
	f := newFixture(t)
	f.startVersion1()
	f.RestartAll(harness.Version2Release.Select)
	f.waitUntilMigrated()
	f.RestartAll(harness.Version4Release.Select)
	f.waitForClusterVersion(wire.ClusterVersion4)
	f.restartKeyNodesInTurn((*harness.Node).UseCurrentRelease)
	// A gateway of the previous release can still enroll with its token of version 1.
	f.GetNode("gateway-1").Kill()
	f.StartNodes(f.GetNode("gateway-1"))
	for _, node := range f.ListNodes(wire.RoleStorage | wire.RoleGateway) {
		node.Stop()
		node.UseCurrentRelease()
		f.StartNodes(node)
		f.put("halina", node.Name, generateBody(node.Name, oldPhotoBytes))
	}
	f.expectOldPhotos()
}

func TestClusterWithoutRoomForVolumesIsUpgradedOnlyByARestartOfAllNodes(t *testing.T) {
	f := newFixture(t)
	storageNodes := f.ListNodes(wire.RoleStorage)
	harness.ApplyToNodes(storageNodes, (*harness.Node).MountMemoryDisk)
	f.startVersion1()
	f.put("halina", "small", generateBody("small", 100_000))
	var restores []func()
	for _, node := range storageNodes {
		restores = append(restores, node.FillDisk(100<<20))
	}
	f.RestartAll(harness.Version2Release.Select)
	f.WaitForKeyStatus("the cluster is at version 2", func(status keyapi.Status) bool { return status.HasLegacyTokens })
	f.expectRefusedUpgrade("storage-1", harness.Version2Release, oldReleaseRefusal)

	f.RestartAll((*harness.Node).UseCurrentRelease)
	// A download of several chunks would keep their files for minutes.
	f.expectObject("halina", "small", generateBody("small", 100_000))
	withoutRetries := f.NewS3Client(0, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	if err := withoutRetries.Put(t.Context(), "halina", "new", make([]byte, oldPhotoBytes)); !strings.Contains(fmt.Sprint(err), "StatusCode: 503") {
		t.Errorf("an upload to full disks ended with %v, expected status 503", err)
	}
	f.deleteObject("halina", "small")
	for _, restore := range restores {
		restore()
	}
	f.waitUntilMigrated()
}

func TestClusterAtVersion1OpensOnFullDisks(t *testing.T) {
	f := newFixture(t)
	harness.ApplyToNodes(f.ListNodes(wire.RoleStorage), (*harness.Node).MountMemoryDisk)
	f.startVersion1()
	for _, node := range f.ListNodes(wire.RoleStorage) {
		node.FillDisk(100 << 20)
	}
	f.RestartAll((*harness.Node).UseCurrentRelease)
	f.expectOldPhotos()
	f.RunCLI("backup", "create")
	f.RunCLI("backup", "verify", "--decrypt")
	f.EraseUsers("halina")
}
