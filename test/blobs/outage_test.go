package blobs

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestUploadsTolerateAShortPauseOfAMajority(t *testing.T) {
	t.Parallel()
	a := startAlbum(t, harness.Options{}, func(*harness.Cluster) {})
	a.storePhotos(2)
	paused := a.ListNodes(wire.RoleStorage)[:2]
	a.storeDuring(func() {
		harness.ApplyToNodes(paused, (*harness.Node).Pause)
		time.Sleep(1500 * time.Millisecond)
		harness.ApplyToNodes(paused, (*harness.Node).Resume)
	})
	a.requireReadable()
}

func TestFailedUploadsLeaveAtMostTheirOwnSize(t *testing.T) {
	t.Parallel()
	const uploadCount, uploadBytes = 4, 1_000_000
	a := startAlbum(t, harness.Options{DiskCount: 3}, func(*harness.Cluster) {})
	harness.WaitUntil(t, "the cluster is repaired", a.CheckRepaired)
	a.storePhotos(1)
	nodes := a.ListNodes(wire.RoleStorage)
	harness.KillNodes(nodes[1:])
	previousBytes := measureAllocatedBytes(nodes[0].BlobDirectories...)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	var uploads sync.WaitGroup
	for number := range uploadCount {
		uploads.Go(func() {
			if a.s3.Put(ctx, testUser, fmt.Sprint("failed-", number), make([]byte, uploadBytes)) == nil {
				t.Error("an upload succeeded without a majority")
			}
		})
	}
	uploads.Wait()
	if addedBytes := measureAllocatedBytes(nodes[0].BlobDirectories...) - previousBytes; addedBytes > uploadCount*uploadBytes*11/10 {
		t.Errorf("failed uploads of %d bytes left %d bytes", uploadCount*uploadBytes, addedBytes)
	}
}
