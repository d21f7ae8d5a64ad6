package seal

import (
	"errors"
	"fmt"

	"github.com/google/go-tpm/tpm2"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// ownerFirstIndex is in 0x01800000 to 0x01BFFFFF, which the TCG's registry of handles assigns to the TPM's owner.
	ownerFirstIndex tpm2.TPMHandle = 0x01B53300
	// legacyFirstIndex is in the range of the TPM's manufacturer. Releases up to 0.5.0 created their stores
	// there. Those stay, because a move would copy the keys.
	legacyFirstIndex tpm2.TPMHandle = 0x01353300
)

var slotAttributes = tpm2.TPMANV{NT: tpm2.TPMNTOrdinary, AuthRead: true, AuthWrite: true, NoDA: true, WriteAll: true}

// findFirstIndex returns where the TPM has a store, or else where a new one belongs.
func (d *tpmDevice) findFirstIndex() (tpm2.TPMHandle, error) {
	slotCount, foreignCount, err := d.countIndexes(ownerFirstIndex)
	if err != nil || (slotCount > 0 && foreignCount == 0) {
		return ownerFirstIndex, err
	}
	if legacySlotCount, _, err := d.countIndexes(legacyFirstIndex); err != nil || legacySlotCount > 0 {
		return legacyFirstIndex, err
	}
	if foreignCount > 0 {
		return 0, fmt.Errorf("another program has defined %d of the NV indexes %#x to %#x: %w",
			foreignCount, uint32(ownerFirstIndex), uint32(ownerFirstIndex)+SlotCount-1, wire.ErrConflict)
	}
	return ownerFirstIndex, nil
}

// countIndexes tells slots from other programs' indexes among the SlotCount indexes from first on.
func (d *tpmDevice) countIndexes(first tpm2.TPMHandle) (slotCount, foreignCount int, _ error) {
	for handle := first; handle < first+SlotCount; handle++ {
		var public *tpm2.TPMSNVPublic
		err := d.execute(func() error {
			response, err := tpm2.NVReadPublic{NVIndex: handle}.Execute(d.tpm)
			if err == nil {
				public, err = response.NVPublic.Contents()
			}
			return err
		})
		if errors.Is(err, tpm2.TPMRCHandle) {
			continue
		} else if err != nil {
			return 0, 0, fmt.Errorf("describe NV index %#x: %w", uint32(handle), err)
		}
		attributes := public.Attributes
		attributes.Written = false
		if attributes == slotAttributes && public.DataSize == SlotBytes {
			slotCount++
		} else {
			foreignCount++
		}
	}
	return slotCount, foreignCount, nil
}
