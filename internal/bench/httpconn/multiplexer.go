package httpconn

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerPoll   = 256
	receiveBufferBytes = 128 << 10
	maxSpareBuffers    = 16
	dialPollInterval   = 200 * time.Microsecond
	noDescriptor       = -1
)

// Handler receives the outcome of the request on connection index. The response
// is valid until it returns. It may call Send for the same index.
type Handler func(index int, response Response, err error)

// Multiplexer runs numbered plain TCP connections on one epoll instance. A small
// exchange costs one send and one receive system call, and no goroutine switch.
// It is not safe for concurrent use.
type Multiplexer struct {
	handler       Handler
	epoll         int
	sockets       []socket
	events        []unix.EpollEvent
	receiveBuffer []byte
	// spareBuffers are reused for responses that arrive in several parts.
	spareBuffers [][]byte
	dialResults  chan dialResult
	dialCount    int
	createdAt    time.Time
}

type socket struct {
	descriptor int
	isBusy     bool
	// isAwaitingWrite is set while the descriptor is registered for EPOLLOUT.
	isAwaitingWrite  bool
	unsent, received []byte
	// lastSentAt is the start of the last request, relative to the multiplexer's createdAt.
	lastSentAt time.Duration
}

type dialResult struct {
	index, descriptor int
	err               error
}

// NewMultiplexer returns connectionCount connections that dial on demand.
func NewMultiplexer(connectionCount int, handler Handler) (*Multiplexer, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	sockets := make([]socket, connectionCount)
	for index := range sockets {
		sockets[index].descriptor = noDescriptor
	}
	return &Multiplexer{
		handler:       handler,
		epoll:         epoll,
		sockets:       sockets,
		events:        make([]unix.EpollEvent, maxEventsPerPoll),
		receiveBuffer: make([]byte, receiveBufferBytes),
		dialResults:   make(chan dialResult, connectionCount),
		createdAt:     time.Now(),
	}, nil
}

// Send starts request on the idle connection index and does not retain request.
// The handler is called exactly once for it, possibly before Send returns. An
// error closes the connection; only then may its endpoint change.
func (m *Multiplexer) Send(index int, endpoint *Endpoint, request []byte) {
	s, now := &m.sockets[index], time.Since(m.createdAt)
	if now-s.lastSentAt > maxIdleTime {
		m.CloseConnection(index)
	}
	s.isBusy, s.lastSentAt = true, now
	if s.descriptor != noDescriptor {
		m.sendAvailable(index, request)
		return
	}
	s.unsent = bytes.Clone(request)
	m.dialCount++
	go func() {
		descriptor, err := dialDescriptor(endpoint)
		m.dialResults <- dialResult{index, descriptor, err}
	}()
}

// Abort fails the request on connection index with err. It has no effect while
// the connection is being dialed, which has its own timeout.
func (m *Multiplexer) Abort(index int, err error) {
	if m.sockets[index].descriptor != noDescriptor {
		m.finishRequest(index, Response{}, err)
	}
}

// Poll handles the connections that are ready, waiting at most timeout for one.
func (m *Multiplexer) Poll(timeout time.Duration) {
	if m.dialCount > 0 {
		timeout = min(timeout, dialPollInterval)
	}
	for range len(m.dialResults) {
		m.finishDial(<-m.dialResults)
		timeout = 0
	}
	for isFull := true; isFull; timeout = 0 {
		events := waitForEvents(m.epoll, m.events, timeout)
		isFull = len(events) == len(m.events)
		for _, event := range events {
			if index := int(event.Fd); event.Events == unix.EPOLLOUT {
				m.sendAvailable(index, m.sockets[index].unsent)
			} else {
				m.receiveAvailable(index)
			}
		}
	}
}

func (m *Multiplexer) finishDial(result dialResult) {
	m.dialCount--
	s := &m.sockets[result.index]
	if s.descriptor = result.descriptor; result.err == nil {
		result.err = m.registerEvents(result.index, unix.EPOLL_CTL_ADD)
	}
	if result.err != nil {
		m.finishRequest(result.index, Response{}, result.err)
		return
	}
	m.sendAvailable(result.index, s.unsent)
}

func (m *Multiplexer) registerEvents(index, operation int) error {
	s := &m.sockets[index]
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)}
	if s.isAwaitingWrite {
		event.Events |= unix.EPOLLOUT
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(m.epoll, operation, s.descriptor, &event))
}

// sendAvailable sends as much of data as the socket accepts and keeps the rest.
func (m *Multiplexer) sendAvailable(index int, data []byte) {
	s := &m.sockets[index]
	count, err := transferBytes(unix.SYS_SENDTO, s.descriptor, data)
	if err == nil || errors.Is(err, unix.EAGAIN) {
		s.unsent, err = bytes.Clone(data[count:]), nil
		if hasUnsent := len(s.unsent) > 0; hasUnsent != s.isAwaitingWrite {
			s.isAwaitingWrite = hasUnsent
			err = m.registerEvents(index, unix.EPOLL_CTL_MOD)
		}
	}
	if err != nil {
		m.finishRequest(index, Response{}, fmt.Errorf("send request: %w", err))
	}
}

func (m *Multiplexer) receiveAvailable(index int) {
	s := &m.sockets[index]
	data := m.receiveBuffer[:0]
	if s.received != nil {
		s.received = slices.Grow(s.received, minReadBytes)
		data = s.received
	}
	count, err := transferBytes(unix.SYS_RECVFROM, s.descriptor, data[len(data):cap(data)])
	switch {
	case errors.Is(err, unix.EAGAIN):
		return
	case !s.isBusy:
		m.CloseConnection(index)
		return
	case err != nil:
		m.finishRequest(index, Response{}, fmt.Errorf("receive response: %w", err))
		return
	}
	data = data[:len(data)+count]
	if s.received != nil {
		s.received = data
	}
	if response, err := parseResponse(data, count == 0); !errors.Is(err, errIncomplete) {
		m.finishRequest(index, response, err)
	} else if s.received == nil {
		s.received = append(m.takeSpareBuffer(), data...)
	}
}

func (m *Multiplexer) takeSpareBuffer() (buffer []byte) {
	if last := len(m.spareBuffers) - 1; last >= 0 {
		buffer, m.spareBuffers = m.spareBuffers[last], m.spareBuffers[:last]
	}
	return buffer
}

func (m *Multiplexer) finishRequest(index int, response Response, err error) {
	s := &m.sockets[index]
	// Only Poll takes a spare buffer, so the response outlives the handler.
	if s.received != nil && len(m.spareBuffers) < maxSpareBuffers {
		m.spareBuffers = append(m.spareBuffers, s.received[:0])
	}
	if err != nil || response.closesConnection || len(s.unsent) > 0 {
		m.CloseConnection(index)
	}
	s.isBusy, s.received = false, nil
	m.handler(index, response, err)
}

// CloseConnection closes the connection index, on which no request may be in progress.
func (m *Multiplexer) CloseConnection(index int) {
	s := &m.sockets[index]
	if s.descriptor != noDescriptor {
		// Closing alone leaves the registration while a forked child shares the socket.
		_ = m.registerEvents(index, unix.EPOLL_CTL_DEL)
		unix.Close(s.descriptor)
	}
	*s = socket{descriptor: noDescriptor}
}

// Close closes all connections. No request may be in progress.
func (m *Multiplexer) Close() {
	for index := range m.sockets {
		m.CloseConnection(index)
	}
	unix.Close(m.epoll)
}
