package seal_test

import (
	"os"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A former medium is recognized by a write count that does not exceed the one at the move.
func TestWriteCountCoversAFailedWriteThatReachedTheMedium(t *testing.T) {
	device := &sealtest.Device{}
	store := testutil.RequireValue(seal.Open(device))
	testutil.RequireNoError(t, store.Initialize(wire.ClusterID{1}, 1))
	device.FailWrite(0, seal.SlotBytes)
	_, err := store.GenerateKey(seal.Checkpoint{})
	testutil.RequireError(t, err, sealtest.ErrInjected)
	if stored := testutil.RequireValue(seal.Open(device.Clone())).WriteCount(); stored > store.WriteCount() {
		t.Errorf("the medium has write count %d, expected at most %d", stored, store.WriteCount())
	}
}

func TestPreviouslyUsedTPMReceivesNoKeyWithoutRelocate(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	store := testutil.RequireValue(seal.OpenTPM(emulator.SocketPath))
	defer store.Close()
	fillStore(t, store)
	emulator.Replace()
	// Another path has another lock. Opening the store defines its indexes.
	alias := emulator.SocketPath + "2"
	testutil.RequireNoError(t, os.Symlink(emulator.SocketPath, alias))
	testutil.RequireNoError(t, testutil.RequireValue(seal.OpenTPM(alias)).Close())

	testutil.RequireError(t, store.Verify(), seal.ErrDetached)
	testutil.RequireError(t, store.SetIncarnation(2), seal.ErrDetached)
	if _, hasIdentity := testutil.RequireValue(seal.OpenTPMReadOnly(alias)).Identity(); hasIdentity {
		t.Fatal("the other TPM holds the signing key")
	}
	testutil.RequireNoError(t, store.Relocate(allowCopy))
	if !testutil.RequireValue(seal.OpenTPMReadOnly(alias)).HasFormerCopy() {
		t.Error("HasFormerCopy = false, although the first TPM was not overwritten")
	}
}
