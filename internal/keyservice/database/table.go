package database

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	// DirectoryName is the name of a database's directory, by which its tables
	// are told from those of storage nodes.
	DirectoryName = "key-state"
	// TableExtension ends the name of each table of a database.
	TableExtension = ".sst"
)

// IsTableFile reports whether path names a table of a key database, including one
// that a crash left before it became part of the database.
func IsTableFile(path string) bool {
	extension := filepath.Ext(path)
	return (extension == TableExtension || extension == pendingExtension) && filepath.Base(filepath.Dir(path)) == DirectoryName
}

// ReadTable passes visit every value in one table file, superseded ones included,
// without opening its database. The arguments are valid only during the call.
func ReadTable(path string, visit func(key, value []byte)) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	table, err := sstable.NewMemReader(content, newOptions(Config{Logger: slog.Default()}).MakeReaderOptions())
	if err != nil {
		return classifyError(err)
	}
	defer table.Close()
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return classifyError(err)
	}
	for record := iterator.First(); record != nil && err == nil; record = iterator.Next() {
		var value []byte
		if value, _, err = record.Value(nil); err == nil {
			visit(record.K.UserKey, value)
		}
	}
	return classifyError(errors.Join(err, iterator.Close()))
}
