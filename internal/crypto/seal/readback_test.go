package seal_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// fillStore gives store a signing key and a seal key, and returns the seal key's seed.
func fillStore(t *testing.T, store *seal.Store) (seed []byte) {
	t.Helper()
	testutil.RequireNoError(t, errors.Join(store.Initialize(testCluster, 0), store.SetIncarnation(1)))
	return store.CopySeed(testutil.RequireValue(store.GenerateKey(seal.Checkpoint{Size: 3})).ID)
}

func requireSameKeys(t *testing.T, actual, expected *seal.Store) {
	t.Helper()
	actualIdentity, _ := actual.Identity()
	expectedIdentity, _ := expected.Identity()
	if !reflect.DeepEqual(actualIdentity, expectedIdentity) || !reflect.DeepEqual(actual.ListKeys(), expected.ListKeys()) {
		t.Fatalf("store has identity %v and %d seal keys, expected %v and %d",
			actualIdentity, len(actual.ListKeys()), expectedIdentity, len(expected.ListKeys()))
	}
}

func openFilledFile(t *testing.T) (store *seal.Store, path string, seed []byte) {
	directory := filepath.Join(t.TempDir(), "seal")
	store = testutil.RequireValue(seal.OpenFile(directory))
	t.Cleanup(func() { store.Close() })
	return store, filepath.Join(directory, seal.FileName), fillStore(t, store)
}

func TestOpenCorrectsAnyFlippedBit(t *testing.T) {
	intact := new(sealtest.Device)
	expected := testutil.RequireValue(seal.Open(intact))
	fillStore(t, expected)
	for index := range seal.SlotCount {
		for offset := range seal.SlotBytes {
			device := intact.Clone()
			device.InvertBits(index, offset, 1<<(offset%8))
			requireSameKeys(t, testutil.RequireValue(seal.Open(device)), expected)
			if !reflect.DeepEqual(device.Clone(), intact.Clone()) {
				t.Fatalf("byte %d of slot %d is still damaged on the device", offset, index)
			}
		}
	}
}

func TestDamagedSlotIsKeptAndBlocksSignaturesUntilErasedInPlace(t *testing.T) {
	store, path, seed := openFilledFile(t)
	created := testutil.RequireValue(os.Stat(path))
	testutil.RequireNoError(t, store.Close())
	data := testutil.RequireValue(os.ReadFile(path))
	data[bytes.Index(data, seed)-1] ^= 0xff
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))

	testutil.RequireNoError(t, testutil.RequireValue(seal.OpenFileCopy(path)).Close())
	store = testutil.RequireValue(seal.OpenFile(filepath.Dir(path)))
	defer store.Close()
	testutil.RequireNoError(t, store.Verify())
	if !bytes.Equal(testutil.RequireValue(os.ReadFile(path)), data) {
		t.Fatal("opening or verifying the store modified the file")
	}
	testutil.RequireValue(store.GenerateKey(seal.Checkpoint{}))
	testutil.RequireValue(store.SignCertificate(append([]byte{0x30, 0x81, 0x80}, make([]byte, 0x80)...)))
	for _, text := range []string{"", "0", "00", "0é", "cosignature/v1\n", "shredstore members v1\n"} {
		testutil.RequireError(t, getError(store.SignCertificate([]byte(text))), wire.ErrInvalid)
	}
	if _, err := store.Sign(nil); err == nil || !store.HasDamagedSlot() {
		t.Fatalf("Sign error = %v and HasDamagedSlot = %t, expected an error and true", err, store.HasDamagedSlot())
	}
	testutil.RequireNoError(t, errors.Join(store.EraseDamagedSlots(), getError(store.Sign(nil))))
	if bytes.Contains(testutil.RequireValue(os.ReadFile(path)), seed) {
		t.Error("the key of a damaged slot is still in the file")
	}
	if current := testutil.RequireValue(os.Stat(path)); !os.SameFile(created, current) || current.Size() != created.Size() {
		t.Error("the file was replaced or resized")
	}
}

