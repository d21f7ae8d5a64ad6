package tracing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// Gateways serve these RPCs to each other, in JSON. They need wire.ClusterVersion5.
const (
	// MethodListTraces takes an adminapi.TraceQuery and returns an adminapi.TraceList.
	MethodListTraces = wire.AgentMethodBase + 96 + iota
	// MethodSummarizeSeconds returns an adminapi.TraceSummary.
	MethodSummarizeSeconds
	// MethodComputeTop returns an adminapi.Top.
	MethodComputeTop
)

// callTimeout is short, because an operator asks for these reports while nodes are failing.
const callTimeout = 3 * time.Second

// Collector merges the reports of all gateways. A gateway that does not answer causes a warning, and no error.
type Collector struct {
	recorder   *Recorder
	endpoint   *transport.Endpoint
	controller *placement.Client
	// gateways is the last list from the controller, which serves while the controller is unavailable.
	gateways atomic.Pointer[[]placement.Gateway]
}

// NewCollector also serves the reports of recorder to the other gateways.
func NewCollector(recorder *Recorder, endpoint *transport.Endpoint, controller *placement.Client) *Collector {
	serveReport(endpoint, MethodListTraces, recorder.ListTraces)
	serveReport(endpoint, MethodSummarizeSeconds, func(struct{}) adminapi.TraceSummary { return recorder.SummarizeSeconds() })
	serveReport(endpoint, MethodComputeTop, func(struct{}) adminapi.Top { return recorder.ComputeTop() })
	return &Collector{recorder: recorder, endpoint: endpoint, controller: controller}
}

func serveReport[Query, Report any](endpoint *transport.Endpoint, method wire.Method, getReport func(Query) Report) {
	transport.HandleJSON(endpoint, method, wire.RoleGateway, func(_ context.Context, _ transport.Peer, query Query) (Report, error) {
		return getReport(query), nil
	})
}

// ListTraces returns the latest traces that match query.
func (c *Collector) ListTraces(ctx context.Context, query adminapi.TraceQuery) adminapi.TraceList {
	lists, coverage := collectReports(ctx, c, MethodListTraces, query, c.recorder.ListTraces(query))
	merged := MergeTraces(query, lists)
	merged.GatewayCoverage = coverage
	return merged
}

// SummarizeSeconds returns the slow requests by second and stage.
func (c *Collector) SummarizeSeconds(ctx context.Context) adminapi.TraceSummary {
	summaries, coverage := collectReports(ctx, c, MethodSummarizeSeconds, struct{}{}, c.recorder.SummarizeSeconds())
	merged := MergeSummaries(summaries)
	merged.GatewayCoverage = coverage
	return merged
}

// ComputeTop returns the busiest users and partitions.
func (c *Collector) ComputeTop(ctx context.Context) adminapi.Top {
	tops, coverage := collectReports(ctx, c, MethodComputeTop, struct{}{}, c.recorder.ComputeTop())
	merged := MergeTops(tops)
	merged.GatewayCoverage = coverage
	return merged
}

// collectReports returns local, and the report of each other gateway that answers.
func collectReports[Report any](ctx context.Context, c *Collector, method wire.Method, query any, local Report) ([]Report, adminapi.GatewayCoverage) {
	reports, coverage := []Report{local}, adminapi.GatewayCoverage{Gateways: []string{c.recorder.config.GatewayName}}
	gateways, err := c.listGateways(ctx)
	if err != nil {
		coverage.Warnings = append(coverage.Warnings, fmt.Sprintf("gateways may be missing: %v", err))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, gateway := range gateways {
		if gateway.ID() == c.endpoint.ID() {
			continue
		}
		calls.Go(func() {
			c.endpoint.SetPeer(transport.PeerInfo{ID: gateway.ID(), Role: wire.RoleGateway, Address: gateway.Address})
			report, err := transport.CallJSON[Report](ctx, c.endpoint.To(gateway.ID()), transport.LaneBulk, method, query)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				coverage.Warnings = append(coverage.Warnings, fmt.Sprintf("%s did not answer: %v", gateway.Name, err))
				return
			}
			reports, coverage.Gateways = append(reports, report), append(coverage.Gateways, gateway.Name)
		})
	}
	calls.Wait()
	slices.Sort(coverage.Gateways)
	slices.Sort(coverage.Warnings)
	return reports, coverage
}

// listGateways returns the previous list together with any error.
func (c *Collector) listGateways(ctx context.Context) ([]placement.Gateway, error) {
	if err := c.endpoint.GetClusterVersion().Require(wire.ClusterVersion5, "a report of all gateways"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	gateways, err := c.controller.ListGateways(ctx)
	if err != nil {
		return *cmp.Or(c.gateways.Load(), &gateways), fmt.Errorf("list the gateways: %w", err)
	}
	c.gateways.Store(&gateways)
	return gateways, nil
}
