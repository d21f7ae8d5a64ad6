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
	"github.com/harbornote/shredstore/internal/storage/engine/values"
)

// HasPacks reports whether directory is an engine's and holds at least one pack.
func HasPacks(directory string) bool {
	packs, _ := os.ReadDir(filepath.Join(directory, packDirectory))
	return len(packs) > 0 && filepath.Ext(packs[0].Name()) == values.PackSuffix
}

// lockFreeFS opens a database without writing its lock file.
type lockFreeFS struct{ vfs.FS }

func (lockFreeFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// VisitPackedRecords passes visit every intact record whose payload is in a pack
// of the engine in directory, fenced users included. It writes nothing. The
// function may retain the record.
func VisitPackedRecords(directory string, visit func(wire.StorageID, storageapi.Record) error) (err error) {
	config := Config{Directory: directory, FS: lockFreeFS{vfs.Default}, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}
	options := newIndexOptions(config, nil)
	options.ReadOnly = true
	database, err := pebble.Open(filepath.Join(directory, indexDirectory), options)
	if err != nil {
		return classifyOpenError(err)
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	store, err := openValues(config, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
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
		if item.decode(iterator.Value()) != nil || !store.IsPacked(item.Pointer.Address) {
			continue
		}
		if record, readErr := readRecord(store, &item, true, new([]byte)); readErr == nil {
			err = visit(item.User, record)
		}
	}
	return errors.Join(err, iterator.Close())
}
