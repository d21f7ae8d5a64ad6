package bench

import (
	"context"
	"errors"
	"net/http"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/report"
)

// connection carries one operation at a time to one of the endpoints.
type connection struct {
	op operation
	// endpointNumber selects the endpoint, modulo their count.
	endpointNumber   int
	dialFailureCount int
	// routedEndpoint is the endpoint for which the router counts op.
	routedEndpoint int

	// http and buffers are unused under a multiplexer.
	http    httpconn.Conn
	buffers requestBuffers
}

func (r *run) getEndpoint(c *connection) *httpconn.Endpoint {
	return &r.endpoints[c.endpointNumber%len(r.endpoints)]
}

// handleResponse finishes the operation and returns true, unless it was never
// sent and another endpoint should be tried. A sent request is never repeated.
func (r *run) handleResponse(c *connection, response httpconn.Response, err error) bool {
	if err != nil {
		c.endpointNumber++
	}
	if errors.Is(err, httpconn.ErrDial) && c.dialFailureCount+1 < len(r.endpoints) {
		c.dialFailureCount++
		return false
	}
	c.dialFailureCount = 0
	r.finishOperation(&c.op, response, err)
	return true
}

// executeOperation blocks until the connection's operation is finished.
func (r *run) executeOperation(c *connection) {
	for isFinished := false; !isFinished; {
		response, err := r.exchangeMessages(c)
		isFinished = r.handleResponse(c, response, err)
	}
}

func (r *run) exchangeMessages(c *connection) (httpconn.Response, error) {
	op := &c.op
	if r.config.Store == nil {
		endpoint := r.getEndpoint(c)
		return c.http.Exchange(endpoint, r.encodeRequest(&c.buffers, endpoint, op), op.deadline)
	}
	ctx, cancel := context.WithDeadline(context.Background(), op.deadline)
	defer cancel()
	key := r.names.formatObjectPath(op.object)
	if op.Kind != report.Read {
		c.buffers.body = r.values.AppendValue(c.buffers.body[:0], op.object, op.version)
		return httpconn.Response{StatusCode: http.StatusOK}, r.config.Store.PutValue(ctx, key, c.buffers.body)
	}
	value, found, err := r.config.Store.GetValue(ctx, key)
	if !found {
		return httpconn.Response{StatusCode: http.StatusNotFound}, err
	}
	return httpconn.Response{StatusCode: http.StatusOK, Body: value}, err
}
