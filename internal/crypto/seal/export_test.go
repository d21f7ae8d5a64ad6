package seal

import (
	"time"

	"github.com/google/go-tpm/tpm2/transport"
)

// InterceptTPM wraps the transport of a TPM store and removes its retry delays.
func (s *Store) InterceptTPM(wrap func(transport.TPM) transport.TPM) {
	device := s.device.(*tpmDevice)
	device.tpm, device.sleep = wrap(device.tpm), func(time.Duration) {}
}

// ReadSlots returns the raw contents of the store's device.
func (s *Store) ReadSlots() (data []byte, err error) {
	data = make([]byte, SlotCount*SlotBytes)
	for index := 0; index < SlotCount && err == nil; index++ {
		err = s.device.ReadSlot(index, data[index*SlotBytes:][:SlotBytes])
	}
	return data, err
}

// CopySeed returns the private bytes of a seal key.
func (s *Store) CopySeed(id KeyID) []byte {
	index, _ := s.findKey(id)
	return s.records[index].encode()[secretOffset:checksumOffset]
}

// OpenLegacyTPM opens a store at the NV indexes of release 0.5.0.
func OpenLegacyTPM(path string) (*Store, error) {
	device, err := openTPMDevice(path)
	if err != nil {
		return nil, err
	}
	device.firstIndex = legacyFirstIndex
	return Open(device)
}
