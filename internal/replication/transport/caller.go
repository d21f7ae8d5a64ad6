package transport

import (
	"context"
	"time"
)

// GetConnectionContext returns a context that ends when the connection of the request closes. Its reply is then lost.
func (r *Request) GetConnectionContext() context.Context { return r.inbound.ctx }

// GetTimeout returns for how long after the arrival of the request its caller waits. Zero means without a limit.
func (r *Request) GetTimeout() time.Duration {
	return time.Duration(r.header.timeoutMillis) * time.Millisecond
}

// IsOneWay reports whether the request is a message that gets no reply.
func (r *Request) IsOneWay() bool { return r.header.kind != frameRequest }
