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
