package credentials

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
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

func TestNewNodeRefusesKeyNodesOfDifferentClusters(t *testing.T) {
	cluster, _ := startFromInit(t)
	other := harness.New(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, PartitionCount: 2})
	writeToken := func(token pki.Token) string {
		token.Settings.BackupRepository = t.TempDir() // It has no authority file.
		path := filepath.Join(t.TempDir(), "copy.token")
		harness.RequireNoError(t, node.WriteTokenFile(path, token))
		return path
	}
	copied, otherKeyNodes := readToken(t, cluster, wire.RoleKey), other.ListNodes(wire.RoleKey)
	for index := range copied.Settings.KeyNodes {
		copied.Settings.KeyNodes[index].Address = other.GetPeerAddress(wire.RoleKey, index)
	}
	copied.HasCreationPermit = false
	copyPath := writeToken(copied)
	for _, keyNode := range otherKeyNodes {
		keyNode.SetFlag("--token-file", copyPath)
	}
	other.StartNodes(otherKeyNodes...)
	// A gateway that only the other cluster admits shows that its authority is past generation 0.
	gatewayToken := readToken(t, cluster, wire.RoleGateway)
	realAddresses := slices.Clone(gatewayToken.Settings.KeyNodes)
	gatewayToken.Settings.KeyNodes = copied.Settings.KeyNodes
	otherGateway := other.ListNodes(wire.RoleGateway)[0]
	otherGateway.SetFlag("--token-file", writeToken(gatewayToken))
	otherGateway.Start()
	harness.WaitUntil(t, "the other cluster admits a gateway", func() error {
		if tail := otherGateway.ReadLogTail(); !bytes.Contains(tail, []byte("key lease acquired")) {
			return fmt.Errorf("the log of %s: %s", otherGateway.Name, tail)
		}
		return nil
	})

	gateway := cluster.ListNodes(wire.RoleGateway)[0]
	for _, otherAddressCount := range []int{1, 2} {
		gatewayToken.Settings.KeyNodes = slices.Concat(copied.Settings.KeyNodes[:otherAddressCount], realAddresses[otherAddressCount:])
		gateway.SetFlag("--token-file", writeToken(gatewayToken))
		gateway.RequireRefusedStart("belong to different clusters")
	}
	// One real key node suffices once the others are silent.
	harness.ApplyToNodes(otherKeyNodes, (*harness.Node).Stop)
	cluster.StartNodes(gateway)
	requireNote(t, cluster, 0)
}
