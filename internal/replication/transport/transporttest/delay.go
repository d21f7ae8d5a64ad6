package transporttest

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/sys/wait"
)

const maxDelayedWriteCount = 1024

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

// delayedConn delivers each write after a delay, without limiting the bandwidth.
type delayedConn struct {
	net.Conn
	delay  time.Duration
	writes chan delayedWrite
	// ctx ends when the connection closes.
	ctx    context.Context
	cancel context.CancelFunc
}

func newDelayedConn(connection net.Conn, delay time.Duration) *delayedConn {
	c := &delayedConn{Conn: connection, delay: delay, writes: make(chan delayedWrite, maxDelayedWriteCount)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.deliverWrites()
	return c
}

func (c *delayedConn) deliverWrites() {
	defer c.Close()
	for err := error(nil); err == nil; {
		select {
		case write := <-c.writes:
			if err = wait.Sleep(c.ctx, time.Until(write.dueAt)); err == nil {
				_, err = c.Conn.Write(write.data)
			}
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *delayedConn) Write(data []byte) (int, error) {
	select {
	case c.writes <- delayedWrite{data: slices.Clone(data), dueAt: time.Now().Add(c.delay)}:
		return len(data), nil
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	}
}

func (c *delayedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}
