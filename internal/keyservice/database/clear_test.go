package database

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const importedRecordCount, importedValueBytes = 4000, 1000

// importRecords writes ascending keys in several flushes, as the restore of a snapshot does.
func importRecords(t *testing.T, opened *Database) {
	for index := range importedRecordCount {
		testutil.RequireNoError(t, opened.Write([]keytree.Write{{Key: encodeKey(index), Value: make([]byte, importedValueBytes)}}))
		if (index+1)%500 == 0 {
			testutil.RequireNoError(t, opened.Flush(t.Context()))
		}
	}
}

func sumTableBytes(t *testing.T, opened *Database) (sizeBytes int64) {
	paths, err := filepath.Glob(filepath.Join(opened.directory, "*"+TableExtension))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

func TestRepeatedImportsKeepOneCopyOnDisk(t *testing.T) {
	for name, hasOpenSnapshot := range map[string]bool{"idle": false, "open snapshot": true} {
		t.Run(name, func(t *testing.T) {
			opened := openDatabase(t, t.TempDir())
			defer opened.Close()
			importRecords(t, opened)
			if hasOpenSnapshot {
				defer opened.OpenSnapshot().Close()
			}
			for range 2 {
				testutil.RequireNoError(t, opened.Clear(t.Context()))
				importRecords(t, opened)
			}
			testutil.WaitUntil(t, 10*time.Second, "the tables hold one copy", func() bool {
				return sumTableBytes(t, opened) < importedRecordCount*importedValueBytes*5/4
			})
		})
	}
}

func TestClearFailsTheReadsOfOpenSnapshots(t *testing.T) {
	opened := openDatabase(t, t.TempDir())
	defer opened.Close()
	importRecords(t, opened)
	snapshot := opened.OpenSnapshot()
	defer snapshot.Close()
	visitCount := 0
	clearDatabase := func(_, _ []byte) error {
		visitCount++
		return opened.Clear(t.Context())
	}
	for range 2 {
		if err := snapshot.Scan([]byte{0}, []byte{0xff}, clearDatabase); !errors.Is(err, wire.ErrStale) || visitCount != 1 {
			t.Fatalf("Scan error = %v after %d visits, expected %v after 1", err, visitCount, wire.ErrStale)
		}
	}
	if _, _, err := snapshot.Get(nil, encodeKey(0)); !errors.Is(err, wire.ErrStale) {
		t.Fatalf("Get error = %v, expected %v", err, wire.ErrStale)
	}
}
