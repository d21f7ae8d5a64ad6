package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// VerifyDirectory returns wire.ErrCorrupt if the log in directory lacks a segment
// or a synced batch that a node would replay. It modifies nothing.
func VerifyDirectory(directory string) error {
	data, err := readFile(vfs.Default, filepath.Join(directory, manifestFileName), nil)
	if err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
	}
	stored, err := decodeManifest(data)
	if err != nil {
		return err
	}
	replayer := segmentReplayer{logID: stored.LogID, nextSequence: stored.FirstSequence, replay: func(Address, []byte) error { return nil }}
	for id := stored.FirstSegment; id <= stored.LastSegment; id++ {
		if data, err = readFile(vfs.Default, filepath.Join(directory, formatSegmentName(id, segmentSuffix)), data); err != nil {
			return fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
		}
		if err := replayer.replaySegment(id, data); err != nil {
			return err
		}
	}
	return nil
}

// FindDamagedSegment reads the unretired segments from the device, and returns the first one that lacks a synced
// batch, or zero. It replaces a manifest that is damaged.
func (l *Log) FindDamagedSegment() (SegmentID, error) {
	endSequence, stored := l.syncedSequence.Load()+1, l.manifest.get()
	data, err := readFile(l.config.FS, l.config.FS.PathJoin(l.config.Directory, manifestFileName), nil)
	if _, decodingErr := decodeManifest(data); err != nil || decodingErr != nil {
		if err := l.manifest.update(func(*manifest) {}); err != nil {
			return 0, err
		}
	}
	for id := stored.FirstSegment; id <= stored.LastSegment; id++ {
		replayer := segmentReplayer{logID: stored.LogID, nextSequence: l.segments.getFirstSequence(id), replay: func(Address, []byte) error { return nil }}
		if replayer.nextSequence == 0 {
			continue // The segment has been freed, or has not been started.
		}
		expectedSequence := min(cmp.Or(l.segments.getFirstSequence(id+1), endSequence), endSequence)
		if data, err = readFile(l.config.FS, l.segments.getPath(id, segmentSuffix), data); err == nil {
			_ = replayer.replaySegment(id, data) // The batches from expectedSequence on may be in flight.
		} else if !errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if (err != nil || replayer.nextSequence < expectedSequence) && id >= l.manifest.get().FirstSegment {
			return id, nil
		}
	}
	return 0, nil
}
