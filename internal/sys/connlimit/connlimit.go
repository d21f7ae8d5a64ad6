// Package connlimit bounds the connections that unauthenticated clients can hold, so that they cannot use up the
// file descriptors of a process.
package connlimit

import (
	"container/list"
	"io"
	"sync"
	"syscall"
)

// Set closes its least recently used connection when it is full. Refusing the new one instead would let idle
// connections lock out every other client. Set is safe for concurrent use.
type Set struct {
	// MaxCount bounds the connections. So does an eighth of the process's limit of file descriptors.
	MaxCount int

	mutex    sync.Mutex
	order    list.List // of io.Closer, least recently used first
	elements map[io.Closer]*list.Element
}

// Touch adds connection, or marks it as used. The caller must eventually call Remove.
func (s *Set) Touch(connection io.Closer) {
	limit := s.computeLimit()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elements[connection]; element != nil {
		s.order.MoveToBack(element)
		return
	}
	if s.elements == nil {
		s.elements = map[io.Closer]*list.Element{}
	}
	s.elements[connection] = s.order.PushBack(connection)
	for s.order.Len() > limit {
		oldest, _ := s.order.Remove(s.order.Front()).(io.Closer)
		delete(s.elements, oldest)
		_ = oldest.Close() // Its owner notices that on its next read.
	}
}

// Remove exempts connection from the limit without closing it. It is idempotent.
func (s *Set) Remove(connection io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elements[connection]; element != nil {
		s.order.Remove(element)
		delete(s.elements, connection)
	}
}

// computeLimit reads the descriptor limit each time, since it can be changed from outside the process.
func (s *Set) computeLimit() int {
	const descriptorDivisor = 8
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return s.MaxCount
	}
	return int(max(1, min(uint64(s.MaxCount), descriptors.Cur/descriptorDivisor)))
}
