package partition

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestRestoringReplicaRefusesGatewayWithStaleMap(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		setRestoring := func(isRestoring bool) {
			for _, node := range c.nodes {
				node.server.SetRestoring(0, isRestoring)
			}
		}
		setRestoring(true)
		c.fenceUser(newUser(2))
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		writeErrors := make(chan error, 1)
		go func() {
			_, err := c.client.Commit(ctx, new(newPut(newUser(1), newKey(2), []byte("value"))))
			writeErrors <- err
		}()
		_, err := c.client.Get(ctx, newUser(1), newKey(1))
		testutil.RequireError(t, err, wire.ErrUnavailable)
		testutil.RequireError(t, <-writeErrors, wire.ErrUnavailable)
		setRestoring(false)
		c.expectValue(newUser(1), newKey(1), nil)
	})
}

func TestNodeWithoutReplicasReclaimsItsValues(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newTestCluster(t, 1, newSmallConfig())
		node := c.nodes[0]
		for number := range 20 {
			c.commit(newPut(newUser(1), newKey(number), newValue(number, 50<<10)))
		}
		c.writeUntil("a segment is retired", func() bool { return node.server.Host().Log().ListSegments()[0].IsRetired })
		c.stopNode(node)
		var err error
		node.server, err = Open(node.config)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, node.server.RemoveReplica(0))
		testutil.RequireNoError(t, node.server.StartMaintenance())
		testutil.WaitUntil(t, waitTimeout, "the retired segments are freed", func() bool { return !node.server.Host().Log().ListSegments()[0].IsRetired })
	})
}

func TestEmptySuccessorDoesNotProveThatChunkWasReclaimed(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newChunkFileCluster(t, newSmallConfig()), newUser(1)
		holder, followers := c.findLeader()
		wiped, lagging := followers[0], followers[1]
		c.stopNode(lagging)
		upload := c.uploadChunks(user, []byte("chunk"))
		c.commit(newBlobPut(user, newKey(1), upload))
		c.stopNode(holder)
		c.stopNode(wiped)
		wiped.config.Directory, wiped.replica = t.TempDir(), wiped.replica+1
		c.startNode(wiped)
		c.startNode(lagging)
		_, err := lagging.getReplica().fetchChunk(storageapi.ChunkID{User: user, Blob: upload.Finish()})
		testutil.RequireError(t, err, wire.ErrUnavailable)
	})
}

// faultySource fails after itemLimit items, and delays each chunk.
type faultySource struct {
	export.Source
	itemLimit  int
	chunkDelay time.Duration
}

func (s *faultySource) Next() (export.Item, error) {
	if s.itemLimit--; s.itemLimit < 0 {
		return export.Item{}, io.ErrClosedPipe
	}
	return s.Source.Next()
}

func (s *faultySource) ReadChunk() ([]byte, error) {
	time.Sleep(s.chunkDelay)
	return s.Source.ReadChunk()
}

func (c *testCluster) importFromFaultySource(stream []byte, source faultySource, options export.ImportOptions) (err error) {
	if source.Source, err = export.NewReader(bytes.NewReader(stream)); err == nil {
		_, err = export.Import(c.t.Context(), c.keyClient, &source, options)
	}
	return err
}

func TestInterruptedImportOfLargeObjectResumes(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const versionCount, valueBytes = 7, 3 << 20
		c, user := newTestCluster(t, 1, Config{}), newUser(1)
		newVersionKey := func(version int) []byte { return append(newKey(1), byte(version)) }
		for version := range versionCount {
			commit := newBlobPut(user, newVersionKey(version), c.uploadChunks(user, newKey(version)))
			commit.Mutations[0].Value = newValue(version, valueBytes)
			c.commit(commit)
		}
		backup, _ := c.exportPartition(0)

		restored := newTestCluster(t, 1, Config{})
		for _, itemLimit := range []int{3, 6} {
			testutil.RequireError(t, restored.importFromFaultySource(backup, faultySource{itemLimit: itemLimit}, export.ImportOptions{}), io.ErrClosedPipe)
		}
		restored.expectImport(export.ImportOptions{}, export.ImportSummary{RestoredObjects: 1}, backup)
		for version := range versionCount {
			restored.expectValue(user, newVersionKey(version), newValue(version, valueBytes))
			restored.expectChunks(user, newVersionKey(version), newKey(version))
		}

		// Neither a complete object nor one that its user has changed is resumed.
		restored.expectImport(export.ImportOptions{}, export.ImportSummary{ExistingObjects: 1}, backup)
		restored.commit(newPut(user, newVersionKey(1), []byte("changed")))
		restored.commit(newDelete(user, newVersionKey(versionCount-1)))
		restored.expectImport(export.ImportOptions{}, export.ImportSummary{ExistingObjects: 1}, backup)
		restored.expectValue(user, newVersionKey(versionCount-1), nil)
	})
}

func TestImportRenewsUploadsOfEarlierParts(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const partCount, uploadTimeout = 40, 5 * time.Second
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		commit := newPut(user, newKey(1), []byte("manifest"))
		var parts [][]byte
		for number := range partCount {
			parts = append(parts, newKey(number))
			upload := c.uploadChunks(user, parts[number])
			commit.Uploads, commit.Mutations[0].Blobs = append(commit.Uploads, upload), append(commit.Mutations[0].Blobs, upload.Finish())
		}
		c.commit(commit)
		backup, _ := c.exportPartition(0)

		config := newSmallConfig()
		config.UploadTimeout = uploadTimeout
		restored := newTestCluster(t, 1, config)
		source := faultySource{itemLimit: 2, chunkDelay: uploadTimeout * 5 / 4 / partCount}
		testutil.RequireNoError(t, restored.importFromFaultySource(backup, source, export.ImportOptions{RenewalInterval: uploadTimeout / 10}))
		restored.expectChunks(user, newKey(1), parts...)
	})
}