func TestVerifyRepairsTheFileOnItsFileSystem(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"deleted file":      os.Remove,
		"deleted directory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"truncated file":    func(path string) error { return os.Truncate(path, 0) },
		"overwritten file":  func(path string) error { return os.WriteFile(path, bytes.Repeat([]byte{1}, seal.FileBytes), 0o600) },
		"replaced file":     func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) },
	} {
		t.Run(name, func(t *testing.T) {
			store, path, seed := openFilledFile(t)
			original := testutil.RequireValue(os.Open(path))
			defer original.Close()
			testutil.RequireNoError(t, errors.Join(store.Verify(), damageFile(path), store.Verify(), store.Verify()))
			requireSameKeys(t, testutil.RequireValue(seal.OpenFileCopy(path)), store)
			testutil.RequireError(t, getError(seal.OpenFile(filepath.Dir(path))), seal.ErrLocked)
			current := testutil.RequireValue(os.Stat(path))
			if store.RepairCount() != 1 || current.Size() != seal.FileBytes {
				t.Errorf("RepairCount = %d and size = %d, expected 1 and %d", store.RepairCount(), current.Size(), seal.FileBytes)
			}
			if !os.SameFile(current, testutil.RequireValue(original.Stat())) && bytes.Contains(testutil.RequireValue(io.ReadAll(original)), seed) {
				t.Error("the unlinked file still holds the seal key")
			}
		})
	}
}

func TestMovedFileIsCopiedOnlyByRelocate(t *testing.T) {
	store, path, seed := openFilledFile(t)
	movedPath := filepath.Join(t.TempDir(), "moved")
	testutil.RequireNoError(t, os.Rename(path, movedPath))
	testutil.RequireError(t, store.Verify(), seal.ErrDetached)
	testutil.RequireError(t, getError(os.Stat(path)), os.ErrNotExist)
	testutil.RequireNoError(t, errors.Join(os.Rename(movedPath, path), store.Verify(), os.Rename(path, movedPath), store.Relocate(allowCopy), store.Verify()))
	requireSameKeys(t, testutil.RequireValue(seal.OpenFileCopy(path)), store)
	if bytes.Contains(testutil.RequireValue(os.ReadFile(movedPath)), seed) {
		t.Error("the moved file still holds the seal key")
	}
}

func TestDeletedFileIsNotRewrittenOnAnotherFileSystem(t *testing.T) {
	memoryDirectory, err := os.MkdirTemp("/dev/shm", "seal")
	if err != nil {
		t.Skipf("no second file system: %v", err)
	}
	defer os.RemoveAll(memoryDirectory)
	store, path, _ := openFilledFile(t)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(filepath.Dir(path)), os.Symlink(memoryDirectory, filepath.Dir(path))))
	testutil.RequireError(t, store.Verify(), seal.ErrDetached)
	if !testutil.RequireValue(seal.IsVolatile(filepath.Join(path, "missing"))) {
		t.Error("IsVolatile = false for a path on tmpfs")
	}
	if !testutil.RequireValue(seal.IsVolatile(t.TempDir())) {
		testutil.RequireError(t, store.Relocate(allowCopy), seal.ErrDetached)
	}
	testutil.RequireError(t, getError(os.Stat(path)), os.ErrNotExist)
}

func TestRepairSparesAnotherStore(t *testing.T) {
	for name, replaceFile := range map[string]func(source, destination string) error{
		"renamed": os.Rename,
		"copied": func(source, destination string) error {
			return os.WriteFile(destination, testutil.RequireValue(os.ReadFile(source)), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, path, _ := openFilledFile(t)
			other, otherPath, _ := openFilledFile(t)
			expected := testutil.RequireValue(os.ReadFile(otherPath))
			testutil.RequireNoError(t, errors.Join(other.Close(), replaceFile(otherPath, path)))
			testutil.RequireError(t, store.Verify(), seal.ErrDetached)
			testutil.RequireError(t, store.Relocate(allowCopy), seal.ErrDetached)
			if !bytes.Equal(testutil.RequireValue(os.ReadFile(path)), expected) {
				t.Error("the other store was modified")
			}
		})
	}
}

func TestFailedRepairLosesNoKey(t *testing.T) {
	device := new(sealtest.Device)
	store := testutil.RequireValue(seal.Open(device))
	fillStore(t, store)
	expected := testutil.RequireValue(seal.Open(device.Clone()))
	for skippedWrites := range seal.SlotCount {
		device.Clear()
		device.FailWrite(skippedWrites, 10)
		testutil.RequireError(t, store.Verify(), sealtest.ErrInjected)
		testutil.RequireNoError(t, errors.Join(getError(store.Sign(nil)), store.Verify()))
		requireSameKeys(t, testutil.RequireValue(seal.Open(device.Clone())), expected)
	}
}

