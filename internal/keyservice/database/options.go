package database

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	// cacheBytes holds the filters and indexes of 40 million keys several times over.
	cacheBytes = 384 << 20
	tableBytes = 64 << 20
	// Pebble compacts at half as many sublevels, and then rewrites the whole next level.
	// Keys and pages are read from memory, so a deep level 0 costs little (journal/pipelined-creations.md).
	minL0CompactionThreshold = 32
	bloomBitsPerKey          = 12
	maxCompactions           = 3
	failureBackoff           = 250 * time.Millisecond
)

// newOptions tunes Pebble for uniformly random keys and point reads. See
// journal/key-database.md.
func newOptions(config Config) *pebble.Options {
	hasFailed := new(atomic.Bool)
	options := &pebble.Options{
		FS:                 backoffFS{durable.NewPebbleFS(cmp.Or(config.FS, vfs.Default)), hasFailed},
		Logger:             pebbleLogger{config.Logger, hasFailed, config.Exit},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		CacheSize:          cacheBytes,
		// Replicas receive the same writes, and should not all compact at once.
		L0CompactionThreshold: minL0CompactionThreshold + rand.N(minL0CompactionThreshold/2),
		// A stalled write would stall the lookups that wait for it.
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              1 << 30,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactions },
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			config.OnCorruption(fmt.Errorf("key database table %s: %w", info.Path, wire.ErrCorrupt))
		}},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = tableBytes
	}
	options.Levels[0].IndexBlockSize = 1 << 20 // One index level per table.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Uniform lookups would otherwise trigger compactions of every table.
	options.Experimental.ReadSamplingMultiplier = -1
	// In a sparse tree, a wave's tables of users are mostly deletions, and each flush would
	// trigger a compaction. Scans of users are served from memory, so they skip no deletions.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	// Without a write-ahead log, a table that waited behind a memtable would not be durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.EnsureDefaults()
	return options
}

// backoffFS delays the first new file after a failure. Pebble itself retries a
// failed flush or compaction at once, thousands of times a second on a full disk.
type backoffFS struct {
	vfs.FS
	hasFailed *atomic.Bool
}

func (f backoffFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.hasFailed.Swap(false) {
		time.Sleep(failureBackoff)
	}
	return f.FS.Create(name, category)
}

type pebbleLogger struct {
	logger    *slog.Logger
	hasFailed *atomic.Bool
	exit      func(status int)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("key database", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.hasFailed.Store(true)
	l.logger.Error("key database failure", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it, holding its locks, when a write to its
// MANIFEST fails, so only a new process can open the database again. A full disk does not get here; see
// durable.NewReservingFS.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("the key database cannot continue; exiting", "error", fmt.Sprintf(format, arguments...))
	if l.exit != nil {
		l.exit(1)
	}
	os.Exit(1)
}
