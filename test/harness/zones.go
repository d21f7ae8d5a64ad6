package harness

import (
	"bytes"
	"net"
	"slices"
	"time"
)

// maxDelayedWriteCount bounds the writes that are in transit on one connection.
const maxDelayedWriteCount = 4096

// GetZone returns the value of the node's --zone flag.
func (n *Node) GetZone() string { return n.Command[slices.Index(n.Command, "--zone")+1] }

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

// delayedConnection delivers each write after delay. It models neither a bandwidth
// limit nor TCP's congestion window.
type delayedConnection struct {
	net.Conn
	delay  time.Duration
	writes chan delayedWrite
}

// getZoneDelay returns zero unless way leads to another zone.
func (n *Network) getZoneDelay(way direction) time.Duration {
	sourceZone, _ := n.zones.Load(way.source)
	destinationZone, _ := n.zones.Load(way.destination)
	if sourceZone == destinationZone {
		return 0
	}
	return n.zoneRoundTrip / 2
}

func newDelayedConnection(destination net.Conn) *delayedConnection {
	c := &delayedConnection{Conn: destination, writes: make(chan delayedWrite, maxDelayedWriteCount)}
	go func() {
		defer destination.Close()
		for write := range c.writes {
			time.Sleep(time.Until(write.dueAt))
			_, _ = destination.Write(write.data) // The opposite direction notices a closed connection.
		}
	}()
	return c
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	c.writes <- delayedWrite{bytes.Clone(data), time.Now().Add(c.delay)}
	return len(data), nil
}

// Close closes the connection once all writes are delivered.
func (c *delayedConnection) Close() error {
	close(c.writes)
	return nil
}
