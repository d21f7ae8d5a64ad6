package seal

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"
	"github.com/google/go-tpm/tpm2/transport/linuxudstpm"
	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/receipt"
)

// maxTPMRetryCount delays of tpmBackoff take about 5 s.
const maxTPMRetryCount = 9

var tpmBackoff = wait.Backoff{MinDelay: 10 * time.Millisecond, MaxDelay: 3 * time.Second}

// transientTPMCodes are the warnings after which a command may be repeated.
var transientTPMCodes = []tpm2.TPMRC{
	tpm2.TPMRCNVRate, tpm2.TPMRCNVUnavailable, tpm2.TPMRCRetry, tpm2.TPMRCYielded, tpm2.TPMRCTesting,
}

// tpmDevice keeps each slot in an ordinary NV index. The indexes have no
// password, because one stored on a disk would be lost with that disk; the
// permissions of the device file control access.
type tpmDevice struct {
	tpm        transport.TPM
	lockedFile durable.File
	sleep      func(time.Duration)
	isEmulator bool
	// firstIndex is the NV index of slot 0.
	firstIndex tpm2.TPMHandle
	// endorsementKeyName is nil unless an emulator reported it.
	endorsementKeyName []byte
	// checksums are those that an emulator is expected to hold.
	checksums slotChecksums
}

// OpenTPM locks and opens the store in the TPM 2.0 at path, which is a character
// device or the Unix socket of an emulator. It defines missing NV indexes, which
// requires that the owner hierarchy has no password. An operation that the TPM
// rate-limits for about five seconds fails with wire.ErrOverloaded.
func OpenTPM(path string) (*Store, error) { return openTPMStore(path, false) }

// OpenTPMReadOnly opens the store in the TPM at path without locking or
// modifying it.
func OpenTPMReadOnly(path string) (*Store, error) { return openTPMStore(path, true) }

func openTPMStore(path string, isReadOnly bool) (*Store, error) {
	device, err := openTPMDevice(path)
	if err != nil {
		return nil, fmt.Errorf("open TPM: %w", err)
	}
	if !isReadOnly {
		if err := lockOrClose(device.lockedFile); err != nil {
			return nil, err
		}
	}
	if device.firstIndex, err = device.findFirstIndex(); err != nil {
		return nil, errors.Join(fmt.Errorf("find seal store: %w", err), device.Close())
	}
	storeType := receipt.StoreTPM
	if device.isEmulator {
		storeType = receipt.StoreEmulatedTPM
	}
	if device.isEmulator && !isReadOnly {
		// Without the name, a repair needs an administrator's confirmation.
		device.endorsementKeyName, _ = device.readEndorsementKeyName()
		if device.checksums, err = device.readChecksums(); err != nil {
			return nil, errors.Join(fmt.Errorf("read seal store: %w", err), device.Close())
		}
	}
	return loadStore(&Store{device: device, storeType: storeType, collectGarbage: keymem.Collect, isReadOnly: isReadOnly})
}

func openTPMDevice(path string) (*tpmDevice, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	device := &tpmDevice{sleep: time.Sleep, isEmulator: info.Mode()&fs.ModeSocket != 0}
	switch {
	case info.Mode()&fs.ModeCharDevice != 0:
		if device.lockedFile, err = durable.OpenFile(vfs.Default, path, os.O_RDWR, 0); err != nil {
			return nil, err
		}
		// Go makes the device non-blocking. The driver then only queues a command, and an early read of its response returns no bytes.
		if err := unix.SetNonblock(int(device.lockedFile.Fd()), false); err != nil {
			return nil, errors.Join(err, device.Close())
		}
		device.tpm = transport.FromReadWriter(device.lockedFile)
	case device.isEmulator:
		device.tpm = emulatorSocket(path)
		device.lockedFile, err = createFile(vfs.Default, filepath.Dir(path), filepath.Base(path)+".lock")
	default:
		err = fmt.Errorf("%s is neither a character device nor a socket: %w", path, wire.ErrInvalid)
	}
	return device, err
}

