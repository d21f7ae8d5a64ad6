package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestAuthorityRotationFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	lateGateway, tokenFile := cluster.AddNode(wire.RoleGateway), filepath.Join(t.TempDir(), "gateway.token")
	harness.RequireNoError(t, os.WriteFile(tokenFile, []byte(cluster.RunCLI("token", "create", "--role", "gateway")), 0o600))
	lateGateway.SetFlag("--token-file", tokenFile)
	// Every running node must renew without its token.
	for _, name := range []string{"key-1", "storage-1", "gateway-1"} {
		cluster.RunCLI("token", "revoke", "--token-file", cluster.GetNode(name).GetFlag("--token-file"))
	}
	stopped, paused := cluster.GetNode("key-4"), cluster.GetNode("key-5")
	stopped.Stop()
	paused.Pause()
	load := startWorkload(t, cluster)
	load.waitForProgress()
	if output := cluster.RunCLI("authority", "rotate"); !strings.Contains(output, "generation 4") {
		t.Fatalf("authority rotate printed %q, expected generation 4", output)
	}
	paused.Resume()
	cluster.StartNodes(stopped, lateGateway)
	harness.WaitUntil(t, "every node serves", cluster.CheckRepaired)
	// The nodes that missed the rotation are now needed for a majority.
	load.stopNodeSafely(cluster.GetNode("key-1"))
	load.stopNodeSafely(cluster.GetNode("key-2"))
	load.stopAndAssertNoFailure()
}
