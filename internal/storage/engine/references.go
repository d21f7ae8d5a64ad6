package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	referenceBytes = 8 + 8 + 4
	// Once references take 1/referenceMemoryDivisor of the memory, those of a file go to the disk
	// in writes of referenceWriteBytes.
	referenceMemoryDivisor = 512
	referenceWriteBytes    = 32 << 10
)

// errInvalidReferences means that the references must be collected again from the whole index.
var errInvalidReferences = errors.New("the references to a file are unreadable or inconsistent")

// reference says that an index entry has begun or ceased to point at a payload.
type reference struct {
	address Address
	// rank follows the order of the keys, whose first bytes are random.
	rank uint64
	// length is negative if the entry was replaced, deleted or fenced.
	length int32
}

// newReference returns the reference of item. sign is 1 for an added entry and -1 for a removed one.
func newReference(item *Item, sign int64) reference {
	var prefix [8]byte
	copy(prefix[:4], item.User[:])
	copy(prefix[4:], item.Key)
	return reference{
		address: item.Pointer.Address, rank: uint64(item.Kind)<<63 | binary.BigEndian.Uint64(prefix[:])>>1,
		length: int32(sign) * int32(item.Pointer.GetLength(true)),
	}
}

func (r reference) getSign() int64 { return int64(cmp.Compare(r.length, 0)) }

// comparePayloads orders by address, and then by descending length without its sign.
func comparePayloads(a, b reference) int {
	if a.address != b.address {
		return cmp.Compare(a.address, b.address)
	}
	return cmp.Compare(max(b.length, -b.length), max(a.length, -a.length))
}

// fileID names a pack, or else a segment of the log.
type fileID struct {
	pack    *pack
	segment wal.SegmentID
}

func (s *valueStore) findFile(address Address) fileID {
	if source := s.findSource(address.getSegment()); source.pack != nil {
		return fileID{pack: source.pack}
	}
	return fileID{segment: address.getSegment()}
}

// referenceLog holds the references to one file. The first writtenBytes are in the temporary file at path.
type referenceLog struct {
	liveBytes, liveCount int64
	path                 string
	writtenBytes         int64
	writtenChecksum      uint32
	buffered             []byte
}

// referenceTable knows the live payloads of each file, so that compaction need not read the index.
// It does not survive a restart, so no crash can leave it behind the index.
type referenceTable struct {
	engine                          *Engine
	logs                            map[fileID]*referenceLog
	bufferedBytes, maxBufferedBytes int64
	// hasWriteFailed keeps references in memory until the next pass, as a full disk requires.
	hasWriteFailed bool
}

func (t *referenceTable) addReference(added reference) {
	if added.length == 0 {
		return
	}
	file := t.engine.values.findFile(added.address)
	log := t.logs[file]
	if log == nil {
		log = new(referenceLog)
		t.logs[file] = log
	}
	log.liveBytes += int64(added.length)
	log.liveCount += added.getSign()
	log.buffered = wire.AppendUint32(wire.AppendUint64(wire.AppendUint64(log.buffered, uint64(added.address)), added.rank), uint32(added.length))
	t.bufferedBytes += referenceBytes
	if t.bufferedBytes > t.maxBufferedBytes && int64(len(log.buffered)) >= min(referenceWriteBytes, t.maxBufferedBytes) && !t.hasWriteFailed {
		if err := t.writeBuffered(log); err != nil {
			t.engine.config.Logger.Warn("references to values stay in memory, because writing them failed", "error", err)
			t.hasWriteFailed = true
		}
	}
}

func (t *referenceTable) writeBuffered(log *referenceLog) error {
	if log.path == "" {
		log.path = t.engine.newTemporaryPath()
	}
	file, err := t.engine.config.FS.OpenReadWrite(log.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sizeBytes := int64(len(log.buffered))
	if _, err = file.WriteAt(log.buffered, log.writtenBytes); err == nil {
		err = t.engine.config.Scheduler.Run(context.Background(), iosched.Reclaim, len(log.buffered), func() error {
			_, err := file.SyncTo(log.writtenBytes + sizeBytes) // This only starts the writeback.
			return err
		})
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	log.writtenChecksum = crc32.Update(log.writtenChecksum, castagnoli, log.buffered)
	log.writtenBytes, log.buffered, t.bufferedBytes = log.writtenBytes+sizeBytes, nil, t.bufferedBytes-sizeBytes
	return nil
}

func (t *referenceTable) readLog(log *referenceLog) ([]reference, error) {
	encoded := make([]byte, log.writtenBytes, log.writtenBytes+int64(len(log.buffered)))
	if len(encoded) > 0 {
		file, err := t.engine.config.FS.Open(log.path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(readFullAt(file, 0, encoded), file.Close()); err != nil {
			return nil, err
		}
		if computeChecksum(encoded) != log.writtenChecksum {
			return nil, fmt.Errorf("checksum mismatch in %s", log.path)
		}
	}
	decoder := wire.NewDecoder(append(encoded, log.buffered...))
	references := make([]reference, decoder.Remaining()/referenceBytes)
	for index := range references {
		references[index] = reference{address: Address(decoder.Uint64()), rank: decoder.Uint64(), length: int32(decoder.Uint32())}
	}
	return references, nil
}

// listLive returns the references to file that have not been removed. It fails with
// errInvalidReferences unless each removal matches an addition.
func (t *referenceTable) listLive(file fileID) ([]reference, error) {
	log := t.logs[file]
	if log == nil {
		return nil, nil
	}
	references, err := t.readLog(log)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", errInvalidReferences, err.Error())
	}
	slices.SortFunc(references, func(a, b reference) int { return cmp.Or(comparePayloads(a, b), cmp.Compare(b.length, a.length)) })
	live := references[:0]
	for _, next := range references {
		switch last := len(live) - 1; {
		case next.length > 0:
			live = append(live, next)
		case last >= 0 && comparePayloads(live[last], next) == 0:
			live = live[:last]
		default:
			return nil, fmt.Errorf("%w: %d bytes at address %#x were removed but never added", errInvalidReferences, -next.length, next.address)
		}
	}
	return live, nil
}

func (t *referenceTable) removeLog(file fileID) {
	log := t.logs[file]
	if log == nil {
		return
	}
	delete(t.logs, file)
	t.bufferedBytes -= int64(len(log.buffered))
	if log.path != "" {
		_ = t.engine.config.FS.Remove(log.path) // The next start removes temporary files.
	}
}
