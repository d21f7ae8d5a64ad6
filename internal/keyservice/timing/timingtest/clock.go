// Package timingtest provides a clock that a test sets.
package timingtest

import "time"

// Clock implements timing.Clock.
type Clock struct{ Now time.Duration }

// GetMonotonicTime returns c.Now.
func (c *Clock) GetMonotonicTime() time.Duration { return c.Now }

// GetWallTime returns a time that advances with c.Now.
func (c *Clock) GetWallTime() time.Time { return time.Unix(1, 0).Add(c.Now) }
