package multiraft

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDamageThatWasFoundDoesNotFailTheNextOpen(t *testing.T) {
	const firstSegment = "0000000001.wal"
	reportDamage := func(host *Host) { host.ReportDamagedSegment(1) }
	for name, test := range map[string]struct {
		commandCount int
		fileName     string
		findDamage   func(*Host)
	}{
		"read of the active segment":  {2, firstSegment, reportDamage},
		"read of an earlier segment":  {20, firstSegment, reportDamage},
		"scrub of the active segment": {2, firstSegment, (*Host).VerifyLog},
		"scrub of an earlier segment": {20, firstSegment, (*Host).VerifyLog},
		"scrub of a damaged manifest": {2, "MANIFEST", (*Host).VerifyLog},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, Config{StoresValues: true, MaxRetainedBytes: 4096 * testSegmentBytes})
			c.commitCommands(test.commandCount, c.nodes...)
			for _, node := range c.nodes {
				testutil.RequireNoError(t, node.host.Log().Sync())
				if id, err := node.host.Log().FindDamagedSegment(); id != wal.SegmentID(0) || err != nil {
					t.Fatalf("FindDamagedSegment() = %d, %v in an intact log", id, err)
				}
				file, err := node.disk.OpenReadWrite(fmt.Sprint(node.config.Directory, "/", test.fileName), vfs.WriteCategoryUnspecified)
				testutil.RequireNoError(t, err)
				_, err = file.WriteAt([]byte("damage"), 0)
				testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
				test.findDamage(node.host)
			}
			for _, node := range c.nodes {
				testutil.RequireNoError(t, node.host.Close())
				node.machines[testGroup].DiscardUnflushed()
			}
			for _, node := range c.nodes {
				c.openHost(node)
			}
			c.commitCommands(1, c.nodes...)
			if history := c.nodes[0].machines[testGroup].GetHistory(); len(history) <= test.commandCount {
				t.Errorf("the history has %d entries, expected more than %d", len(history), test.commandCount)
			}
		})
	}
}
