package placement

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// clockReading is an Update.WallTime. Only the monotonic part of receivedAt is used.
type clockReading struct{ wallTime, receivedAt time.Time }

// GetControllerTime returns a time that has passed on the controller's clock, so that no
// deletion depends on this node's clock alone. Until a controller has reported its clock,
// it returns the local time.
func (w *Watcher) GetControllerTime() time.Time {
	if reading := w.controllerTime.Load(); reading != nil {
		return reading.wallTime.Add(time.Since(reading.receivedAt))
	}
	return time.Now()
}

// CheckClock returns an error if this node's wall clock is far from the controller's.
func (w *Watcher) CheckClock() error { return wire.CheckClockOffset(time.Since(w.GetControllerTime())) }
