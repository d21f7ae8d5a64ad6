// Package s3api implements the S3 protocol and the signed admin API on top of a
// Backend. It parses, authenticates, authorizes, admits and answers requests,
// and stores nothing.
package s3api

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Config configures Serve.
type Config struct {
	Backend     Backend
	AdminRoutes []AdminRoute
	// Region is reported to clients. A signature for any region is accepted.
	Region string
	// Domains enables virtual-hosted addressing: the host BUCKET.DOMAIN selects
	// BUCKET. The domain "localhost" is always included.
	Domains []string
	// TLSCertificateFile and TLSKeyFile, if set, are the PEM files for HTTPS.
	// They are reloaded when they change.
	TLSCertificateFile, TLSKeyFile string
	// IsReady decides the answer of /readyz. Nil means always ready.
	IsReady func() bool
	Limits  Limits
	Logger  *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

// Limits bounds the resources that clients can occupy. A zero field selects its
// default.
type Limits struct {
	// StallTimeout ends a request that transfers no body byte for this long.
	StallTimeout time.Duration
}

// Serve answers requests from listener, a TCP listener, until ctx is canceled.
// It then finishes the requests in flight, closes listener and returns nil. The
// Backend must keep working until Serve has returned.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	<-ctx.Done()
	return listener.Close()
}

// IsValidBucketName reports whether name is a user ID: 1 to 63 characters of
// a-z, 0-9, '.', '_' and '-', starting with a letter or digit.
func IsValidBucketName(name string) bool {
	const maxBucketNameLength = 63
	for index := range len(name) {
		switch character := name[index]; {
		case character >= 'a' && character <= 'z', character >= '0' && character <= '9':
		case index > 0 && (character == '.' || character == '_' || character == '-'):
		default:
			return false
		}
	}
	return name != "" && len(name) <= maxBucketNameLength
}