// emulatorSocket is the path of an emulator's Unix socket.
type emulatorSocket string

// Send opens a transport for each command, because one that has failed to write refuses all later commands.
func (s emulatorSocket) Send(command []byte) ([]byte, error) {
	tpm, err := linuxudstpm.Open(string(s))
	if err != nil {
		return nil, err
	}
	defer tpm.Close()
	return tpm.Send(command)
}

func (d *tpmDevice) Close() error { return d.lockedFile.Close() }

// execute runs command, whose buffers may hold keys, until it no longer fails
// with a transient code.
func (d *tpmDevice) execute(command func() error) (err error) {
	for attemptIndex := 0; ; attemptIndex++ {
		keymem.Protect(func() { err = command() })
		if code, _ := errors.AsType[tpm2.TPMRC](err); !slices.Contains(transientTPMCodes, code) {
			return err
		}
		if attemptIndex == maxTPMRetryCount {
			return fmt.Errorf("%w: %w", err, wire.ErrOverloaded)
		}
		d.sleep(tpmBackoff.GetDelay(attemptIndex))
	}
}

// getNVHandle returns the handle of a slot. go-tpm requires a name, but a
// password session does not use its value.
func (d *tpmDevice) getNVHandle(index int) tpm2.AuthHandle {
	handle := d.firstIndex + tpm2.TPMHandle(index)
	return tpm2.AuthHandle{Handle: handle, Name: tpm2.HandleName(handle), Auth: tpm2.PasswordAuth(nil)}
}

func (d *tpmDevice) readIndex(index int, data []byte) error {
	return d.execute(func() error {
		response, err := tpm2.NVRead{AuthHandle: d.getNVHandle(index), NVIndex: d.getNVHandle(index), Size: SlotBytes}.Execute(d.tpm)
		if err == nil {
			copy(data, response.Data.Buffer)
		}
		return err
	})
}

func (d *tpmDevice) ReadSlot(index int, data []byte) error {
	err := d.readIndex(index, data)
	if errors.Is(err, tpm2.TPMRCHandle) || errors.Is(err, tpm2.TPMRCNVUninitialized) {
		return nil
	}
	return err
}

// WriteSlot refuses another TPM, which may have appeared since the last call of Locate.
func (d *tpmDevice) WriteSlot(index int, data []byte) error {
	_, err := d.Locate(false)
	if err == nil {
		err = d.writeIndex(index, data)
	}
	if err == nil {
		copy(d.checksums[index][:], data[checksumOffset:])
	}
	return err
}

// writeIndex skips a write that would change nothing, to limit wear.
func (d *tpmDevice) writeIndex(index int, data []byte) error {
	current := make([]byte, SlotBytes)
	defer clear(current)
	err := d.readIndex(index, current)
	switch {
	case errors.Is(err, tpm2.TPMRCHandle):
		if err := d.defineIndex(index); err != nil {
			return fmt.Errorf("define NV index %#x: %w", uint32(d.getNVHandle(index).Handle), err)
		}
	case errors.Is(err, tpm2.TPMRCNVUninitialized):
	case err != nil:
		return err
	case subtle.ConstantTimeCompare(current, data) == 1:
		return nil
	}
	return d.execute(func() error {
		handle := d.getNVHandle(index)
		_, err := tpm2.NVWrite{AuthHandle: handle, NVIndex: handle, Data: tpm2.TPM2BMaxNVBuffer{Buffer: data}}.Execute(d.tpm)
		return err
	})
}

func (d *tpmDevice) defineIndex(index int) error {
	public := tpm2.TPMSNVPublic{
		NVIndex:    d.getNVHandle(index).Handle,
		NameAlg:    tpm2.TPMAlgSHA256,
		Attributes: slotAttributes,
		DataSize:   SlotBytes,
	}
	return d.execute(func() error {
		_, err := tpm2.NVDefineSpace{AuthHandle: tpm2.TPMRHOwner, PublicInfo: tpm2.New2B(public)}.Execute(d.tpm)
		return err
	})
}