func TestVerifyRepairsAClearedTPMButNotAnotherOne(t *testing.T) {
	emulator := sealtest.StartEmulator(t)
	store := testutil.RequireValue(seal.OpenTPM(emulator.SocketPath))
	defer store.Close()
	fillStore(t, store)
	emulator.Clear()
	testutil.RequireNoError(t, store.Verify())
	requireSameKeys(t, testutil.RequireValue(seal.OpenTPMReadOnly(emulator.SocketPath)), store)

	emulator.Replace()
	testutil.RequireError(t, store.Verify(), seal.ErrDetached)
	if keys := testutil.RequireValue(seal.OpenTPMReadOnly(emulator.SocketPath)).ListKeys(); len(keys) > 0 || store.RepairCount() != 1 {
		t.Fatalf("the other TPM holds %d keys and RepairCount = %d, expected 0 and 1", len(keys), store.RepairCount())
	}
	testutil.RequireNoError(t, store.Relocate(allowCopy))
	reopened := testutil.RequireValue(seal.OpenTPMReadOnly(emulator.SocketPath))
	requireSameKeys(t, reopened, store)
	if !reopened.HasFormerCopy() {
		t.Error("HasFormerCopy = false, although the first TPM was not overwritten")
	}
}

// movableDevice is replaced by successor once that is set.
type movableDevice struct {
	*sealtest.Device
	successor seal.Device
}

func (d *movableDevice) Locate(bool) (seal.Device, error) { return d.successor, nil }

func TestRestartAfterAnyWriteOfARelocationKeepsTheFormerCopyFlag(t *testing.T) {
	for skippedWrites := range 2 * seal.SlotCount {
		former, successor := &movableDevice{Device: &sealtest.Device{}}, &sealtest.Device{}
		store := testutil.RequireValue(seal.Open(former))
		fillStore(t, store)
		former.successor = successor
		failing := []*sealtest.Device{successor, former.Device}[skippedWrites/seal.SlotCount]
		failing.FailWrite(skippedWrites%seal.SlotCount, 0)
		_ = store.Relocate(allowCopy) // Only a failed write to successor is an error.

		restarted := testutil.RequireValue(seal.Open(successor.Clone()))
		testutil.RequireNoError(t, restarted.Verify())
		if len(restarted.ListKeys()) > 0 && !restarted.HasFormerCopy() {
			t.Errorf("write %d failed: HasFormerCopy = false after a restart", skippedWrites)
		}
		testutil.RequireNoError(t, store.Verify())
		if testutil.RequireValue(seal.Open(successor)).HasFormerCopy() || len(testutil.RequireValue(seal.Open(former)).ListKeys()) > 0 {
			t.Errorf("write %d failed: a later Verify left the flag set or the former device's keys", skippedWrites)
		}
	}
}

// forgetfulDevice acknowledges writes and drops them.
type forgetfulDevice struct{ *sealtest.Device }

func (forgetfulDevice) WriteSlot(int, []byte) error { return nil }

func TestVerifyFailsIfARepairCannotBeReadBack(t *testing.T) {
	store := testutil.RequireValue(seal.Open(forgetfulDevice{&sealtest.Device{}}))
	if fillStore(t, store); store.Verify() == nil {
		t.Fatal("Verify succeeds on a device that keeps nothing")
	}
}

func TestDeletedFileIsNotRewrittenFromMemoryOntoADisk(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "seal")
	if err != nil || testutil.RequireValue(seal.IsVolatile(t.TempDir())) {
		t.Skipf("no second file system: %v", err)
	}
	defer os.RemoveAll(directory)
	store := testutil.RequireValue(seal.OpenFile(directory))
	defer store.Close()
	fillStore(t, store)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Symlink(t.TempDir(), directory)))
	testutil.RequireError(t, store.Verify(), seal.ErrDetached)
}

// hangingDevice blocks each write that is announced on entered until released is closed.
type hangingDevice struct {
	*sealtest.Device
	entered, released chan struct{}
}

func (d *hangingDevice) WriteSlot(index int, data []byte) error {
	if d.entered != nil {
		close(d.entered)
		<-d.released
	}
	return d.Device.WriteSlot(index, data)
}

func TestHungMediumDelaysNoShareOrStatement(t *testing.T) {
	device := &hangingDevice{Device: &sealtest.Device{}, released: make(chan struct{})}
	store := testutil.RequireValue(seal.Open(device))
	fillStore(t, store)
	device.entered = make(chan struct{})
	go store.GenerateKey(seal.Checkpoint{}) //nolint:errcheck // The test ends before the write.
	defer close(device.released)
	<-device.entered
	var isDone atomic.Bool
	go func() {
		_, sealed, err := seal.GenerateRoot(testCluster, []seal.Recipient{{Member: 1, PublicKey: store.ListKeys()[0].PublicKey}})
		_, hasIdentity := store.Identity()
		isDone.Store(hasIdentity && errors.Join(err, getError(store.OpenShare(sealed)), getError(store.SignStatement("test", nil))) == nil)
	}()
	testutil.WaitUntil(t, time.Minute, "the store has answered from memory", isDone.Load)
}

func allowCopy() error { return nil }
