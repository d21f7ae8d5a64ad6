package multiraft

import (
	"cmp"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/replication/transport"
)

// Config configures a Host. Only Directory and Endpoint are required.
type Config struct {
	// Directory holds the log and the markers of absent peers. It is created if missing.
	Directory string
	// Endpoint carries the host's messages. It serves one open host at a time.
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	// StoresValues means that state machines keep Entry.Location, and free
	// retired segments themselves. Otherwise the host frees them.
	StoresValues bool
	// FS defaults to the operating system's filesystem.
	FS vfs.FS
	// SegmentBytes is the size at which a segment is closed: 64 MiB by default.
	SegmentBytes int64
	// MaxRetainedBytes bounds the log that is kept so that lagging replicas
	// need no snapshot: 64 segments by default. While no replica lags, a
	// sixteenth of it is kept. Without StoresValues, a leader exceeds the bound by up
	// to the size of a snapshot, until its recipient has caught up.
	MaxRetainedBytes int64
}

func (c Config) withDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.FS == nil {
		c.FS = vfs.Default
	}
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.MaxRetainedBytes = cmp.Or(c.MaxRetainedBytes, 64*c.SegmentBytes)
	return c
}
