package state

import (
	"context"
	"encoding/binary"
	"iter"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const (
	exportChunkBytes = 4 << 20
	// A large state is exported in ranges of rangeUserCount users, which fill a little less
	// than rangeChunkCount chunks. Up to exportWorkerCount ranges are read at a time.
	rangeUserCount    = 160_000
	rangeChunkCount   = 4
	exportWorkerCount = 6
)

// Export passes emit every record of snapshot in key order, in chunks of at most about 4 MiB, which it may keep.
func Export(snapshot keytree.Store, emit func(chunk []byte) error) error {
	progress, _, err := readFixed[Progress](snapshot, []byte{progressPrefix})
	if err != nil {
		return err
	}
	return exportRanges(snapshot, listExportBounds(progress.UserCount/rangeUserCount), emit)
}

// listExportBounds splits the users into userRangeCount ranges. The first one starts with
// the first record of the state, and the last one ends with the last.
func listExportBounds(userRangeCount uint64) [][]byte {
	bounds := [][]byte{{0}}
	for index := uint64(1); index < userRangeCount; index++ {
		bounds = append(bounds, binary.BigEndian.AppendUint32([]byte{keytree.UserRecordPrefix}, uint32(index<<32/userRangeCount)))
	}
	return append(bounds, []byte{progressPrefix + 1})
}

// exportedRange is a range that is being read. err is valid once chunks is closed.
type exportedRange struct {
	chunks chan []byte
	err    error
}

func exportRanges(snapshot keytree.Store, bounds [][]byte, emit func(chunk []byte) error) error {
	if len(bounds) == 2 {
		return exportRange(snapshot, bounds[0], bounds[1], emit)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	// Each finished range adds a worker. The exports of a new leader would otherwise start with all its cores.
	workerCount := 0
	for reading := []*exportedRange(nil); len(bounds) > 1 || len(reading) > 0; reading = reading[1:] {
		workerCount = min(workerCount+1, exportWorkerCount)
		for ; len(bounds) > 1 && len(reading) < workerCount; bounds = bounds[1:] {
			next, lower, upper := &exportedRange{chunks: make(chan []byte, rangeChunkCount)}, bounds[0], bounds[1]
			reading = append(reading, next)
			workers.Go(func() { next.readChunks(ctx, snapshot, lower, upper) })
		}
		for chunk := range reading[0].chunks {
			if err := emit(chunk); err != nil {
				return err
			}
		}
		if err := reading[0].err; err != nil {
			return err
		}
	}
	return nil
}

func (r *exportedRange) readChunks(ctx context.Context, snapshot keytree.Store, lower, upper []byte) {
	defer close(r.chunks)
	r.err = exportRange(snapshot, lower, upper, func(chunk []byte) error {
		select {
		case r.chunks <- chunk:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
}

func exportRange(snapshot keytree.Store, lower, upper []byte, emit func(chunk []byte) error) error {
	const smallChunkBytes, chunkSlackBytes = 256 << 10, 64 << 10
	var chunk []byte
	err := snapshot.Scan(lower, upper, func(key, value []byte) error {
		if len(chunk) >= exportChunkBytes {
			if err := emit(chunk); err != nil {
				return err
			}
			chunk = nil
		}
		if len(chunk) >= smallChunkBytes && cap(chunk) < exportChunkBytes {
			chunk = append(make([]byte, 0, exportChunkBytes+chunkSlackBytes), chunk...)
		}
		chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
		return nil
	})
	if err != nil {
		return err
	}
	return emit(chunk)
}

// DecodeChunk returns the records of an exported chunk, which they alias.
func DecodeChunk(chunk []byte) ([]keytree.Write, error) {
	const typicalRecordBytes = 90
	records := make([]keytree.Write, 0, len(chunk)/typicalRecordBytes)
	decoder := wire.NewDecoder(chunk)
	for decoder.Remaining() > 0 {
		records = append(records, keytree.Write{Key: decoder.Bytes(), Value: decoder.Bytes()})
	}
	return records, decoder.Err()
}

// bulkStore is a Store that imports sorted records faster than it writes them.
type bulkStore interface {
	Import(ctx context.Context, produce func(add func([]keytree.Write) error) error) error
}

// Import fills store with the exported chunks, which it may keep. A store without an Import method must be empty.
func Import(ctx context.Context, store Store, chunks iter.Seq2[[]byte, error]) error {
	produce := func(add func([]keytree.Write) error) error {
		for chunk, err := range chunks {
			var records []keytree.Write
			if err == nil {
				records, err = DecodeChunk(chunk)
			}
			if err == nil {
				err = add(records)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	if bulk, isBulk := store.(bulkStore); isBulk {
		return bulk.Import(ctx, produce)
	}
	return produce(store.Write)
}
