package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harbornote/shredstore/internal/sys/rawsocket"
)

const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// maxUnverifiedConnections lets every node of a large cluster connect at once.
	maxUnverifiedConnections = 8192
	// tcpUserTimeout ends a connection whose data stays unacknowledged, which
	// otherwise retransmits too rarely to notice that a partition has healed.
	tcpUserTimeout = 5 * time.Second

	readBufferBytes = 64 << 10
	maxWriteBytes   = 256 << 10
)

// keepAliveConfig has the kernel probe an idle connection, which wakes neither process.
var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: tcpUserTimeout}

var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// NewTCPDialer returns a DialFunc whose connections come from sourceIP, or from
// the address that the kernel picks if sourceIP is nil.
func NewTCPDialer(sourceIP net.IP) DialFunc {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAliveConfig, Control: setSocketOptions}
	if sourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	return func(ctx context.Context, peer PeerInfo) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", peer.Address)
	}
}

func setSocketOptions(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(tcpUserTimeout.Milliseconds())),
			// Without this, each connection with a source address reserves a port.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1))
	})
	return errors.Join(err, optionErr)
}

// bufferedConn sits below TLS, which otherwise makes one system call for each
// 16 KiB record.
type bufferedConn struct {
	*rawsocket.Socket
	reader    *bufio.Reader
	readCount *atomic.Uint64

	mu      sync.Mutex // TLS also writes alerts from the reading goroutine
	records *[]byte    // collects writes unless nil
}

func (c *bufferedConn) Read(buffer []byte) (int, error) {
	length, err := c.reader.Read(buffer)
	if length > 0 { // An error is no answer of the peer.
		c.readCount.Add(1)
	}
	return length, err
}

func (c *bufferedConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.records == nil {
		return c.Socket.Write(record)
	}
	if *c.records = append(*c.records, record...); len(*c.records) < maxWriteBytes {
		return len(record), nil
	}
	return len(record), c.writeRecordsLocked()
}

func (c *bufferedConn) writeRecordsLocked() (err error) {
	if len(*c.records) > 0 {
		_, err = c.Socket.Write(*c.records)
		*c.records = (*c.records)[:0]
	}
	return err
}

func (c *bufferedConn) startBuffering() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.records == nil {
		c.records = recordBufferPool.Get().(*[]byte)
	}
}

// tryFlush is flush without waiting. If it returns false, the connection keeps buffering until flush.
func (c *bufferedConn) tryFlush() (isComplete bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	records := *c.records
	*c.records = records[:copy(records, records[c.TryWrite(records):])]
	if len(*c.records) > 0 {
		return false
	}
	recordBufferPool.Put(c.records)
	c.records = nil
	return true
}

func (c *bufferedConn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.writeRecordsLocked()
	recordBufferPool.Put(c.records)
	c.records = nil
	return err
}

// secureSocket is a TLS connection that has completed its handshake.
type secureSocket struct {
	*tls.Conn
	buffered *bufferedConn
}

// dialPeer returns a socket that lasts until ctx ends.
func dialPeer(ctx context.Context, config *Config, peer PeerInfo, readCount *atomic.Uint64,
) (socket *secureSocket, roundTripTime time.Duration, err error) {
	raw, err := config.Dial(ctx, peer)
	if err != nil {
		return nil, 0, err
	}
	roundTripTime = getRoundTripTime(raw)
	tlsConfig := config.Credentials.NewClientConfig(Peer{ID: peer.ID, Role: peer.Role})
	tlsConfig.NextProtos = config.listProtocolNames()
	socket, err = performHandshake(ctx, raw, tls.Client, tlsConfig, readCount)
	return socket, roundTripTime, err
}

// getRoundTripTime returns the kernel's estimate, which unlike the duration of
// a dial excludes scheduling delays, or zero if there is none.
func getRoundTripTime(connection net.Conn) (roundTripTime time.Duration) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTripTime = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return roundTripTime
}

// performHandshake secures raw with tls.Client or tls.Server. raw is closed
// when ctx ends, and each read from it increments readCount.
func performHandshake(ctx context.Context, raw net.Conn, newConn func(net.Conn, *tls.Config) *tls.Conn,
	config *tls.Config, readCount *atomic.Uint64,
) (*secureSocket, error) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	config.DynamicRecordSizingDisabled = true
	direct := new(rawsocket.Socket)
	direct.Initialize(raw)
	buffered := &bufferedConn{Socket: direct, reader: bufio.NewReaderSize(direct, readBufferBytes), readCount: readCount}
	socket := &secureSocket{Conn: newConn(buffered, config), buffered: buffered}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := socket.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", raw.RemoteAddr(), err)
	}
	return socket, nil
}

// writeBatch writes what tryWriteBatch has left, and then batch, which it recycles.
func (s *secureSocket) writeBatch(batch *frameBatch) error {
	s.buffered.startBuffering()
	if err := errors.Join(batch.writeTo(s.Conn), s.buffered.flush()); err != nil {
		return err
	}
	batchPool.Put(batch)
	return nil
}

func (s *secureSocket) canTryWrite() bool { return s.buffered.CanTryWrite() }

// tryWriteBatch does not block for a batch under maxDeferredBytes. If it returns false, the next call
// must be writeBatch, which writes the rest or returns the error.
func (s *secureSocket) tryWriteBatch(batch *frameBatch) (isComplete bool) {
	s.buffered.startBuffering()
	if batch.writeTo(s.Conn) != nil {
		return false
	}
	batchPool.Put(batch)
	return s.buffered.tryFlush()
}
