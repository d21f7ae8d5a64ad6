package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
)

// The settings of deploy/haproxy: inter, fastinter, both values of timeout check, fall, rise and slowstart.
const (
	checkInterval, fastCheckInterval   = 500 * time.Millisecond, 10 * time.Millisecond
	plainCheckTimeout, tlsCheckTimeout = 500 * time.Millisecond, 2 * time.Second
	fallCheckCount, riseCheckCount     = 3, 2
	slowStartDuration                  = 20 * time.Second
)

// endpointHealth is HAProxy's state of one server.
type endpointHealth struct {
	// isDown follows failed checks, and isDraining a single answer with status 404.
	isDown, isDraining bool
	// opposingCount is the number of checks in a row that contradict isDown.
	opposingCount int
	// unreadyAt is the time of the last check after which the server was not ready.
	unreadyAt time.Time
}

// recordCheck takes zero for a check without an answer.
func (h *endpointHealth) recordCheck(statusCode int, now time.Time) (weight int64, nextDelay time.Duration) {
	// Status 404 keeps a server from going down, but does not bring one up.
	isPassed := statusCode == http.StatusOK || statusCode == http.StatusNotFound && !h.isDown
	if isPassed {
		h.isDraining = statusCode == http.StatusNotFound
	}
	h.opposingCount++
	if isPassed != h.isDown {
		h.opposingCount = 0
	} else if h.isDown && h.opposingCount == riseCheckCount || h.opposingCount == fallCheckCount {
		h.isDown, h.opposingCount = !h.isDown, 0
	}
	nextDelay = checkInterval
	if h.opposingCount > 0 {
		nextDelay = fastCheckInterval
	}
	if h.isDown || h.isDraining {
		h.unreadyAt = now
		return 0, nextDelay
	}
	return min(1+int64(now.Sub(h.unreadyAt)/(slowStartDuration/fullWeight)), fullWeight), nextDelay
}

// runHealthChecks sets the weight of the endpoint at index until ctx ends.
func (r *run) runHealthChecks(ctx context.Context, index int) {
	endpoint, timeout := &r.endpoints[index], plainCheckTimeout
	if endpoint.UsesTLS() {
		timeout = tlsCheckTimeout
	}
	request := fmt.Appendf(nil, "GET /readyz HTTP/1.1\r\nHost: %s\r\nx-shredstore-unready-status: 404\r\n\r\n", endpoint.URL.Host)
	var health endpointHealth
	var connection httpconn.Conn
	for delay := time.Duration(0); sleepUntil(ctx, time.Now().Add(delay)); {
		response, _ := connection.Exchange(endpoint, request, time.Now().Add(timeout)) // An error leaves StatusCode zero.
		connection.Close()
		var weight int64
		weight, delay = health.recordCheck(response.StatusCode, time.Now())
		r.router.setWeight(index, weight)
	}
}
