package simulation

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// damageLateBatch flips a bit in a batch with entries, which has laterCount such batches after it in the machine's log.
func (c *cluster) damageLateBatch(m *machine, laterCount int) {
	const blockBytes, entryOffset = 4096, 500
	paths := testutil.RequireValue(filepath.Glob(filepath.Join(listStores(m)[0], "log", "*"+logSuffix)))
	for _, path := range slices.Backward(paths) {
		content := testutil.RequireValue(os.ReadFile(path))
		for offset := (len(content)/blockBytes - 1) * blockBytes; offset >= 0; offset -= blockBytes {
			if block := content[offset:][:blockBytes]; bytes.HasPrefix(block, []byte("SHW1")) && len(bytes.TrimRight(block, "\x00")) > entryOffset {
				if laterCount--; laterCount < 0 {
					testutil.RequireNoError(c.t, harness.FlipBit(path, int64(offset+entryOffset)))
					return
				}
			}
		}
	}
	c.t.Fatalf("the log of %s has too few batches", m)
}

func TestUnreadLogDamageOnEveryNodeDiscardsNoStore(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		nodes := c.shuffleMachines(wire.RoleStorage)
		var stores [][]string
		for _, m := range nodes {
			stores = append(stores, listStores(m))
		}
		for _, stop := range []func(*machine){(*machine).kill, (*machine).stop} {
			for range 4 {
				c.load.ProbeWrites(noteBytes)
			}
			forEach(nodes, stop)
			for index, m := range nodes {
				c.damageLateBatch(m, 3+4*index)
			}
			c.waitForRepair()
			time.Sleep(time.Second)
		}
		for index, m := range nodes {
			if current := listStores(m); !slices.Equal(current, stores[index]) {
				c.t.Errorf("%s has the stores %v, expected %v", m, current, stores[index])
			}
		}
	})
}
