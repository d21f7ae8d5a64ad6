package credentials

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
	"github.com/harbornote/shredstore/test/harness"
)

func TestNewNodesRefuseAClusterFromTheRevokedKeyToken(t *testing.T) {
	cluster, _ := startFromInit(t)
	keyNodes := cluster.ListNodes(wire.RoleKey)
	tokenFile := keyNodes[0].GetFlag("--token-file")
	cluster.RunCLI("token", "revoke", "--token-file", tokenFile)
	// Nodes without a saved authority still join the real cluster.
	recoverKeyService(t, cluster, keyNodes)
	restartNodes(cluster, cluster.ListNodes(wire.RoleGateway)...)
	requireNote(t, cluster, 0)

	harness.KillNodes(cluster.ListNodes(wire.AllRoles))
	// The holder of the copy has no access to the real repository.
	copied, copyPath := readToken(t, cluster, wire.RoleKey), filepath.Join(t.TempDir(), "key.token")
	copied.Settings.BackupRepository = t.TempDir()
	harness.RequireNoError(t, node.WriteTokenFile(copyPath, copied))
	for _, keyNode := range keyNodes {
		harness.RequireNoError(t, errors.Join(os.RemoveAll(keyNode.DataDirectory), os.RemoveAll(keyNode.SealDirectory)))
		keyNode.SetFlag("--token-file", copyPath)
	}
	cluster.StartNodes(keyNodes...)

	newNodes := []*harness.Node{cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleGateway)}
	harness.ApplyToNodes(newNodes, (*harness.Node).Start)
	for _, newNode := range newNodes {
		harness.WaitUntil(t, "the new node refuses the key nodes", func() error {
			if tail := newNode.ReadLogTail(); !bytes.Contains(tail, []byte("peer has no valid certificate of this cluster")) {
				return fmt.Errorf("the log of %s: %s", newNode.Name, tail)
			}
			return nil
		})
	}
}
