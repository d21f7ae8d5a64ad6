package keyservice

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestReplicaFromBeforeARecoveryIsKept(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("marek")
		c.waitUntilHealthy(c.nodes...)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		recovered, survivor := c.nodes[:2], c.nodes[2]
		oldLog := testutil.RequireValue(filepath.Glob(filepath.Join(survivor.dataDirectory, replicaDirectoryPrefix+"*", logDirectoryName)))[0]
		unused := filepath.Join(survivor.dataDirectory, replicaDirectoryPrefix+"unused")
		testutil.RequireNoError(t, os.Mkdir(unused, 0o700))
		c.removeDataDirectories(recovered...)
		for _, node := range recovered {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)
		testutil.WaitUntil(t, testTimeout, "the directory without a log is deleted", func() bool {
			_, err := os.Stat(unused)
			return err != nil
		})
		testutil.RequireValue(os.Stat(oldLog))
	})
}
