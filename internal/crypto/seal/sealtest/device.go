// Package sealtest provides seal store devices for tests: one in memory with
// fault injection, and an emulated TPM.
package sealtest

import (
	"errors"
	"sync"

	"github.com/harbornote/shredstore/internal/crypto/seal"
)

// ErrInjected is the error of a write that FailWrite selected.
var ErrInjected = errors.New("injected seal store write failure")

// Device keeps its slots across seal.Open calls, which simulate restarts. The
// zero value is an empty device.
type Device struct {
	mutex sync.Mutex
	slots [seal.SlotCount][seal.SlotBytes]byte
	// writesUntilFailure counts down; the write that takes it to zero fails.
	writesUntilFailure int
	persistedBytes     int
	isDetached         bool
}

// FailWrite makes one write fail after skippedWrites successful ones. The failed
// write persists its first persistedBytes: 0 loses it, seal.SlotBytes keeps it,
// and any other count tears it.
func (d *Device) FailWrite(skippedWrites, persistedBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writesUntilFailure, d.persistedBytes = skippedWrites+1, persistedBytes
}

// Clone returns a device with the same slots and no pending failure.
func (d *Device) Clone() *Device {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Device{slots: d.slots}
}

// Clear zeroes every slot, as the deletion of a file or the clearing of a TPM does.
func (d *Device) Clear() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clear(d.slots[:])
}

// InvertBits inverts the bits of mask in one byte of a slot.
func (d *Device) InvertBits(index, offset int, mask byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slots[index][offset] ^= mask
}

// SetDetached sets whether the device is unmounted under the process that has it open.
func (d *Device) SetDetached(isDetached bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDetached = isDetached
}

// BlockOperations makes every operation of the device wait until unblock is first called.
func (d *Device) BlockOperations() (unblock func()) {
	d.mutex.Lock()
	return sync.OnceFunc(d.mutex.Unlock)
}

// Locate implements seal.Device. A change of medium attaches the device again.
func (d *Device) Locate(mayChangeMedium bool) (seal.Device, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDetached = d.isDetached && !mayChangeMedium; d.isDetached {
		return nil, seal.ErrDetached
	}
	return nil, nil
}

// ReadSlot implements seal.Device.
func (d *Device) ReadSlot(index int, data []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	copy(data, d.slots[index][:])
	return nil
}

// WriteSlot implements seal.Device.
func (d *Device) WriteSlot(index int, data []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writesUntilFailure--
	if d.writesUntilFailure == 0 {
		copy(d.slots[index][:d.persistedBytes], data)
		return ErrInjected
	}
	copy(d.slots[index][:], data)
	return nil
}

// Close implements seal.Device.
func (*Device) Close() error { return nil }
