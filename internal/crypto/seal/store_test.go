package seal_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

var testCluster = wire.ClusterID{7}

func getError[T any](_ T, err error) error { return err }

type backend struct {
	storeType          receipt.StoreType
	open, openReadOnly func() (*seal.Store, error)
	restart            func()
}

func TestFileStore(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state", "seal")
	runStoreSuite(t, backend{
		storeType:    receipt.StoreFile,
		open:         func() (*seal.Store, error) { return seal.OpenFile(directory) },
		openReadOnly: func() (*seal.Store, error) { return seal.OpenFileReadOnly(directory) },
		restart:      func() {},
	})
}

func TestTPMStore(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	runStoreSuite(t, backend{
		storeType:    receipt.StoreEmulatedTPM,
		open:         func() (*seal.Store, error) { return seal.OpenTPM(emulator.SocketPath) },
		openReadOnly: func() (*seal.Store, error) { return seal.OpenTPMReadOnly(emulator.SocketPath) },
		restart:      emulator.Restart,
	})
}

func TestMarkedFormerMediumPassesTheCopiedWriteCount(t *testing.T) {
	const copiedWriteCount = 100
	directory := t.TempDir()
	store := testutil.RequireValue(seal.OpenFile(directory))
	testutil.RequireNoError(t, store.Initialize(testCluster, 1))
	testutil.RequireNoError(t, store.RecordFormerCopy(copiedWriteCount))
	testutil.RequireNoError(t, store.Close())
	store = testutil.RequireValue(seal.OpenFile(directory))
	defer store.Close()
	if !store.HasFormerCopy() || store.WriteCount() <= copiedWriteCount {
		t.Errorf("HasFormerCopy = %t and WriteCount = %d, expected true and more than %d", store.HasFormerCopy(), store.WriteCount(), copiedWriteCount)
	}
}

// reopenStore checks that a restart changes nothing.
func (b backend) reopenStore(t *testing.T, store *seal.Store) *seal.Store {
	t.Helper()
	describe := func(store *seal.Store) []any {
		identity, exists := store.Identity()
		return []any{identity, exists, store.ListKeys(), store.WriteCount()}
	}
	expected := describe(store)
	testutil.RequireError(t, store.Close(), nil)
	b.restart()
	store = testutil.RequireValue(b.open())
	if actual := describe(store); !reflect.DeepEqual(actual, expected) || store.Type() != b.storeType {
		t.Fatalf("%s store after a restart = %v, expected %v", store.Type(), actual, expected)
	}
	return store
}

func runStoreSuite(t *testing.T, b backend) {
	store := b.reopenStore(t, testutil.RequireValue(b.open()))
	testutil.RequireError(t, getError(b.open()), seal.ErrLocked)
	testutil.RequireError(t, getError(store.Sign(nil)), wire.ErrNotFound)
	testutil.RequireError(t, store.Initialize(testCluster, 1), nil)
	testutil.RequireError(t, store.Initialize(wire.ClusterID{8}, 1), wire.ErrConflict)
	original, _ := store.Identity()

	older := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{}))
	newer := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{Size: 9, Hash: [32]byte{9}}))
	testutil.RequireError(t, getError(store.GenerateKey(seal.Checkpoint{})), wire.ErrConflict)
	_, sealed, err := seal.GenerateRoot(testCluster, []seal.Recipient{{Member: 1, PublicKey: older.PublicKey}})
	testutil.RequireError(t, err, nil)
	store = b.reopenStore(t, store)

	reader := testutil.RequireValue(b.openReadOnly())
	testutil.RequireError(t, getError(reader.OpenShare(sealed)), nil)
	testutil.RequireError(t, reader.DestroyKey(older.ID), wire.ErrDenied)
	testutil.RequireError(t, reader.Close(), nil)

	seed := store.CopySeed(older.ID)
	wasStored := bytes.Contains(testutil.RequireValue(store.ReadSlots()), seed)
	testutil.RequireError(t, store.DestroyKey(older.ID), nil)
	if !wasStored || bytes.Contains(testutil.RequireValue(store.ReadSlots()), seed) {
		t.Fatalf("wasStored = %t, or the destroyed key is still on the device", wasStored)
	}
	testutil.RequireError(t, getError(store.OpenShare(sealed)), wire.ErrNotFound)

	newest := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{Size: 12}))
	testutil.RequireError(t, errors.Join(store.SetIncarnation(2), store.SetIncarnation(3)), nil)
	store = b.reopenStore(t, store)
	if identity, _ := store.Identity(); identity.Incarnation != 3 || identity.Cluster != testCluster || store.WriteCount() != 7 {
		t.Fatalf("identity = %+v and WriteCount = %d, expected incarnation 3 and 7 writes", identity, store.WriteCount())
	}
	if !reflect.DeepEqual(store.ListKeys(), []seal.KeyInfo{newer, newest}) {
		t.Fatal("ListKeys is not ordered by age")
	}
	if !ed25519.Verify(original.SigningKey, []byte("message"), testutil.RequireValue(store.Sign([]byte("message")))) {
		t.Fatal("the signature does not match the original signing key")
	}

	testutil.RequireError(t, store.Reset(), nil)
	store = b.reopenStore(t, store)
	if _, exists := store.Identity(); exists || len(store.ListKeys()) > 0 {
		t.Fatal("Reset left a key")
	}
	testutil.RequireError(t, store.Close(), nil)
}

