package wal

import (
	"fmt"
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
