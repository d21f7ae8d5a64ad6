package rawsocket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/eventloop"
)

var expiredDeadline = time.Unix(1, 0)

// poller implements eventloop.Poller with two epoll instances. Go's poller watches gate, and gate watches
// socketEpoll, so a waiting loop blocks no thread and Wake needs no system call. A muted gate watches nothing.
type poller struct {
	socketEpoll, gateEpoll int
	// reminder is an eventfd that gate watches too.
	reminder int
	gate     *os.File
	rawGate  syscall.RawConn
	isMuted  bool

	// mutex guards the changes of sockets.
	mutex sync.Mutex
	// sockets is indexed by descriptor. It is replaced when it grows.
	sockets    atomic.Pointer[[]atomic.Pointer[polledSocket]]
	lastSerial int32
}

// NewPoller returns a poller for the TCP connections of the operating system.
func NewPoller() (eventloop.Poller, error) {
	socketEpoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	gateEpoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(socketEpoll))
	}
	reminder, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(socketEpoll), unix.Close(gateEpoll))
	}
	// os.NewFile adds a descriptor to Go's poller if it is non-blocking.
	err = errors.Join(unix.SetNonblock(gateEpoll, true),
		unix.EpollCtl(gateEpoll, unix.EPOLL_CTL_ADD, socketEpoll, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(gateEpoll, unix.EPOLL_CTL_ADD, reminder, &unix.EpollEvent{Events: unix.EPOLLIN}))
	p := &poller{socketEpoll: socketEpoll, gateEpoll: gateEpoll, reminder: reminder, gate: os.NewFile(uintptr(gateEpoll), "epoll")}
	p.sockets.Store(new([]atomic.Pointer[polledSocket]))
	p.rawGate, _ = p.gate.SyscallConn() // It fails only for a nil file.
	if err = errors.Join(err, p.gate.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(fmt.Errorf("add an epoll instance to Go's poller: %w", err), p.Close())
	}
	return p, nil
}

func (p *poller) Register(accepted net.Conn, conn *eventloop.Conn) (eventloop.Socket, error) {
	descriptor, err := takeDescriptor(accepted)
	if err != nil {
		return nil, err
	}
	// Without this option, reads only lack the time of arrival.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	socket := &polledSocket{poller: p, conn: conn, descriptor: descriptor}
	p.storeSocket(descriptor, socket)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor), Pad: socket.serial}
	if err := unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), socket.Close())
	}
	return socket, nil
}

// takeDescriptor closes accepted, and returns a duplicate of its descriptor that Go's poller does not watch.
func takeDescriptor(accepted net.Conn) (duplicate int, err error) {
	defer accepted.Close()
	source, hasDescriptor := accepted.(syscall.Conn)
	if !hasDescriptor {
		return 0, fmt.Errorf("a connection of type %T has no descriptor: %w", accepted, errors.ErrUnsupported)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// storeSocket gives socket, which may be nil, a new serial number and makes it that of descriptor.
func (p *poller) storeSocket(descriptor int, socket *polledSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sockets := *p.sockets.Load()
	if descriptor >= len(sockets) {
		grown := make([]atomic.Pointer[polledSocket], 2*(descriptor+1))
		for index := range sockets {
			grown[index].Store(sockets[index].Load())
		}
		sockets = grown
		p.sockets.Store(&grown)
	}
	if socket != nil {
		p.lastSerial++
		socket.serial = p.lastSerial
	}
	sockets[descriptor].Store(socket)
}

// readEvents is epoll_wait without a timeout. That fails only for an invalid argument.
func readEvents(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

func (p *poller) Poll(events []eventloop.Event) (eventCount int) {
	var buffer [eventloop.MaxPolledEvents]unix.EpollEvent
	received := readEvents(p.socketEpoll, buffer[:len(events)])
	if len(received) == len(events) && !p.isMuted {
		p.requestCall()
	}
	sockets := *p.sockets.Load()
	for _, event := range received {
		// The socket may have been closed since the system call, and its descriptor reused.
		if socket := sockets[event.Fd].Load(); socket != nil && socket.serial == event.Pad {
			events[eventCount] = eventloop.Event{Conn: socket.conn, Readiness: convertEvents(event.Events)}
			eventCount++
		}
	}
	return eventCount
}

func convertEvents(events uint32) (readiness eventloop.Readiness) {
	const failed = unix.EPOLLHUP | unix.EPOLLERR
	if events&unix.EPOLLIN != 0 {
		readiness |= eventloop.Readable
	}
	if events&(unix.EPOLLOUT|failed) != 0 {
		readiness |= eventloop.Writable
	}
	if events&(unix.EPOLLRDHUP|failed) != 0 {
		readiness |= eventloop.InputEnded
	}
	return readiness
}

func (p *poller) SetMuted(isMuted bool) {
	switch {
	case isMuted == p.isMuted:
	case isMuted:
		p.setGateEvents(0)
	default:
		p.setGateEvents(unix.EPOLLIN)
		p.requestCall()
	}
	p.isMuted = isMuted
}

// requestCall makes Run call its function again, for events that are already pending. EPOLL_CTL_MOD reports those
// only if gate has not listed socketEpoll as ready. Unlike Wake, this has Go's scheduler poll all its sockets first.
func (p *poller) requestCall() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.reminder), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment)) // The counter cannot overflow.
}

func (p *poller) setGateEvents(events uint32) {
	event := unix.EpollEvent{Events: events}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.gateEpoll), unix.EPOLL_CTL_MOD, uintptr(p.socketEpoll), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("epoll_ctl cannot modify descriptor %d in epoll instance %d: %v", p.socketEpoll, p.gateEpoll, errno))
	}
}

// Run stays within one Read for as long as it can, because each Read first forgets the events that Go's poller has seen.
func (p *poller) Run(handle func() (isDone bool)) {
	attemptRead := func(uintptr) bool { return handle() }
	for p.rawGate.Read(attemptRead) != nil {
		_ = p.gate.SetReadDeadline(time.Time{}) // It fails only after Close.
	}
}

func (p *poller) Wake() { _ = p.gate.SetReadDeadline(expiredDeadline) }

func (p *poller) Close() error {
	return errors.Join(p.gate.Close(), unix.Close(p.socketEpoll), unix.Close(p.reminder))
}
