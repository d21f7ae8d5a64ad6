package manifests

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func (f *fixture) countChunkFiles() (count int) {
	for _, node := range f.ListNodes(wire.RoleStorage) {
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "store-*", "chunks", "*", "*.chunk"))
		count += len(paths)
	}
	return count
}

// Volumes leave 576 MiB free, so the disks have room for a third of the photos.
func TestMigrationNeedsNoSecondCopyAndSurvivesKills(t *testing.T) {
	const photoCount, photoBytes, freeBytes = 500, 2 << 20, 900 << 20
	if !harness.IsLongRun() {
		t.Skip("this test takes minutes; set SHREDSTORE_LONG_TESTS")
	}
	f := newFixture(t)
	storageNodes, allNodes := f.ListNodes(wire.RoleStorage), f.ListNodes(wire.AllRoles)
	harness.ApplyToNodes(storageNodes, (*harness.Node).MountMemoryDisk)
	f.StartWithRelease(harness.Version1Release)
	f.CreateUsers("halina", "marek")
	f.s3 = f.NewS3Client(0)
	forEachPhoto := func(visit func(userID, name string, body []byte)) {
		for number := range photoCount {
			visit([]string{"halina", "marek"}[number%2], fmt.Sprint(number), generateBody(fmt.Sprint(number), photoBytes))
		}
	}
	forEachPhoto(f.put)
	harness.KillNodes(allNodes)
	for _, node := range storageNodes {
		node.FillDisk(freeBytes)
	}
	harness.ApplyToNodes(allNodes, (*harness.Node).UseCurrentRelease)
	f.StartNodes(allNodes...)

	startedAt := time.Now()
	for round, fileCount := 0, f.countChunkFiles(); fileCount > 0; round++ {
		harness.WaitUntil(t, "the migration advances", func() error {
			if count := f.countChunkFiles(); count < fileCount {
				fileCount = count
				return nil
			}
			return fmt.Errorf("%d chunk files remain", fileCount)
		})
		if round%10 == 0 {
			harness.KillNodes(storageNodes)
			f.StartNodes(storageNodes...)
		}
	}
	t.Logf("the migration took %v", time.Since(startedAt))
	forEachPhoto(f.expectObject)
}
