package database

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/harbornote/shredstore/internal/wire"
)

const (
	memTableBytes = 128 << 20
	// cacheBytes includes the memtables, which Pebble charges to the cache. The
	// rest holds the filters and indexes of 40 million keys several times over.
	cacheBytes      = 768 << 20
	bloomBitsPerKey = 12
	maxCompactions  = 3
)

// newOptions tunes Pebble for uniformly random keys and point reads. See
// journal/key-database.md.
func newOptions(logger *slog.Logger, onCorruption func(error)) *pebble.Options {
	options := &pebble.Options{
		Logger:                      pebbleLogger{logger},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 3,
		L0CompactionThreshold:       8,
		// A stalled write would stall the lookups that wait for it.
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              1 << 30,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactions },
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			onCorruption(fmt.Errorf("key database table %s: %w", info.Path, wire.ErrCorrupt))
		}},
	}
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Uniform lookups would otherwise trigger compactions of every table.
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("key database", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("key database failure", "error", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("key database: " + fmt.Sprintf(format, arguments...))
}
