package s3api

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// Config configures Serve.
type Config struct {
	Backend model.Backend
	// ServesInSteps means that the PutObject, GetObject and DeleteObject of Backend accept a steps.Context.
	ServesInSteps bool
	AdminRoutes   []model.AdminRoute
	// Region is reported to clients. A signature for any region is accepted.
	Region string
	// Domains enables virtual-hosted addressing: the host BUCKET.DOMAIN selects
	// BUCKET. The domain "localhost" is always included.
	Domains []string
	// TLSCertificateFile and TLSKeyFile, if set, are the PEM files for HTTPS.
	// They are reloaded when they change.
	TLSCertificateFile, TLSKeyFile string
	// TrustedProxies are the addresses whose X-Forwarded-For header is believed.
	TrustedProxies []netip.Prefix
	// IsReady decides the answer of /readyz. Nil means always ready.
	IsReady func() bool
	// Clock gives the time at which a request is received.
	Clock *clock.Clock
	// GetGrantTime returns the time by which presigned URLs, forms and temporary credentials expire. Nil selects the local time.
	GetGrantTime func() time.Time
	// CheckWritable, unless it is nil, returns the error with which S3 operations other than reads are refused.
	CheckWritable func() error
	// DrainDelay is how long a stopping server still accepts connections while
	// /readyz fails, so that a load balancer can notice. It is zero because it delays
	// every stop. Set it behind a load balancer (journal/http-front-end.md).
	DrainDelay time.Duration
	Limits     Limits
	// Memory is shared with Backend. Nil selects one of the default size.
	Memory *admission.Memory
	Logger *slog.Logger
	// Metrics and Traces may be nil.
	Metrics prometheus.Registerer
	Traces  *tracing.Recorder
}

// Limits bounds the resources that clients can occupy. A zero field selects its
// default.
type Limits struct {
	// MaxConnections bounds open connections. Default 32768, or three quarters
	// of the file descriptor limit if that is less.
	MaxConnections int
	// ClientTimeout is how far a client may fall behind 1 KiB/s. Default 20 s.
	ClientTimeout time.Duration
	// StallTimeout ends a request whose backend makes no progress. Default 10 s.
	StallTimeout time.Duration
	// KeepAliveDelay is the age at which a large copy or completion starts its response. Default 3 s.
	KeepAliveDelay time.Duration
	// ShutdownTimeout bounds the wait for requests in flight. Default 60 s.
	ShutdownTimeout time.Duration
}

func (l Limits) withDefaults() Limits {
	return Limits{
		MaxConnections:  cmp.Or(l.MaxConnections, computeConnectionLimit()),
		ClientTimeout:   cmp.Or(l.ClientTimeout, 20*time.Second),
		StallTimeout:    cmp.Or(l.StallTimeout, 10*time.Second),
		KeepAliveDelay:  cmp.Or(l.KeepAliveDelay, 3*time.Second),
		ShutdownTimeout: cmp.Or(l.ShutdownTimeout, time.Minute),
	}
}

// computeConnectionLimit leaves file descriptors for connections to other nodes.
func computeConnectionLimit() int {
	const maxConnections = 32768
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return maxConnections
	}
	return int(min(maxConnections, descriptors.Cur/4*3))
}

// Serve answers requests from listener, a TCP listener, until ctx is canceled.
// It then finishes the requests in flight, closes listener and returns nil. The
// Backend must keep working until Serve has returned.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	handler := NewHandler(ctx, config)
	limits := handler.config.Limits
	serverConfig := httpserver.Config{
		Handler:         handler,
		Clock:           config.Clock,
		Logger:          handler.config.Logger,
		MaxConnections:  limits.MaxConnections,
		ClientTimeout:   limits.ClientTimeout,
		IsBusy:          handler.config.Memory.IsNearlyFull,
		StallTimeout:    limits.StallTimeout,
		DrainDelay:      config.DrainDelay,
		ShutdownTimeout: limits.ShutdownTimeout,
	}
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		var err error
		serverConfig.TLS, err = httpserver.NewTLSConfig(config.TLSCertificateFile, config.TLSKeyFile, serverConfig.Logger)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
	}
	registerGauge(config.Metrics, "certificate_expiry_timestamp_seconds", "Unix time at which the served TLS certificate chain expires; 0 without TLS.",
		func() int64 { return getCertificateExpiry(serverConfig.TLS) })
	server := httpserver.New(serverConfig)
	registerGauge(config.Metrics, "connections", "Open client connections.", func() int64 { return int64(server.CountConnections()) })
	return server.Serve(ctx, listener)
}
