package multiraft

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func newClusterWithAbsenceMarkers(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, Config{MaxRetainedBytes: 4096 * testSegmentBytes})
	for _, node := range c.nodes {
		node.config.Endpoint.RaiseClusterVersion(wire.ClusterVersion6)
	}
	c.commitCommands(1, c.nodes...)
	return c
}

// crashWithDamagedTail makes the last batch of the node's log unreadable.
func (c *testCluster) crashWithDamagedTail(node *testNode) {
	const blockBytes, checksumOffset = 4096, 32
	c.crashNode(node)
	names := testutil.RequireValue(node.disk.List(node.config.Directory))
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		file := testutil.RequireValue(node.disk.OpenReadWrite(node.disk.PathJoin(node.config.Directory, name), vfs.WriteCategoryUnspecified))
		content := testutil.RequireValue(io.ReadAll(file))
		for offset := len(content) - blockBytes; offset >= 0; offset -= blockBytes {
			if string(content[offset:][:4]) == "SHW1" {
				_, err := file.WriteAt([]byte{^content[offset+checksumOffset]}, int64(offset+checksumOffset))
				testutil.RequireNoError(c.t, errors.Join(err, file.Sync(), file.Close()))
				return
			}
		}
		testutil.RequireNoError(c.t, file.Close())
	}
	c.t.Fatal("the log has no batch")
}

func TestTornWriteBesideAnAbsentVoterCostsNoLongWait(t *testing.T) {
	for name, isLeaderTorn := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := newClusterWithAbsenceMarkers(t)
				c.crashNode(c.nodes[2])
				running := c.nodes[:2]
				time.Sleep(15 * time.Second)
				c.commitCommands(1, running...)
				torn, others := c.waitForLeader(running...)
				if !isLeaderTorn {
					torn = others[0]
				}
				c.crashWithDamagedTail(torn)
				c.openHost(torn)
				if len(torn.host.absentAtOpen) != 1 {
					t.Fatalf("absent nodes = %v, expected the stopped one", torn.host.absentAtOpen)
				}
				c.commitCommands(1, running...)
			})
		})
	}
}

// The returned voter and the damaged one have committed an entry that the third lacks.
func TestDamagedTailStillWaitsForAVoterThatHadReturned(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newClusterWithAbsenceMarkers(t)
		damaged, lagging, returned := c.nodes[0], c.nodes[1], c.nodes[2]
		c.crashNode(returned)
		time.Sleep(15 * time.Second)
		c.openHost(returned)
		c.commitCommands(1, c.nodes...)
		c.crashNode(lagging)
		c.commitCommands(1, damaged, returned)
		expected := damaged.machines[testGroup].GetHistory()
		c.crashWithDamagedTail(damaged)
		c.crashNode(returned)
		for range 2 { // The second start must not take a marker of the first for one that precedes the damage.
			c.openHost(damaged)
			c.openHost(lagging)
			time.Sleep(time.Minute)
			if damaged.getGroup().GetStatus().Leader != 0 || lagging.getGroup().GetStatus().Leader != 0 {
				t.Fatal("a leader was elected without the only other copy of an entry")
			}
			c.crashNode(damaged)
			c.crashNode(lagging)
		}
		for _, node := range c.nodes {
			c.openHost(node)
		}
		c.commitCommands(1, c.nodes...)
		c.waitForHistory(lagging, testGroup, expected)
	})
}

// The damage covers the entry's batch and all later ones, so the replay finds no gap.
func TestMarkerDoesNotCoverTheBatchesBeforeIt(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := newClusterWithAbsenceMarkers(t)
		holder, others := c.waitForLeader(c.nodes...)
		damaged, lagging := others[0], others[1]
		c.crashNode(lagging)
		testutil.RequireValue(holder.getGroup().ProposeAndWait(t.Context(), []byte("acknowledged")))
		c.crashNode(holder)
		time.Sleep(15 * time.Second)
		c.crashNode(damaged)
		file := testutil.RequireValue(damaged.disk.OpenReadWrite(damaged.config.Directory+"/0000000001.wal", vfs.WriteCategoryUnspecified))
		content := testutil.RequireValue(io.ReadAll(file))
		offset := bytes.Index(content, []byte("acknowledged"))
		_, err := file.WriteAt(make([]byte, len(content)-offset), int64(offset))
		testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
		for range 2 {
			c.openHost(damaged)
			c.openHost(lagging)
			time.Sleep(time.Minute)
			if lagging.getGroup().GetStatus().Leader != 0 {
				t.Fatal("a leader was elected without the only other copy of an entry")
			}
			c.crashNode(damaged)
			c.crashNode(lagging)
		}
	})
}
