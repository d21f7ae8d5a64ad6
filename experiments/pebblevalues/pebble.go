package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
)

// pebbleStore writes through the memtable: values inline, values separated into
// blob files, or only pointers into the log. The last never frees the log, so it
// shows the cost of the index alone.
type pebbleStore struct {
	database      *pebble.DB
	log           *wal.Log
	holdsPointers bool
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openPebbleStore(directory, design string, log *wal.Log, cacheBytes int64) *pebbleStore {
	options := &pebble.Options{
		Logger:     quietLogger{pebble.DefaultLogger},
		DisableWAL: true, CacheSize: cacheBytes + 128<<20, FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, L0StopWritesThreshold: 32, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	switch design {
	case "pebble-blobs":
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{
				Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.4,
			}
		}
	case "pebble-inline", "pebble-pointers":
	default:
		exitOnError(fmt.Errorf("unknown design %q", design))
	}
	database, err := pebble.Open(directory, options)
	exitOnError(err)
	return &pebbleStore{database: database, log: log, holdsPointers: design == "pebble-pointers"}
}

func (s *pebbleStore) apply(writes []write) (err error) {
	batch := s.database.NewBatch()
	var pointer []byte
	for index := 0; index < len(writes) && err == nil; index++ {
		value := writes[index].value
		if s.holdsPointers {
			location := wal.NewLocation(writes[index].address, 0, value)
			pointer = wire.AppendUint32(wire.AppendUint32(pointer[:0], uint32(location.Segment)), location.Offset)
			pointer = wire.AppendUint32(wire.AppendUint32(pointer, location.Length), location.Checksum)
			value = pointer
		}
		err = batch.Set(writes[index].name[:], value, nil)
	}
	return errors.Join(err, batch.Commit(pebble.NoSync), batch.Close())
}

func (s *pebbleStore) flush() error { return s.database.Flush() }

func (s *pebbleStore) reclaim() (err error) {
	for _, segment := range s.log.ListSegments() {
		if segment.IsRetired && !s.holdsPointers {
			err = errors.Join(err, s.log.Free(segment.ID))
		}
	}
	return err
}

func (s *pebbleStore) get(name *recordName, scratch *[]byte) ([]byte, error) {
	value, closer, err := s.database.Get(name[:])
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	if !s.holdsPointers {
		*scratch = append((*scratch)[:0], value...)
		return *scratch, nil
	}
	pointer := wire.NewDecoder(value)
	return s.log.Read(wal.Location{
		Segment: wal.SegmentID(pointer.Uint32()), Offset: pointer.Uint32(), Length: pointer.Uint32(), Checksum: pointer.Uint32(),
	})
}

func (s *pebbleStore) close() error { return s.database.Close() }
