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
		created, err := tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHEndorsement, InPublic: tpm2.New2B(tpm2.ECCEKTemplate)}.Execute(d.tpm)
		if err != nil {
			return err
		}
		name = created.Name.Buffer
		_, err = tpm2.FlushContext{FlushHandle: created.ObjectHandle}.Execute(d.tpm)
		return err
	})
	return name, err
}
