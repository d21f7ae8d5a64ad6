package client

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

// TraceQuery selects the traces that match all of its fields. A zero field matches every trace.
type TraceQuery = adminapi.TraceQuery

// Trace describes one slow or failed request.
type Trace = adminapi.Trace

// TraceList answers a TraceQuery.
type TraceList = adminapi.TraceList

// TraceSummary counts the slow requests by second and stage.
type TraceSummary = adminapi.TraceSummary

// Top lists the busiest users and partitions.
type Top = adminapi.Top

// Load is the recent traffic of one user or partition.
type Load = adminapi.Load

// ListTraces returns the latest slow and failed requests of all gateways. It needs the permission admin.
func (c *Client) ListTraces(ctx context.Context, query TraceQuery) (list TraceList, err error) {
	if err = query.Validate(); err == nil {
		err = c.Call(ctx, Request{Method: http.MethodGet, Path: "traces", Query: query.Encode()}, &list)
	}
	return list, err
}

// GetTraceSummary needs the permission admin.
func (c *Client) GetTraceSummary(ctx context.Context) (summary TraceSummary, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "traces/summary"}, &summary)
	return summary, err
}

// GetTop covers the last 15 to 30 seconds. It needs the permission admin.
func (c *Client) GetTop(ctx context.Context) (top Top, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "top"}, &top)
	return top, err
}
