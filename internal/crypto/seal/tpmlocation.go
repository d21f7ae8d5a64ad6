package seal

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/google/go-tpm/tpm2"
)

// Locate never returns another device: a cleared TPM is repaired in place. An open
// character device always reaches the same TPM, but a socket may reach another
// emulator, which the endorsement key reveals. That is read whenever any slot has changed.
func (d *tpmDevice) Locate(mayChangeMedium bool) (Device, error) {
	if !d.isEmulator {
		return nil, nil
	}
	checksums, err := d.readChecksums()
	if err != nil || checksums == d.checksums {
		return nil, err
	}
	name, err := d.readEndorsementKeyName()
	if err == nil && bytes.Equal(name, d.endorsementKeyName) {
		return nil, nil
	}
	if !mayChangeMedium {
		return nil, errors.Join(fmt.Errorf("%w: the socket reaches another TPM", ErrDetached), err)
	}
	firstIndex, err := d.findFirstIndex()
	if err != nil {
		return nil, err
	}
	d.firstIndex, d.endorsementKeyName = firstIndex, name
	d.checksums, _ = d.readChecksums() // After an error, the next call compares the endorsement keys again.
	return nil, errMediumChanged
}

type slotChecksums [SlotCount][SlotBytes - checksumOffset]byte

func (d *tpmDevice) readChecksums() (checksums slotChecksums, err error) {
	data := make([]byte, SlotBytes)
	for index := 0; index < SlotCount && err == nil; index++ {
		err = d.ReadSlot(index, data)
		copy(checksums[index][:], data[checksumOffset:])
		clear(data)
	}
	return checksums, err
}

// readEndorsementKeyName identifies the TPM. TPM2_Clear keeps the endorsement seed.
func (d *tpmDevice) readEndorsementKeyName() (name []byte, err error) {
	err = d.execute(func() error {
		creation := tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHEndorsement, InPublic: tpm2.New2B(tpm2.ECCEKTemplate)}
		created, err := creation.Execute(d.tpm)
		if errors.Is(err, tpm2.TPMRCObjectMemory) {
			if err = d.flushTransientObjects(); err == nil {
				created, err = creation.Execute(d.tpm)
			}
		}
		if err != nil {
			return err
		}
		name = created.Name.Buffer
		_, err = tpm2.FlushContext{FlushHandle: created.ObjectHandle}.Execute(d.tpm)
		return err
	})
	return name, err
}

// flushTransientObjects frees the keys of processes that were killed in readEndorsementKeyName. An emulator
// has no resource manager that would, and the lock on its socket excludes other stores.
func (d *tpmDevice) flushTransientObjects() error {
	const maxHandleCount = 64
	listed, err := tpm2.GetCapability{Capability: tpm2.TPMCapHandles, Property: uint32(tpm2.TPMHTTransient) << 24, PropertyCount: maxHandleCount}.Execute(d.tpm)
	if err != nil {
		return err
	}
	handles, err := listed.CapabilityData.Data.Handles()
	for index := 0; err == nil && index < len(handles.Handle); index++ {
		_, err = tpm2.FlushContext{FlushHandle: handles.Handle[index]}.Execute(d.tpm)
	}
	return err
}
