package partition

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// damageLoggedValue flips a bit of each copy of value in the log of a running node, once the node has synced one.
func (c *testCluster) damageLoggedValue(node *testNode, value []byte) {
	testutil.WaitUntil(c.t, waitTimeout, "the log holds the value", func() (isDamaged bool) {
		testutil.RequireNoError(c.t, node.server.host.Log().Sync())
		for path, contents := range node.readFiles() {
			for offset := bytes.Index(contents, value); offset >= 0 && strings.HasSuffix(path, ".wal"); offset = bytes.Index(contents, value) {
				contents[offset] ^= 1
				file := testutil.RequireValue(os.OpenFile(path, os.O_WRONLY, 0))
				_, err := file.WriteAt(contents[offset:offset+1], int64(offset))
				testutil.RequireNoError(c.t, errors.Join(err, file.Close()))
				isDamaged = true
			}
		}
		return isDamaged
	})
}

func TestLogDamageThatAReadOrScrubFoundSurvivesARestart(t *testing.T) {
	deadValue, liveValue := newValue(1, 100), newValue(2, 100)
	for name, damageAndFind := range map[string]func(*testCluster, *testNode){
		"read": func(c *testCluster, node *testNode) {
			c.damageLoggedValue(node, liveValue)
			c.transferLeadership(node)
			c.expectValue(lowerUser, newKey(1), liveValue)
		},
		"read for a peer": func(c *testCluster, node *testNode) {
			reader := c.nodes[1]
			c.damageLoggedValue(node, liveValue)
			c.damageLoggedValue(reader, liveValue)
			c.damageLoggedValue(c.nodes[2], liveValue)
			reader.server.scrubOnce(false)
			c.commit(newPut(lowerUser, newKey(1), liveValue))
		},
		"scrub of a dead value": func(c *testCluster, node *testNode) {
			c.damageLoggedValue(node, deadValue)
			node.server.scrubOnce(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				c := newTestCluster(t, 1, Config{SegmentBytes: 1 << 20, ReclaimInterval: time.Second})
				c.commit(newPut(lowerUser, newKey(1), deadValue))
				c.commit(newPut(lowerUser, newKey(1), liveValue))
				time.Sleep(5 * time.Second) // The nodes flush, so that reads go to the log.
				damageAndFind(c, c.nodes[0])
				c.stopNode(c.nodes[0])
				c.startNode(c.nodes[0])
				c.expectValue(lowerUser, newKey(1), liveValue)
			})
		})
	}
}
