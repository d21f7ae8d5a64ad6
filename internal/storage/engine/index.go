package engine

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

var errUnsupportedVersion = errors.New("written by another release")

const (
	// compactedSublevelCount is the number of overlapping flushes at which level 0 is compacted.
	compactedSublevelCount = 4
	// baseLevelBytes limits the level below level 0. Keys are random, so each compaction of level 0 rewrites
	// all of that level, however little was flushed. See journal/disk-bytes.md.
	baseLevelBytes = 128 << 20
)

func newIndexOptions(config Config, getCompactionUrgency func() float64) *pebble.Options {
	const bloomBitsPerKey, maxCompactions = 10, 3
	scheduledFS := schedulingFS{FS: config.FS, scheduler: config.Scheduler, getUrgency: getCompactionUrgency}
	options := &pebble.Options{
		FS:                 durable.NewPebbleFS(durable.NewReservingFS(scheduledFS, config.OnFailure)),
		Logger:             indexLogger{config.Logger, config.Exit},
		CacheSize:          config.IndexCacheBytes,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Every change arrives as an ingested table, so the memtable stays empty.
		DisableWAL:                 true,
		MemTableSize:               256 << 10,
		L0CompactionThreshold:      2 * compactedSublevelCount,
		L0StopWritesThreshold:      math.MaxInt32,
		LBaseMaxBytes:              baseLevelBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, maxCompactions },
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			config.OnFailure(fmt.Errorf("index table %s: %w", info.Path, wire.ErrCorrupt))
		}},
	}
	// Deleting the inputs of a compaction at once would stall the log behind their discards.
	options.TargetByteDeletionRate = 32 << 20
	options.TargetFileSizes[0] = 16 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	// A block holds about the entries of a typical user, so a listing reads one or two in each level.
	options.Levels[0].BlockSize = 16 << 10
	// schedulingFS does the writeback and the readahead of compactions.
	options.BytesPerSync = math.MaxInt32
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	// Keys and checksums are random, so blocks do not compress.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Scans must not trigger read-driven compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	return options
}

// classifyOpenError marks as corruption every failure to load the index that the
// operating system did not cause. Pebble does not mark all of them.
func classifyOpenError(err error) error {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	if (isSystemError && errno != syscall.ENOENT) || errors.Is(err, errUnsupportedVersion) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.ErrCorrupt, err)
}

type indexLogger struct {
	logger *slog.Logger
	exit   func(status int)
}

func (l indexLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("index event", "detail", fmt.Sprintf(format, arguments...))
}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("index error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it, with its locks held, when it cannot
// write its manifest, and can neither continue nor be closed afterwards. A full
// disk does not get here; see durable.NewReservingFS.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("the index cannot be written, so the node exits", "detail", fmt.Sprintf(format, arguments...))
	if l.exit != nil {
		l.exit(1)
	}
	os.Exit(1)
}
