// Package protocol holds the decisions of the key service: what a member does
// with its seal store, what the leader proposes, and whether a starting node may
// use its data directory. It starts no goroutine and does not use the network;
// the clock, the state and the seal store are passed in, and callers propose the
// commands that it returns. Both the key node and the simulation run it.
package protocol

import "time"

// Clock tells the time on one node.
type Clock interface {
	// GetWallTime is recorded in commands and decides nothing about safety.
	GetWallTime() time.Time
	// GetMonotonicTime never decreases and measures every timeout.
	GetMonotonicTime() time.Duration
}

const (
	// OverdueTimeout is the age of an erasure request at which the waits for its
	// fence and for the key archive end.
	OverdueTimeout = 12 * time.Hour
	// minOverdueWait is how long the current leader must itself have waited. A
	// request also ages during an outage of the key service, or by a clock step.
	minOverdueWait = 30 * time.Second
)

// getAge returns how long ago unixMillis was, or zero if it is zero.
func getAge(clock Clock, unixMillis int64) time.Duration {
	if unixMillis == 0 {
		return 0
	}
	return clock.GetWallTime().Sub(time.UnixMilli(unixMillis))
}
