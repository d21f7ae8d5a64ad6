package keyservice

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNodesWithUnreadableSealStoresStopOnlyOnceTheirKeysAreStored(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	createUsersWithNotes(t, cluster, "marek")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	for _, node := range keyNodes {
		unmountDirectories(t, node.SealDirectory)
		harness.RequireNoError(t, syscall.Kill(node.PID, syscall.SIGTERM))
		waitForLogText(t, node, "the key node keeps running")
	}
	for _, node := range keyNodes {
		// The node may stop before the leader has learned of the new medium.
		go cluster.Client.ConfirmNode(t.Context(), client.ConfirmRequest{Node: node.Name}) //nolint:errcheck // The node's exit is the outcome.
		harness.WaitUntil(t, node.Name+" has stopped", func() error {
			if node.IsRunning() {
				return errors.New("it runs")
			}
			return nil
		})
		harness.RequireNoError(t, os.RemoveAll(node.SealDirectory+unmountedSuffix))
		cluster.StartNodes(node)
	}
	restartKeyNodes(cluster)
	requireUsers(t, cluster, "marek")
}
