package node

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/connlimit"
)

const (
	maxMetricsConnections = 64
	maxMetricsHeaderBytes = 16 << 10
	metricsReadTimeout    = 10 * time.Second
	// A profile extends metricsWriteTimeout by its own duration.
	metricsWriteTimeout = time.Minute
	// metricsIdleTimeout exceeds common scrape intervals.
	metricsIdleTimeout = 2 * time.Minute
)

// readiness answers /readyz with the value that the role last stored, until the
// node begins to stop.
type readiness struct {
	atomic.Bool
	isStopping atomic.Bool
	// admissionError is set while the node waits for the key nodes to admit it.
	admissionError atomic.Pointer[error]
	// watcher is set on a gateway, which is unready while its clock is an outlier.
	watcher atomic.Pointer[placement.Watcher]
	// monitor is set on a gateway, which is unready while it is impaired.
	monitor atomic.Pointer[peerhealth.Monitor]
}

func (r *readiness) isReady() bool {
	if monitor := r.monitor.Load(); monitor != nil && monitor.GetImpairment() != "" {
		return false
	}
	watcher := r.watcher.Load()
	return r.Load() && !r.isStopping.Load() && (watcher == nil || !watcher.IsClockOutlier())
}

func (r *readiness) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	if !r.isReady() {
		reason := "not ready"
		if err := r.admissionError.Load(); err != nil {
			reason += ": " + (*err).Error()
		}
		http.Error(writer, reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// serveMetrics serves the endpoints for monitoring until stop is called.
func (n *instance) serveMetrics() (stop func(), err error) {
	if n.MetricsAddress == "" {
		return func() {}, nil
	}
	listener, err := n.Environment.Listen(n.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for metrics: %w", err)
	}
	n.metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shredstore_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the node's certificate expires.",
		}, func() float64 { return float64(max(n.credentials.GetCertificateStatus().ExpiresAt.Unix(), 0)) }))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}))
	mux.Handle("GET /readyz", &n.readiness)
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.Handle("GET /debug/pprof/", restrictToLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", restrictToLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", restrictToLoopback(pprof.Trace))
	server := newMetricsServer(mux)
	go func() { _ = server.Serve(listener) }() // returns ErrServerClosed after stop
	return func() { _ = server.Close() }, nil
}

func newMetricsServer(handler http.Handler) *http.Server {
	connections := &connlimit.Set{MaxCount: maxMetricsConnections}
	return &http.Server{
		Handler: handler, MaxHeaderBytes: maxMetricsHeaderBytes,
		ReadTimeout: metricsReadTimeout, WriteTimeout: metricsWriteTimeout, IdleTimeout: metricsIdleTimeout,
		ConnState: func(connection net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew, http.StateActive:
				connections.Touch(connection)
			case http.StateClosed, http.StateHijacked:
				connections.Remove(connection)
			case http.StateIdle:
			}
		},
	}
}

// restrictToLoopback keeps other hosts from starting costly profiles.
func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if remote, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !remote.Addr().IsLoopback() {
			http.Error(writer, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}
