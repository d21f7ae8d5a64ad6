package tracing

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

const (
	// A report covers the current window and the one before it.
	windowDuration = 15 * time.Second
	slotBits       = 12
	slotCount      = 1 << slotBits
	// busySampleCount samples show that a window has had about 4,000 requests.
	busySampleCount = 256
	// maxOfferedUsers bounds the fast requests that take the Recorder's mutex between two flushes.
	maxOfferedUsers = 64
	// maxReportedCount bounds the users, and the partitions, of one gateway's report.
	maxReportedCount = 50
)

// loadSlot counts the requests of the key that has the majority among those that hash to it (the Boyer-Moore vote).
// So a busy key keeps its slot among millions of others. The fields change independently, which can miscount a few
// requests when the owner changes.
type loadSlot struct {
	key                                   atomic.Uint64
	byteCount                             atomic.Int64
	requestCount, slowCount, failureCount atomic.Int32
	// rivalCount counts the requests of other keys. The one that makes it exceed requestCount takes the slot.
	rivalCount atomic.Int32
	// offeredCount is the requestCount at which the user's ID was last offered for a lookup.
	offeredCount atomic.Int32
}

// countRequest returns the number of requests of key, or zero if another key owns the slot.
func (s *loadSlot) countRequest(key uint64, request *Request, weight int32, isSlow bool) int32 {
	if s.key.Load() != key {
		if s.rivalCount.Add(weight) <= s.requestCount.Load() {
			return 0
		}
		s.key.Store(key)
		s.rivalCount.Store(0)
		s.byteCount.Store(0)
		s.requestCount.Store(0)
		s.slowCount.Store(0)
		s.failureCount.Store(0)
		s.offeredCount.Store(0)
	}
	s.byteCount.Add(int64(weight) * request.SizeBytes)
	if isSlow {
		s.slowCount.Add(1)
	}
	if request.Status >= http.StatusInternalServerError {
		s.failureCount.Add(1)
	}
	return s.requestCount.Add(weight)
}

type loadTable [slotCount]loadSlot

// addRates adds the counts of each key to loads, as rates over duration.
func (t *loadTable) addRates(loads map[uint64]adminapi.Load, duration time.Duration) {
	seconds := duration.Seconds()
	for index := range t {
		if slot := &t[index]; slot.requestCount.Load() > 0 {
			addLoad(loads, slot.key.Load(), adminapi.Load{
				RequestsPerSecond: float64(slot.requestCount.Load()) / seconds, BytesPerSecond: float64(slot.byteCount.Load()) / seconds,
				SlowPerSecond: float64(slot.slowCount.Load()) / seconds, FailedPerSecond: float64(slot.failureCount.Load()) / seconds,
			})
		}
	}
}

// loadWindow counts the requests that end within windowDuration after startedAt.
type loadWindow struct {
	startedAt time.Time
	// multiplier selects a user's slot. Each window has its own, so that two busy users do not share a slot for long.
	multiplier uint64
	// minOfferedCount is the number of requests from which a user may appear in a report.
	minOfferedCount atomic.Int32
	// sampleCount stops at about busySampleCount, so that all cores can keep it in their caches.
	sampleCount       atomic.Int32
	users, partitions loadTable
}

// loadCounter finds the busiest users and partitions without a lock.
type loadCounter struct {
	current, previous atomic.Pointer[loadWindow]
	// isRotating means that a request is replacing the current window.
	isRotating atomic.Bool
	offerCount atomic.Int32
}

func (c *loadCounter) initialize(now time.Time) {
	c.current.Store(&loadWindow{startedAt: now, multiplier: rand.Uint64() | 1})
}

func (c *loadCounter) getWindow(now time.Time) *loadWindow {
	if window := c.current.Load(); now.Sub(window.startedAt) >= windowDuration && c.isRotating.CompareAndSwap(false, true) {
		if c.current.Load() == window {
			c.previous.Store(window)
			c.initialize(now)
		}
		c.isRotating.Store(false)
	}
	return c.current.Load()
}

// countRequest reports whether the caller should request the subject of user.
func (c *loadCounter) countRequest(window *loadWindow, request *Request, user userHash, weight int32, isSlow bool) (needsSubject bool) {
	if partition := uint64(request.Stages.Partition); request.Stages.Node != 0 {
		window.partitions[partition%slotCount].countRequest(partition, request, weight, isSlow)
	}
	slot := &window.users[uint64(user)*window.multiplier>>(64-slotBits)]
	count := slot.countRequest(uint64(user), request, weight, isSlow)
	// An offer is repeated whenever the count has doubled, because a lookup can fail.
	isDue := count > 0 && count >= window.minOfferedCount.Load() && count >= 2*slot.offeredCount.Load()
	if !isDue || c.offerCount.Load() >= maxOfferedUsers || c.offerCount.Add(1) > maxOfferedUsers {
		return false
	}
	slot.offeredCount.Store(count)
	return true
}

// renewOffers allows another maxOfferedUsers, and reserves them for the users who may appear in a report.
func (c *loadCounter) renewOffers() {
	if c.offerCount.Load() >= maxOfferedUsers {
		window, counts := c.current.Load(), make([]int32, slotCount)
		for index := range counts {
			counts[index] = window.users[index].requestCount.Load()
		}
		slices.Sort(counts)
		window.minOfferedCount.Store(counts[slotCount-maxReportedCount])
	}
	c.offerCount.Store(0)
}

// computeRates returns the load of each user's hash and of each partition, over at most two windows.
func (c *loadCounter) computeRates(now time.Time) (users, partitions map[uint64]adminapi.Load) {
	windows := slices.DeleteFunc(slices.Compact([]*loadWindow{c.previous.Load(), c.current.Load()}), func(window *loadWindow) bool {
		return window == nil || now.Sub(window.startedAt) > 2*windowDuration
	})
	users, partitions = map[uint64]adminapi.Load{}, map[uint64]adminapi.Load{}
	for _, window := range windows {
		duration := max(now.Sub(windows[0].startedAt), time.Second)
		window.users.addRates(users, duration)
		window.partitions.addRates(partitions, duration)
	}
	return users, partitions
}
