package engine

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// IsChunkFile reports whether the file at path starts like a chunk file. An
// unfinished upload's temporary file does too.
func IsChunkFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	magic := make([]byte, len(chunkMagic))
	return readFullAt(file, 0, magic) == nil && string(magic) == chunkMagic
}

// ReadChunkFile returns the chunk in a file. Its blob has only an ID.
func ReadChunkFile(path string) (storageapi.ChunkID, []byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return storageapi.ChunkID{}, nil, err
	}
	defer file.Close()
	header, err := readChunkHeader(file)
	if err != nil {
		return storageapi.ChunkID{}, nil, err
	}
	chunk, err := header.appendRange(nil, file, 0, header.length)
	return storageapi.ChunkID{User: header.user, Blob: storageapi.BlobRef{ID: header.blob}, Index: header.index}, chunk, err
}

// HasPacks reports whether directory is an engine's and holds at least one pack.
func HasPacks(directory string) bool {
	packs, _ := os.ReadDir(filepath.Join(directory, packDirectory))
	return len(packs) > 0 && filepath.Ext(packs[0].Name()) == packSuffix
}

// lockFreeFS opens a database without writing its lock file.
type lockFreeFS struct{ vfs.FS }

func (lockFreeFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// VisitPackedRecords passes visit every intact record whose payload is in a pack
// of the engine in directory, fenced users included. It writes nothing. The
// function may retain the record.
func VisitPackedRecords(directory string, visit func(wire.StorageID, storageapi.Record) error) (err error) {
	config := Config{Directory: directory, FS: lockFreeFS{vfs.Default}, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}
	options := newIndexOptions(config)
	options.ReadOnly = true
	database, err := pebble.Open(filepath.Join(directory, indexDirectory), options)
	if err != nil {
		return classifyOpenError(err)
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	values, err := openValueStore(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, values.close()) }()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		key := convertVersion1Key(bytes.Clone(iterator.Key()))
		if section(key[0]) != sectionRecords && section(key[0]) != sectionRetained {
			continue
		}
		item := Item{User: decodeKeyUser(key), Key: key[userKeyBytes:]}
		if item.decode(iterator.Value()) != nil || values.findSource(item.Pointer.Address.getSegment()).pack == nil {
			continue
		}
		if record, readErr := values.readRecord(&item, true, new([]byte)); readErr == nil {
			err = visit(item.User, record)
		}
	}
	return errors.Join(err, iterator.Close())
}
