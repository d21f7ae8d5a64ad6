package sim

import (
	"slices"
	"time"
)

const maxWallOffset = 10 * time.Minute

// host is a machine with its own clocks. It implements timing.Clock.
type host struct {
	*simulator
	wallOffset time.Duration
	clockRate  float64
	// A paused host runs nothing, and receives its messages afterwards.
	pausedUntil time.Duration
	// The host cannot send before sendBlockedUntil, or receive before
	// receiveBlockedUntil.
	sendBlockedUntil, receiveBlockedUntil time.Duration
}

func (s *simulator) newHost() *host {
	const maxRateError = 0.02
	return &host{simulator: s, wallOffset: s.drawDuration(maxWallOffset), clockRate: 1 + maxRateError*(2*s.random.Float64()-1)}
}

func (h *host) GetMonotonicTime() time.Duration { return time.Duration(float64(h.now) * h.clockRate) }

func (h *host) GetWallTime() time.Time {
	return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Add(h.wallOffset + h.GetMonotonicTime())
}

func (h *host) isPaused() bool { return h.now < h.pausedUntil }

func (h *host) canReach(other *host) bool {
	return h == other || (h.now >= h.sendBlockedUntil && h.now >= other.receiveBlockedUntil)
}

type message struct {
	destination *host
	dueAt       time.Duration
	deliver     func()
}

type network struct {
	inFlight []message
	// isUnreliable enables loss, duplication and long delays.
	isUnreliable bool
}

// sendMessage runs deliver later on destination. Messages overtake each other.
func (h *host) sendMessage(destination *host, deliver func()) {
	const faultProbability, maxDelay, maxLongDelay = 0.02, 2 * tickInterval, 5 * time.Second
	drawFault := func() bool { return h.network.isUnreliable && destination != h && h.drawChance(faultProbability) }
	for isSent := h.canReach(destination) && !drawFault(); isSent; isSent = drawFault() {
		delay := h.drawDuration(maxDelay)
		if drawFault() {
			delay = h.drawDuration(maxLongDelay)
		}
		h.network.inFlight = append(h.network.inFlight, message{destination: destination, dueAt: h.now + delay, deliver: deliver})
	}
}

func (s *simulator) deliverMessages() {
	var due []message
	s.network.inFlight = slices.DeleteFunc(s.network.inFlight, func(m message) bool {
		isDue := m.dueAt <= s.now && !m.destination.isPaused()
		if isDue {
			due = append(due, m)
		}
		return isDue
	})
	for _, m := range due {
		m.deliver()
	}
}

func (h *host) sendToReplica(destination *node, handle func(*replica)) {
	h.sendMessage(destination.host, func() {
		if r := destination.replica; r != nil {
			handle(r)
		}
	})
}

// rpcSlot allows one call at a time, and ignores the reply to one that timed out.
type rpcSlot struct {
	callCount int
	nextAt    time.Duration
}

// startCall returns nil while the previous call is pending. Otherwise it returns
// a function that accepts the reply, and delays the next call by an interval.
func (c *rpcSlot) startCall(s *simulator) (acceptReply func(interval time.Duration) bool) {
	const retryInterval = 300 * time.Millisecond
	if s.now < c.nextAt {
		return nil
	}
	c.callCount++
	c.nextAt = s.now + retryInterval
	callNumber := c.callCount
	return func(interval time.Duration) bool {
		if c.callCount != callNumber {
			return false
		}
		c.callCount++
		c.nextAt = s.now + interval
		return true
	}
}
