package partition

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/storage/partition/offline"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// readFiles returns the contents of the node's files by path.
func (n *testNode) readFiles() map[string][]byte {
	files := make(map[string][]byte)
	_ = filepath.WalkDir(n.config.Directory, func(path string, _ fs.DirEntry, _ error) error {
		if contents, err := os.ReadFile(path); err == nil {
			files[path] = contents
		}
		return nil
	})
	return files
}

func (n *testNode) containsBytes(marker []byte) bool {
	for _, contents := range n.readFiles() {
		if bytes.Contains(contents, marker) {
			return true
		}
	}
	return false
}

// damageFiles restarts the node with damage applied to each pack and chunk file.
func (c *testCluster) damageFiles(node *testNode, damage func(contents []byte) []byte) {
	c.stopNode(node)
	for path, contents := range node.readFiles() {
		if strings.HasSuffix(path, ".pack") || strings.HasSuffix(path, ".chunk") {
			testutil.RequireNoError(c.t, os.WriteFile(path, damage(contents), 0o600))
		}
	}
	c.startNode(node)
}

func (n *testNode) hasIntactCopy(user wire.StorageID, key []byte) bool {
	partition := n.getReplica().partition
	entry, _, err := partition.Get(user, key)
	_, readErr := n.server.engine.ReadRecord(&engine.Item{Entry: entry}, true, new([]byte))
	for id := range storageapi.EnumerateChunks(user, entry.Blobs...) {
		_, chunkErr := partition.Chunks.AppendRange(nil, id.SelectAll())
		err = errors.Join(err, chunkErr)
	}
	return entry.Revision != 0 && err == nil && readErr == nil
}

func TestDamagedFilesAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	user, key, value := newUser(1), newKey(1), newValue(1, 3000)
	flipBit := func(contents []byte) []byte {
		if offset := bytes.Index(contents, value); offset >= 0 {
			contents[offset+100] ^= 1
		}
		return contents
	}
	truncate := func(contents []byte) []byte { return contents[:1000] }
	read := func(c *testCluster, node *testNode) {
		c.transferLeadership(node)
		c.expectValue(user, key, value)
		c.expectChunks(user, key, value)
	}
	scrub := func(c *testCluster, node *testNode) {
		testutil.WaitUntil(c.t, waitTimeout, "the scrub succeeds", func() bool { return node.server.scrubOnce(true) == 0 })
	}
	for name, test := range map[string]struct {
		damage func([]byte) []byte
		repair func(*testCluster, *testNode)
	}{
		"bit flip and read": {flipBit, read}, "bit flip and scrub": {flipBit, scrub},
		"truncation and read": {truncate, read}, "truncation and scrub": {truncate, scrub},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := newChunkFileCluster(t, newSmallConfig())
				commit := newBlobPut(user, key, c.uploadChunks(user, value))
				commit.Mutations[0].Value = value
				c.commit(commit)
				c.retireLog()
				c.damageFiles(c.nodes[0], test.damage)
				test.repair(c, c.nodes[0])
				testutil.WaitUntil(t, waitTimeout, "the local copy is intact", func() bool { return c.nodes[0].hasIntactCopy(user, key) })
			})
		})
	}
}

func TestDamageOnEveryReplicaIsReportedAsCorruption(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, value := newTestCluster(t, 1, newSmallConfig()), newValue(1, 100)
		c.commit(newPut(newUser(1), newKey(1), value))
		c.retireLog()
		for _, node := range c.nodes {
			c.damageFiles(node, func(contents []byte) []byte { return bytes.ReplaceAll(contents, value, newValue(2, 100)) })
		}
		_, err := c.client.Get(t.Context(), newUser(1), newKey(1))
		testutil.RequireError(t, err, wire.ErrCorrupt)
		if damagedCount := c.nodes[0].server.scrubOnce(true); damagedCount != 1 {
			t.Fatalf("scrub found %d damaged records, expected 1", damagedCount)
		}
	})
}

func TestDiskUseLevelsOffAndFencedDataDisappears(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const keyCount, valueBytes, boundedBytes = 64, 16 << 10, 1 << 20
		c, user, secret := newTestCluster(t, 1, newSmallConfig()), newUser(1), newValue(-1, 1000)
		c.commit(newPut(newUser(2), newKey(1), secret))
		c.fenceUser(newUser(2))
		versions := make(map[int]int)
		for version := range 16 * keyCount {
			key := int(newValue(version, 1)[0]) % keyCount
			versions[key] = version
			c.commit(newPut(user, newKey(key), newValue(version, valueBytes)))
		}
		for _, node := range c.nodes {
			testutil.WaitUntil(t, waitTimeout, "disk use is within twice the live bytes", func() bool {
				usedBytes := 0
				for _, contents := range node.readFiles() {
					usedBytes += len(contents)
				}
				return usedBytes < 2*keyCount*valueBytes+boundedBytes && !node.containsBytes(secret)
			})
		}
		for key, version := range versions {
			c.expectValue(user, newKey(key), newValue(version, valueBytes))
		}
	})
}

func TestRemovedReplicaLeavesNoData(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, chunk := newChunkFileCluster(t, newSmallConfig()), newValue(1, 1000)
		upload := c.uploadChunks(newUser(1), chunk)
		c.commit(newBlobPut(newUser(1), newKey(1), upload))
		c.waitForChunkCount(upload.Finish(), 1)
		node := c.nodes[1]
		testutil.WaitUntil(t, waitTimeout, "the record is counted", func() bool { return node.server.GetUsage().RecordCount == 1 })
		testutil.RequireNoError(t, node.server.RemoveReplica(0))
		testutil.WaitUntil(t, waitTimeout, "the data is gone", func() bool { return node.server.GetUsage().RecordCount == 0 && !node.containsBytes(chunk) })
		if replicas := node.server.ListReplicas(); len(replicas) > 0 {
			t.Fatalf("replicas = %v, expected none", replicas)
		}
	})
}

// valueCollector counts the values and chunks that it visits.
type valueCollector map[string]int

func (c valueCollector) VisitRecord(_ wire.StorageID, record storageapi.Record) error {
	c[string(record.Value)]++
	return nil
}

func (c valueCollector) VisitChunk(_ storageapi.ChunkID, chunk []byte) error {
	c[string(chunk)]++
	return nil
}

func TestOfflineReaderFindsEverythingAndWritesNothing(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newChunkFileCluster(t, newSmallConfig()), newUser(1)
		c.commit(newPut(newUser(2), newKey(1), []byte("packed")))
		c.retireLog()
		c.commit(newPut(user, newKey(1), []byte("overwritten")))
		c.commit(newPut(user, newKey(1), []byte("fenced")))
		c.waitForChunkCount(c.uploadChunks(user, []byte("uncommitted")).Finish(), 1)
		c.fenceUser(user)
		leader, _ := c.findLeader()
		c.stopNode(leader)

		filesBefore, found := leader.readFiles(), make(valueCollector)
		testutil.RequireNoError(t, offline.VisitStoredData(leader.config.Directory, found))
		for _, value := range []string{"packed", "overwritten", "fenced", "uncommitted"} {
			if found[value] == 0 {
				t.Errorf("value %q was not found", value)
			}
		}
		for path, contents := range leader.readFiles() {
			if before, existed := filesBefore[path]; !existed || !bytes.Equal(contents, before) {
				t.Errorf("file %s changed", path)
			}
		}
	})
}