// rateLimitedTPM answers the next rejectionCount writes with TPM_RC_NV_RATE.
type rateLimitedTPM struct {
	transport.TPM
	rejectionCount int
}

func (r *rateLimitedTPM) Send(command []byte) ([]byte, error) {
	if tpm2.TPMCC(binary.BigEndian.Uint32(command[6:])) != tpm2.TPMCCNVWrite || r.rejectionCount == 0 {
		return r.TPM.Send(command)
	}
	r.rejectionCount--
	return binary.BigEndian.AppendUint32([]byte{0x80, 0x01, 0, 0, 0, 10}, uint32(tpm2.TPMRCNVRate)), nil
}

func TestTPMRateLimitIsRetriedThenReported(t *testing.T) {
	store := testutil.RequireValue(seal.OpenTPM(sealtest.StartEmulator(t).SocketPath))
	defer store.Close()
	limiter := &rateLimitedTPM{rejectionCount: 3}
	store.InterceptTPM(func(tpm transport.TPM) transport.TPM { limiter.TPM = tpm; return limiter })
	testutil.RequireError(t, store.Initialize(testCluster, 1), nil)
	key := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{}))

	limiter.rejectionCount = 1000
	testutil.RequireError(t, store.DestroyKey(key.ID), wire.ErrOverloaded)
	testutil.RequireError(t, getError(store.Sign(nil)), wire.ErrOverloaded)
	if len(store.ListKeys()) != 1 {
		t.Fatal("ListKeys omits a key that is still in the TPM")
	}
	limiter.rejectionCount = 0
	testutil.RequireError(t, errors.Join(store.DestroyKey(key.ID), getError(store.Sign(nil))), nil)
}

func TestFailedWriteLosesNoOtherKeyAndHidesNone(t *testing.T) {
	initial := new(sealtest.Device)
	store := testutil.RequireValue(seal.Open(initial))
	testutil.RequireError(t, store.Initialize(testCluster, 1), nil)
	identity, _ := store.Identity()
	kept := testutil.RequireValue(store.GenerateKey(seal.Checkpoint{}))
	for skippedWrites := range 3 {
		for persistedBytes := range seal.SlotBytes + 1 {
			device := initial.Clone()
			store := testutil.RequireValue(seal.Open(device))
			device.FailWrite(skippedWrites, persistedBytes)
			added, err := store.GenerateKey(seal.Checkpoint{Size: 1})
			testutil.RequireError(t, errors.Join(err, store.SetIncarnation(2), store.DestroyKey(added.ID)), sealtest.ErrInjected)

			crashed := testutil.RequireValue(seal.Open(device.Clone()))
			if recovered, _ := crashed.Identity(); !recovered.SigningKey.Equal(identity.SigningKey) || crashed.ListKeys()[0].ID != kept.ID {
				t.Fatalf("write %d torn at byte %d lost another key", skippedWrites, persistedBytes)
			}
			testutil.RequireValue(store.Sign(nil))
			if !reflect.DeepEqual(testutil.RequireValue(seal.Open(device)).ListKeys(), store.ListKeys()) {
				t.Fatalf("write %d torn at byte %d: Sign succeeded while the device held an unlisted key", skippedWrites, persistedBytes)
			}
		}
	}
}

func TestOpenFileRefusesCopiedDirectories(t *testing.T) {
	base := t.TempDir()
	dataDirectory, link := filepath.Join(base, "data"), filepath.Join(base, "link")
	testutil.RequireError(t, errors.Join(os.Mkdir(dataDirectory, 0o700), os.Symlink(dataDirectory, link)), nil)
	for _, directory := range []string{dataDirectory, dataDirectory + "/a/b", link + "/seal"} {
		testutil.RequireError(t, getError(seal.OpenFile(directory, "", dataDirectory)), wire.ErrInvalid)
	}
	if len(testutil.RequireValue(os.ReadDir(dataDirectory))) > 0 {
		t.Error("a refused call created files")
	}
	testutil.RequireError(t, seal.CheckDirectory(dataDirectory+"-seal", "", dataDirectory, "s3://bucket/prefix"), nil)
}
