package simnet

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
)

// poller implements eventloop.Poller for the connections of one process.
type poller struct {
	process *Process
	// wakeups gets an element after each event and each Wake.
	wakeups chan struct{}

	mutex  sync.Mutex
	events []eventloop.Event
}

// NewPoller implements eventloop.PollerSource.
func (l *listener) NewPoller() eventloop.Poller {
	return &poller{process: l.process, wakeups: make(chan struct{}, 1)}
}

func (p *poller) Register(accepted net.Conn, conn *eventloop.Conn) (eventloop.Socket, error) {
	socket := polledSocket{accepted.(*connection)}
	socket.output.update(func() {
		socket.output.notifyWriter = func() { p.addEvent(eventloop.Event{Conn: conn, Readiness: eventloop.Writable}) }
	})
	socket.input.update(func() {
		socket.input.notifyReader = func(readiness eventloop.Readiness) { p.addEvent(eventloop.Event{Conn: conn, Readiness: readiness}) }
	})
	return socket, nil
}

func (p *poller) addEvent(event eventloop.Event) {
	p.mutex.Lock()
	p.events = append(p.events, event)
	p.mutex.Unlock()
	p.Wake()
}

// Poll also holds the loops of a paused process, so that they neither read nor answer.
func (p *poller) Poll(events []eventloop.Event) (eventCount int) {
	p.process.waitWhilePaused()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	eventCount = copy(events, p.events)
	if p.events = p.events[eventCount:]; len(p.events) > 0 {
		p.Wake()
	}
	return eventCount
}

func (p *poller) Run(handle func() (isDone bool)) {
	for !handle() {
		<-p.wakeups
	}
}

func (*poller) SetMuted(bool) {}

func (p *poller) Wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

func (*poller) Close() error { return nil }

func (p *pipe) reportSpaceLocked() {
	if p.isWriterWaiting && (p.writeErr != nil || p.queuedBytes < windowBytes) {
		p.isWriterWaiting = false
		p.notifyWriter()
	}
}

// reportReadinessLocked gives the pollers of the pipe's two sides the events of its current state.
func (p *pipe) reportReadinessLocked() {
	p.reportSpaceLocked()
	if p.notifyReader == nil {
		return
	}
	if p.readErr != nil {
		p.notifyReader(eventloop.InputEnded)
	}
	var readiness eventloop.Readiness
	for index := range p.segments {
		next := &p.segments[index]
		if !next.hasArrived() {
			p.reportAtLocked(next.dueAt)
			break
		}
		if readiness |= eventloop.Readable; next.err != nil {
			readiness |= eventloop.InputEnded
		}
	}
	if readiness != 0 {
		p.notifyReader(readiness)
	}
}

// reportAtLocked calls reportReadinessLocked at dueAt, unless that is zero.
func (p *pipe) reportAtLocked(dueAt time.Time) {
	if !dueAt.IsZero() && !dueAt.Equal(p.nextReportAt) {
		p.nextReportAt = dueAt
		time.AfterFunc(time.Until(dueAt), func() { p.update(func() {}) })
	}
}

// polledSocket implements eventloop.Socket. Its transfers block only while the process is paused.
type polledSocket struct{ *connection }

func (s polledSocket) TryRead(buffer []byte) (length int, receivedAt time.Time, _ error) {
	defer s.process.waitWhilePaused()
	p := s.input
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readErr != nil {
		return 0, receivedAt, s.wrapError("read", p.readErr)
	}
	for length < len(buffer) && len(p.segments) > 0 && p.segments[0].hasArrived() {
		if err := p.segments[0].err; err != nil && length == 0 {
			return 0, receivedAt, s.wrapError("read", err)
		} else if err != nil {
			break
		}
		receivedAt = p.segments[0].dueAt
		length += p.consumeSegmentLocked(buffer[length:])
	}
	if length == 0 {
		return 0, receivedAt, eventloop.ErrWouldBlock
	}
	return length, receivedAt, nil
}

func (s polledSocket) TryWrite(data []byte) (int, error) {
	s.process.waitWhilePaused()
	p := s.output
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.writeErr != nil:
		return 0, s.wrapError("write", p.writeErr)
	case p.queuedBytes >= windowBytes:
		p.isWriterWaiting = true
		return 0, eventloop.ErrWouldBlock
	}
	return p.sendDataLocked(data), nil
}

func (polledSocket) Control(func(descriptor int)) {}

// CloseWrite is not simulated, because a simulated reset discards no input.
func (polledSocket) CloseWrite() error { return errors.ErrUnsupported }
