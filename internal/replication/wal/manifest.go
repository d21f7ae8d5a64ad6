package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/durable"
)

const (
	manifestFileName = "MANIFEST"
	lockFileName     = "LOCK"
	// manifestMagic ends with the format version.
	manifestMagic = "SHM1"
)

// manifest names the segments that Open replays.
type manifest struct {
	// LogID is random. It tells this log's batches from any other bytes.
	LogID        uint64
	BootCount    uint64
	FirstSegment SegmentID
	LastSegment  SegmentID
	// FirstSequence belongs to the first batch in or after FirstSegment.
	FirstSequence uint64
}

func (m manifest) encode() []byte {
	buffer := wire.AppendUint64([]byte(manifestMagic), m.LogID)
	buffer = wire.AppendUint64(buffer, m.BootCount)
	buffer = wire.AppendUint32(buffer, uint32(m.FirstSegment))
	buffer = wire.AppendUint32(buffer, uint32(m.LastSegment))
	buffer = wire.AppendUint64(buffer, m.FirstSequence)
	return wire.AppendUint32(buffer, computeChecksum(buffer))
}

func decodeManifest(data []byte) (manifest, error) {
	decoder := wire.NewDecoder(data)
	content := decoder.Next(len(data) - checksumBytes)
	if decoder.Uint32() != computeChecksum(content) || len(content) < len(manifestMagic) {
		return manifest{}, fmt.Errorf("%s of %d bytes fails its checksum: %w", manifestFileName, len(data), wire.ErrCorrupt)
	}
	fields, isSupported := bytes.CutPrefix(content, []byte(manifestMagic))
	if !isSupported {
		return manifest{}, fmt.Errorf("%s has format %q, expected %q: %w",
			manifestFileName, content[:len(manifestMagic)], manifestMagic, errors.ErrUnsupported)
	}
	decoder = wire.NewDecoder(fields)
	decoded := manifest{
		LogID:         decoder.Uint64(),
		BootCount:     decoder.Uint64(),
		FirstSegment:  SegmentID(decoder.Uint32()),
		LastSegment:   SegmentID(decoder.Uint32()),
		FirstSequence: decoder.Uint64(),
	}
	return decoded, decoder.Finish()
}

// manifestFile holds the durable manifest. Readers never wait for an update.
type manifestFile struct {
	fs          vfs.FS
	directory   string
	updateMutex sync.Mutex
	current     atomic.Pointer[manifest]
}

// loadManifest reads the manifest, or creates it in a log without segments.
func loadManifest(filesystem vfs.FS, directory string, hasSegments bool) (*manifestFile, error) {
	file := &manifestFile{fs: filesystem, directory: directory}
	data, err := readFile(filesystem, filesystem.PathJoin(directory, manifestFileName), nil)
	if errors.Is(err, fs.ErrNotExist) {
		if hasSegments {
			return nil, fmt.Errorf("%s is missing: %w", manifestFileName, wire.ErrCorrupt)
		}
		file.current.Store(&manifest{LogID: rand.Uint64(), FirstSegment: 1, FirstSequence: 1})
		return file, file.update(func(*manifest) {})
	}
	if err != nil {
		return nil, err
	}
	stored, err := decodeManifest(data)
	file.current.Store(&stored)
	return file, err
}

func (f *manifestFile) get() manifest { return *f.current.Load() }

// update atomically and durably replaces the manifest with a modified copy.
func (f *manifestFile) update(modify func(*manifest)) error {
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	updated := f.get()
	modify(&updated)
	if err := durable.ReplaceFile(f.fs, f.fs.PathJoin(f.directory, manifestFileName), updated.encode()); err != nil {
		return fmt.Errorf("replace %s: %w", manifestFileName, err)
	}
	f.current.Store(&updated)
	return nil
}
