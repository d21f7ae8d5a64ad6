package seal

import (
	"sync"
	"sync/atomic"
)

// operationMutex numbers the operations that hold it.
type operationMutex struct {
	mutex       sync.Mutex
	lockCount   uint64
	operationID atomic.Uint64
}

func (m *operationMutex) Lock() {
	m.mutex.Lock()
	m.lockCount++
	m.operationID.Store(m.lockCount)
}

func (m *operationMutex) Unlock() {
	m.operationID.Store(0)
	m.mutex.Unlock()
}

// GetPendingOperationID returns a number that is unique to the operation that is accessing
// the medium, or zero if none is. It never waits for the medium.
func (s *Store) GetPendingOperationID() uint64 { return s.mutex.operationID.Load() }
