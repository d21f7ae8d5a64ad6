package keyservice

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// The layout of a seal store file. secretByteOffset is inside a slot's private key.
const slotStrideBytes, writeCountOffset, secretByteOffset = 4096, 2, 69

func hasDamagedSlot(node *harness.Node) bool {
	store := testutil.RequireValue(seal.OpenFileReadOnly(node.SealDirectory))
	defer store.Close()
	return store.HasDamagedSlot()
}

// damageOlderIdentitySlot leaves the signing key and the seal keys of a stopped node readable.
func damageOlderIdentitySlot(t *testing.T, node *harness.Node) {
	path := filepath.Join(node.SealDirectory, seal.FileName)
	content := testutil.RequireValue(os.ReadFile(path))
	olderSlot, otherSlot := content, content[slotStrideBytes:]
	if wire.NewDecoder(otherSlot[writeCountOffset:]).Uint64() < wire.NewDecoder(olderSlot[writeCountOffset:]).Uint64() {
		olderSlot = otherSlot
	}
	olderSlot[secretByteOffset] ^= 0xff
	harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

// requireRecoveryFromDamagedSlots starts nodes, each of which has a damaged slot.
func requireRecoveryFromDamagedSlots(t *testing.T, cluster *harness.Cluster, nodes ...*harness.Node) {
	t.Helper()
	for _, node := range nodes {
		if !hasDamagedSlot(node) {
			t.Fatalf("%s has no damaged slot before its start", node.Name)
		}
	}
	cluster.StartNodes(nodes...)
	harness.WaitUntil(t, "every damaged slot is erased", func() error {
		for _, node := range nodes {
			if hasDamagedSlot(node) {
				return fmt.Errorf("%s has a damaged slot", node.Name)
			}
		}
		return nil
	})
	cluster.EraseUsers("halina")
	requireUsers(t, cluster, "marek", "halina")
}

func TestNodeWithTruncatedSigningKeyRejoins(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	node := cluster.ListNodes(wire.RoleKey)[2]
	node.Kill()
	unmountDirectories(t, node.DataDirectory)
	harness.RequireNoError(t, os.Truncate(filepath.Join(node.SealDirectory, seal.FileName), secretByteOffset))
	requireRecoveryFromDamagedSlots(t, cluster, node)
}

func TestKeyServiceStartsWithADamagedSlotOnEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startWithUsers(t, "marek", "halina")
	keyNodes := cluster.ListNodes(wire.RoleKey)
	harness.KillNodes(keyNodes)
	for _, node := range keyNodes {
		damageOlderIdentitySlot(t, node)
	}
	requireRecoveryFromDamagedSlots(t, cluster, keyNodes...)
}
