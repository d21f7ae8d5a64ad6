package values

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/wal"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	// ReferenceBytes is the encoded size of a Reference.
	ReferenceBytes = 8 + 8 + 4
	// ReferenceMemoryDivisor limits buffered references to this fraction of the memory. Beyond it,
	// those of a file go to the disk in writes of referenceWriteBytes.
	ReferenceMemoryDivisor = 512
	referenceWriteBytes    = 32 << 10
)

// ErrInvalidReferences means that the references must be collected again from the whole index.
var ErrInvalidReferences = errors.New("the references to a file are unreadable or inconsistent")

// Reference says that an index entry has begun or ceased to point at a payload.
type Reference struct {
	Address Address
	// Rank follows the order of the keys, whose first bytes are random.
	Rank uint64
	// Length is negative if the entry was replaced, deleted or fenced.
	Length int32
}

func (r Reference) getSign() int64 { return int64(cmp.Compare(r.Length, 0)) }

// comparePayloads orders by address, and then by descending length without its sign.
func comparePayloads(a, b Reference) int {
	if a.Address != b.Address {
		return cmp.Compare(a.Address, b.Address)
	}
	return cmp.Compare(max(b.Length, -b.Length), max(a.Length, -a.Length))
}

// FileID names a pack, or else a segment of the log.
type FileID struct {
	pack    *pack
	Segment wal.SegmentID
}

// FindFile returns the file that holds the payload at address.
func (s *Store) FindFile(address Address) FileID {
	if source := s.findSource(address.GetSegment()); source.pack != nil {
		return FileID{pack: source.pack}
	}
	return FileID{Segment: address.GetSegment()}
}

// referenceLog holds the references to one file. The first writtenBytes are in the temporary file at path.
type referenceLog struct {
	liveBytes, liveCount int64
	path                 string
	writtenBytes         int64
	writtenChecksum      uint32
	buffered             []byte
}

// ReferenceTable knows the live payloads of each file, so that compaction need not read the index.
// It does not survive a restart, so no crash can leave it behind the index.
type ReferenceTable struct {
	store                           *Store
	logs                            map[FileID]*referenceLog
	bufferedBytes, maxBufferedBytes int64
	// hasWriteFailed keeps references in memory until the next pass, as a full disk requires.
	hasWriteFailed bool
}

// NewReferenceTable returns an empty table for the files of store.
func NewReferenceTable(store *Store) *ReferenceTable {
	return &ReferenceTable{store: store, logs: make(map[FileID]*referenceLog)}
}

// BeginPass sizes the buffers for a node with memoryBytes, and lets writes to the disk resume after a failure.
func (t *ReferenceTable) BeginPass(memoryBytes int64) {
	t.maxBufferedBytes, t.hasWriteFailed = memoryBytes/ReferenceMemoryDivisor, false
}

// Reset forgets all references, and removes their temporary files.
func (t *ReferenceTable) Reset() {
	for file := range t.logs {
		t.removeLog(file)
	}
}

// GetLiveBytes returns the referenced bytes of each file that has any.
func (t *ReferenceTable) GetLiveBytes() map[FileID]int64 {
	liveBytes := make(map[FileID]int64)
	for file, log := range t.logs {
		if log.liveBytes != 0 {
			liveBytes[file] = log.liveBytes
		}
	}
	return liveBytes
}

// AddReference records that an index entry has begun or ceased to point at a payload.
func (t *ReferenceTable) AddReference(added Reference) {
	if added.Length == 0 {
		return
	}
	file := t.store.FindFile(added.Address)
	log := t.logs[file]
	if log == nil {
		log = new(referenceLog)
		t.logs[file] = log
	}
	log.liveBytes += int64(added.Length)
	log.liveCount += added.getSign()
	log.buffered = wire.AppendUint32(wire.AppendUint64(wire.AppendUint64(log.buffered, uint64(added.Address)), added.Rank), uint32(added.Length))
	t.bufferedBytes += ReferenceBytes
	if t.bufferedBytes > t.maxBufferedBytes && int64(len(log.buffered)) >= min(referenceWriteBytes, t.maxBufferedBytes) && !t.hasWriteFailed {
		if err := t.writeBuffered(log); err != nil {
			t.store.logger.Warn("references to values stay in memory, because writing them failed", "error", err)
			t.hasWriteFailed = true
		}
	}
}

func (t *ReferenceTable) writeBuffered(log *referenceLog) error {
	if log.path == "" {
		log.path = t.store.temporary.NewPath()
	}
	file, err := t.store.fs.OpenReadWrite(log.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	sizeBytes := int64(len(log.buffered))
	if _, err = file.WriteAt(log.buffered, log.writtenBytes); err == nil {
		err = t.store.scheduler.Run(context.Background(), iosched.Reclaim, len(log.buffered), func() error {
			_, err := file.SyncTo(log.writtenBytes + sizeBytes) // This only starts the writeback.
			return err
		})
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	log.writtenChecksum = fileio.UpdateChecksum(log.writtenChecksum, log.buffered)
	log.writtenBytes, log.buffered, t.bufferedBytes = log.writtenBytes+sizeBytes, nil, t.bufferedBytes-sizeBytes
	return nil
}

func (t *ReferenceTable) readLog(log *referenceLog) ([]Reference, error) {
	encoded := make([]byte, log.writtenBytes, log.writtenBytes+int64(len(log.buffered)))
	if len(encoded) > 0 {
		file, err := t.store.fs.Open(log.path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(fileio.ReadFullAt(file, 0, encoded), file.Close()); err != nil {
			return nil, err
		}
		if fileio.ComputeChecksum(encoded) != log.writtenChecksum {
			return nil, fmt.Errorf("checksum mismatch in %s", log.path)
		}
	}
	decoder := wire.NewDecoder(append(encoded, log.buffered...))
	references := make([]Reference, decoder.Remaining()/ReferenceBytes)
	for index := range references {
		references[index] = Reference{Address: Address(decoder.Uint64()), Rank: decoder.Uint64(), Length: int32(decoder.Uint32())}
	}
	return references, nil
}

// listLive returns the references to file that have not been removed. It fails with
// ErrInvalidReferences unless each removal matches an addition.
func (t *ReferenceTable) listLive(file FileID, pacer *iosched.Pacer) ([]Reference, error) {
	log := t.logs[file]
	if log == nil {
		return nil, nil
	}
	references, err := t.readLog(log)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrInvalidReferences, err.Error())
	}
	sortPaced(pacer, references, func(a, b Reference) int { return cmp.Or(comparePayloads(a, b), cmp.Compare(b.Length, a.Length)) })
	live := references[:0]
	for _, next := range references {
		switch last := len(live) - 1; {
		case next.Length > 0:
			live = append(live, next)
		case last >= 0 && comparePayloads(live[last], next) == 0:
			live = live[:last]
		default:
			return nil, fmt.Errorf("%w: %d bytes at address %#x were removed but never added", ErrInvalidReferences, -next.Length, next.Address)
		}
	}
	return live, nil
}

func (t *ReferenceTable) removeLog(file FileID) {
	log := t.logs[file]
	if log == nil {
		return
	}
	delete(t.logs, file)
	t.bufferedBytes -= int64(len(log.buffered))
	if log.path != "" {
		_ = t.store.fs.Remove(log.path) // The next start removes temporary files.
	}
}
