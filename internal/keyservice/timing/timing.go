// Package timing gives the key service's logic its clock, so that a simulation can supply one.
package timing

import "time"

// Clock tells the time on one node.
type Clock interface {
	// GetWallTime is recorded in commands and decides nothing about safety.
	GetWallTime() time.Time
	// GetMonotonicTime never decreases and measures every timeout.
	GetMonotonicTime() time.Duration
}

// GetAge returns how long ago unixMillis was, or zero if it is zero.
func GetAge(clock Clock, unixMillis int64) time.Duration {
	if unixMillis == 0 {
		return 0
	}
	return clock.GetWallTime().Sub(time.UnixMilli(unixMillis))
}
