package seal_test

import (
	"slices"
	"testing"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport/linuxudstpm"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const ownerIndex, manufacturerIndex tpm2.TPMHandle = 0x01B53300, 0x01353300

func listNVIndexes(t *testing.T, emulator *sealtest.Emulator) []tpm2.TPMHandle {
	tpm := testutil.RequireValue(linuxudstpm.Open(emulator.SocketPath))
	t.Cleanup(func() { tpm.Close() })
	query := tpm2.GetCapability{Capability: tpm2.TPMCapHandles, Property: uint32(tpm2.TPMHTNVIndex) << 24, PropertyCount: 32}
	return testutil.RequireValue(testutil.RequireValue(query.Execute(tpm)).CapabilityData.Data.Handles()).Handle
}

func defineForeignIndex(t *testing.T, emulator *sealtest.Emulator, handle tpm2.TPMHandle) {
	tpm := testutil.RequireValue(linuxudstpm.Open(emulator.SocketPath))
	t.Cleanup(func() { tpm.Close() })
	attributes := tpm2.TPMANV{AuthRead: true, AuthWrite: true}
	public := tpm2.TPMSNVPublic{NVIndex: handle, NameAlg: tpm2.TPMAlgSHA256, Attributes: attributes, DataSize: seal.SlotBytes}
	testutil.RequireValue(tpm2.NVDefineSpace{AuthHandle: tpm2.TPMRHOwner, PublicInfo: tpm2.New2B(public)}.Execute(tpm))
}

func TestNewTPMStoreIsInTheOwnersRange(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	defineForeignIndex(t, emulator, manufacturerIndex)
	testutil.RequireNoError(t, testutil.RequireValue(seal.OpenTPM(emulator.SocketPath)).Close())
	expected := []tpm2.TPMHandle{manufacturerIndex, ownerIndex, ownerIndex + 1, ownerIndex + 2, ownerIndex + 3}
	if actual := listNVIndexes(t, emulator); !slices.Equal(actual, expected) {
		t.Errorf("NV indexes = %#x, expected %#x", actual, expected)
	}
}

func TestTPMStoreOfAnEarlierReleaseStaysAtItsIndexes(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	legacy := testutil.RequireValue(seal.OpenLegacyTPM(emulator.SocketPath))
	testutil.RequireNoError(t, legacy.Initialize(wire.ClusterID{1}, 1))
	key := testutil.RequireValue(legacy.GenerateKey(seal.Checkpoint{}))
	testutil.RequireNoError(t, legacy.Close())

	store := testutil.RequireValue(seal.OpenTPM(emulator.SocketPath))
	defer store.Close()
	testutil.RequireValue(store.GenerateKey(seal.Checkpoint{Size: 1}))
	if keys, indexes := store.ListKeys(), listNVIndexes(t, emulator); keys[0].ID != key.ID || slices.Max(indexes) != manufacturerIndex+3 {
		t.Errorf("oldest key = %x and NV indexes = %#x, expected %x and only the earlier indexes", keys[0].ID, indexes, key.ID)
	}
}

func TestNVIndexOfAnotherProgramIsNotOverwritten(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	defineForeignIndex(t, emulator, ownerIndex+2)
	_, err := seal.OpenTPM(emulator.SocketPath)
	testutil.RequireError(t, err, wire.ErrConflict)
}

func TestKeysOfKilledProcessesDoNotExhaustTheEmulator(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	tpm := testutil.RequireValue(linuxudstpm.Open(emulator.SocketPath))
	t.Cleanup(func() { tpm.Close() })
	createKey := func() error {
		_, err := tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHEndorsement, InPublic: tpm2.New2B(tpm2.ECCEKTemplate)}.Execute(tpm)
		return err
	}
	err := createKey()
	for err == nil {
		err = createKey()
	}
	testutil.RequireError(t, err, tpm2.TPMRCObjectMemory)
	testutil.RequireNoError(t, testutil.RequireValue(seal.OpenTPM(emulator.SocketPath)).Close())
	testutil.RequireNoError(t, createKey())
}
