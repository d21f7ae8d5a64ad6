package httpconn

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"time"
)

const (
	dialTimeout    = 3 * time.Second
	minReadBytes   = 4 << 10
	idleProbeAfter = 5 * time.Second
	idleProbeWait  = 200 * time.Microsecond
	// A connection that was idle for maxIdleTime is not reused. The gateway closes it after
	// 120 s, and a request that is sent while that close is in transit fails.
	maxIdleTime = 90 * time.Second
)

// ErrDial means that no connection was established, so nothing was sent.
var ErrDial = errors.New("connection failed")

// Endpoint is a server's address.
type Endpoint struct {
	URL url.URL
	// TLS configures the scheme https. Nil trusts the system's authorities.
	TLS *tls.Config
}

// UsesTLS reports whether the scheme is https.
func (e *Endpoint) UsesTLS() bool { return e.URL.Scheme == "https" }

func (e *Endpoint) dial() (connection net.Conn, err error) {
	dialer := &net.Dialer{Timeout: dialTimeout, KeepAlive: -1, Control: disableLinger}
	address := net.JoinHostPort(e.URL.Hostname(), cmp.Or(e.URL.Port(), e.URL.Scheme))
	if e.UsesTLS() {
		connection, err = tls.DialWithDialer(dialer, "tcp", address, e.TLS)
	} else {
		connection, err = dialer.Dial("tcp", address)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDial, err)
	}
	return connection, nil
}

// Conn is a blocking connection that dials on demand. The zero value is ready.
// It is not safe for concurrent use.
type Conn struct {
	connection net.Conn
	lastUsed   time.Time
	buffer     []byte
}

// Exchange sends request and returns its response, which is valid until the next
// call. An error closes the connection; only then may endpoint change.
func (c *Conn) Exchange(endpoint *Endpoint, request []byte, deadline time.Time) (Response, error) {
	if idleTime := time.Since(c.lastUsed); c.connection != nil && idleTime > idleProbeAfter && (idleTime > maxIdleTime || !c.isOpen()) {
		c.Close()
	}
	if c.connection == nil {
		var err error
		if c.connection, err = endpoint.dial(); err != nil {
			return Response{}, err
		}
	}
	response, err := c.sendAndReceive(request, deadline)
	if err != nil || response.closesConnection {
		c.Close()
	}
	c.lastUsed = time.Now()
	return response, err
}

// isOpen reports whether the server has left the idle connection open.
func (c *Conn) isOpen() bool {
	if c.connection.SetReadDeadline(time.Now().Add(idleProbeWait)) != nil {
		return false
	}
	_, err := c.connection.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func (c *Conn) sendAndReceive(request []byte, deadline time.Time) (Response, error) {
	if err := c.connection.SetDeadline(deadline); err != nil {
		return Response{}, err
	}
	// A server may answer and close before it has read the whole request.
	_, writeErr := c.connection.Write(request)
	c.buffer = c.buffer[:0]
	for {
		c.buffer = slices.Grow(c.buffer, minReadBytes)
		count, readErr := c.connection.Read(c.buffer[len(c.buffer):cap(c.buffer)])
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			return Response{}, cmp.Or(writeErr, readErr)
		}
		c.buffer = c.buffer[:len(c.buffer)+count]
		if response, err := parseResponse(c.buffer, readErr != nil); !errors.Is(err, errIncomplete) {
			response.closesConnection = response.closesConnection || writeErr != nil
			return response, err
		}
	}
}

// Close closes the connection, if any. The next Exchange dials again.
func (c *Conn) Close() {
	if c.connection != nil {
		c.connection.Close()
		c.connection = nil
	}
}
