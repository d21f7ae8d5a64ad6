package engine

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func FuzzIndexDecoders(f *testing.F) {
	state := newState(placement.Descriptor{Generation: 1})
	state.Sessions[1], state.Uploads[2] = BatchOutcome{Statuses: []byte{1}}, wire.StorageID{3}
	f.Add(state.encode(nil))
	f.Add((&Entry{Revision: 1, Expiry: storageapi.Expiry{At: 2, NotBefore: 1}, Blobs: []storageapi.BlobRef{{Handle: 3}}}).encode(nil))
	f.Add(encodeUser(nil, 5, []byte("config")))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeState(data, placement.Descriptor{})
		_, _, _ = decodeUser(data)
		var entry, decoded Entry
		if entry.decode(data) == nil && (decoded.decode(entry.encode(nil)) != nil || !reflect.DeepEqual(entry, decoded)) {
			t.Fatalf("entry %+v became %+v", entry, decoded)
		}
	})
}

func TestDamagedIndexIsReportedAsCorruption(t *testing.T) {
	overwrite := func(path string) error {
		contents, err := os.ReadFile(path)
		copy(contents[10:], "damage")
		return errors.Join(err, os.WriteFile(path, contents, 0o600))
	}
	for name, test := range map[string]struct {
		pattern string
		damage  func(string) error
	}{
		"overwritten table": {"*.sst", overwrite}, "missing table": {"*.sst", os.Remove}, "missing manifest": {"MANIFEST-*", os.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Directory: t.TempDir(), FS: vfs.Default, Log: newMemoryLog(), Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}}
			engine, err := Open(config)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, engine.OpenPartition(1).Bootstrap(placement.Descriptor{}))
			testutil.RequireNoError(t, engine.OpenPartition(1).Update(1, func(Transaction) error { return nil }))
			testutil.RequireNoError(t, engine.Close())
			paths, err := filepath.Glob(filepath.Join(config.Directory, indexDirectory, test.pattern))
			testutil.RequireNoError(t, errors.Join(err, test.damage(paths[len(paths)-1])))
			_, err = Open(config)
			expectErrorClass(t, err, wire.ErrCorrupt)
		})
	}
}
