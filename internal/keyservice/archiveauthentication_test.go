package keyservice

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/receipt"
)

// waitForPins waits until the seal stores of nodes expect the archive to be signed by exactly nodes.
func (c *testCluster) waitForPins(nodes ...*testNode) {
	testutil.WaitUntil(c.t, testTimeout, "every seal store has pinned the members", func() bool {
		restored, err := testutil.RequireValue(openArchive(c.settings)).Restore(c.ctx, c.newStateConfig(), archive.RestoreOptions{})
		for index := 0; index < len(nodes) && err == nil; index++ {
			store, view := testutil.RequireValue(seal.Open(nodes[index].device.Clone())), restored.State.View()
			signers := view.GetApprovedSigners()
			isSigner := slices.ContainsFunc(signers, func(member receipt.Member) bool { return member.Name == nodes[index].name })
			if !isSigner || len(signers) != len(nodes) || store.GetSignersPin() != seal.NewSignersPin(signers.Hash()) {
				return false
			}
		}
		return err == nil
	})
}

func (c *testCluster) newStateConfig() state.Config {
	return state.Config{Cluster: c.settings.ClusterID, Store: kvtest.NewStore(c.t)}
}

// appendToArchive archives command, as a segment or in a new base, without the key service.
// signer may be nil.
func (c *testCluster) appendToArchive(command state.Command, signer *seal.Store, writesBase bool) state.Result {
	config, target := c.newStateConfig(), testutil.RequireValue(openArchive(c.settings))
	source := archive.Source{State: testutil.RequireValue(target.Restore(c.ctx, config, archive.RestoreOptions{})).State, Buffer: &archive.Buffer{}}
	if signer != nil {
		source.Sign = archive.NewFileSigner(signer)
	}
	source.ListVoters = func() []wire.ReplicaID { return nil }
	source.Buffer.Reset(source.State.View().Mark)
	writer := testutil.RequireValue(target.OpenWriter(c.ctx, source))
	result := testutil.RequireValue(source.State.Apply(0, state.Encode(command)))
	source.Buffer.Append(state.Encode(command), source.State.View().Mark)
	_, _, err := writer.WriteSegments(c.ctx)
	if err == nil && writesBase {
		err = writer.WriteBase(c.ctx, config.Store, func(int, bool) {})
	}
	testutil.RequireNoError(c.t, err)
	return result
}

func TestRecoveryRefusesFilesThatNoCurrentMemberSigned(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.createUser("halina")
		c.waitUntilHealthy(c.nodes...)
		retired := c.nodes[0]
		c.waitForPins(c.nodes...)
		c.stopNodes(retired)
		successor := c.addNode()
		successor.replaces = retired.name
		c.startNodes(successor)
		c.waitForPins(c.nodes[1:]...)
		c.stopNodes(c.nodes...)
		original := filepath.Join(t.TempDir(), "original")
		copyDirectory(t, c.settings.BackupRepository, original)

		for name, signer := range map[string]*seal.Store{"nobody": nil, "a replaced member": c.openStore(retired)} {
			for _, writesBase := range []bool{false, true} {
				c.appendToArchive(&state.FinishFenceScan{}, signer, writesBase)
				c.removeDataDirectories(c.nodes[1])
				t.Logf("signed by %s, with a base: %t", name, writesBase)
				requireErrorClass(t, c.recoverNode(c.nodes[1]), archive.ErrUnauthenticated)
				copyDirectory(t, original, c.settings.BackupRepository)
			}
		}
		testutil.RequireNoError(t, c.recoverNode(c.nodes[1]))
	})
}

func TestSealKeyPublicationNeedsTheMembersSignature(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		restored := testutil.RequireValue(testutil.RequireValue(openArchive(c.settings)).Restore(c.ctx, c.newStateConfig(), archive.RestoreOptions{}))
		members := restored.State.View().Members
		command := &state.PublishSealKey{SigningKey: members[0].Signer.PublicKey, Previous: members[0].SealKeyID, SealKey: members[1].SealKey}
		for index, expected := range []error{nil, wire.ErrDenied} {
			testutil.RequireNoError(t, command.Sign(c.openStore(c.nodes[index])))
			requireErrorClass(t, c.appendToArchive(command, nil, false).Rejection, expected)
			command.Previous, command.SigningKey = members[2].SealKeyID, members[2].Signer.PublicKey
		}
	})
}

func TestArchiveInItsOwnLocationAndTagsSurviveARecovery(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c := startCluster(t, 3, func(c *testCluster) { c.settings.KeyArchive = t.TempDir() })
		storageID, label, message := c.createUser("halina"), "backup manifest", []byte("manifest")
		keyNode := keyclient.New(c.nodes[0].endpoint)
		tag := testutil.RequireValue(keyNode.ComputeTag(c.ctx, label, message))
		_, err := c.client.ComputeTag(c.ctx, label, message)
		requireErrorClass(t, err, wire.ErrDenied)
		testutil.RequireNoError(t, c.client.WaitUntilArchived(c.ctx))
		c.stopNodes(c.nodes...)
		if entries := testutil.RequireValue(os.ReadDir(c.settings.BackupRepository)); len(entries) != 1 || entries[0].IsDir() {
			t.Fatalf("the backup repository holds %v, expected only its marker", entries)
		}

		c.removeDataDirectories(c.nodes...)
		for _, node := range c.nodes {
			testutil.RequireNoError(t, c.recoverNode(node))
		}
		c.startNodes(c.nodes...)
		c.requireLive("halina", storageID)
		keyNode = keyclient.New(c.nodes[0].endpoint)
		testutil.RequireNoError(t, keyNode.VerifyTag(c.ctx, label, message, tag))
		requireErrorClass(t, keyNode.VerifyTag(c.ctx, label, []byte("other"), tag), wire.ErrCorrupt)
		requireErrorClass(t, keyNode.VerifyTag(c.ctx, "other", message, tag), wire.ErrCorrupt)
	})
}
