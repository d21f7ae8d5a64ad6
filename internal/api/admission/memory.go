package admission

import (
	"fmt"
	"hash/maphash"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/heap"
)

// Priority is the number of sixteenths of a Memory's limit up to which a reservation may grow.
// As memory fills, the lower priorities are therefore refused first.
type Priority int64

// The priorities, in ascending order.
const (
	// PriorityOptional is for memory that only saves time, and for clients that are not yet authenticated.
	PriorityOptional Priority = 2
	// PriorityNew admits a transfer or a document.
	PriorityNew Priority = 13
	// PriorityRunning lets an admitted upload finish.
	PriorityRunning Priority = 15
	// PriorityAdmin is for erasures, holds and the other admin requests.
	PriorityAdmin Priority = 16
)

var errMemoryFull = fmt.Errorf("the gateway's memory for transfers is in use: %w", wire.ErrOverloaded)

// Memory bounds the buffers of uploads, downloads and large documents. An owner, which is
// usually a bucket, gets more only while it holds less than remains free.
type Memory struct {
	limitBytes int64
	// usedBytes changes under mutex.
	usedBytes atomic.Int64

	mutex sync.Mutex
	// bytesByOwner is keyed by a hash, so that it keeps no user ID.
	bytesByOwner map[uint64]int64
}

// NewMemory returns a Memory of limitBytes. Zero selects a quarter of heap.ReadMemoryLimit
// or of GOMEMLIMIT, and at most 8 GiB.
func NewMemory(limitBytes int64) *Memory {
	if limitBytes == 0 {
		const maxDefaultBytes = 8 << 30
		limitBytes = min(maxDefaultBytes, debug.SetMemoryLimit(-1)/4, heap.ReadMemoryLimit()/4)
	}
	return &Memory{limitBytes: limitBytes, bytesByOwner: map[uint64]int64{}}
}

// GetUsedBytes returns the sum of all reservations.
func (m *Memory) GetUsedBytes() int64 { return m.usedBytes.Load() }

func (m *Memory) getFreeBytes(priority Priority) int64 {
	return m.limitBytes*int64(priority)/int64(PriorityAdmin) - m.usedBytes.Load()
}

// IsNearlyFull reports whether new transfers are about to be refused.
func (m *Memory) IsNearlyFull() bool { return m.getFreeBytes(PriorityNew-1) <= 0 }

// Reservation is the share of a Memory that one request holds. It is not safe for concurrent use.
type Reservation struct {
	memory    *Memory
	ownerHash uint64
	sizeBytes int64
}

// NewReservation returns an empty reservation of owner.
func (m *Memory) NewReservation(owner string) Reservation {
	return Reservation{memory: m, ownerHash: maphash.String(ownerSeed, owner)}
}

// GetBytes returns the reservation's size.
func (r *Reservation) GetBytes() int64 { return r.sizeBytes }

// GrowTo makes the reservation at least sizeBytes, or returns wire.ErrOverloaded and changes nothing.
func (r *Reservation) GrowTo(sizeBytes int64, priority Priority) error {
	extraBytes, m := sizeBytes-r.sizeBytes, r.memory
	if extraBytes <= 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.bytesByOwner[r.ownerHash]+extraBytes > m.getFreeBytes(priority) {
		return errMemoryFull
	}
	r.addBytesLocked(extraBytes)
	return nil
}

// ShrinkTo makes the reservation at most sizeBytes.
func (r *Reservation) ShrinkTo(sizeBytes int64) {
	if sizeBytes < r.sizeBytes {
		r.SetBytes(sizeBytes)
	}
}

// SetBytes sets the reservation's size, even beyond the limit. It accounts for memory that
// can no longer be refused, so that later requests are.
func (r *Reservation) SetBytes(sizeBytes int64) {
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.addBytesLocked(sizeBytes - r.sizeBytes)
}

// Release empties the reservation, which may be the zero value.
func (r *Reservation) Release() { r.ShrinkTo(0) }

func (r *Reservation) addBytesLocked(deltaBytes int64) {
	m := r.memory
	r.sizeBytes += deltaBytes
	m.usedBytes.Add(deltaBytes)
	m.bytesByOwner[r.ownerHash] += deltaBytes
	if m.bytesByOwner[r.ownerHash] == 0 {
		delete(m.bytesByOwner, r.ownerHash)
	}
}
