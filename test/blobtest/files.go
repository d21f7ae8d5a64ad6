package blobtest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// CountCopies returns, for each chunk, the number of directories that hold an intact copy.
func CountCopies(t testing.TB, directories []string) map[blobapi.ChunkID]int {
	t.Helper()
	counts := map[blobapi.ChunkID]int{}
	for _, directory := range directories {
		isCounted := map[blobapi.ChunkID]bool{}
		_, err := blob.ReadChunksOffline(directory, func(header blobapi.ChunkHeader, _ []byte) error {
			if !isCounted[header.ChunkID] {
				isCounted[header.ChunkID] = true
				counts[header.ChunkID]++
			}
			return nil
		})
		if !errors.Is(err, fs.ErrNotExist) {
			testutil.RequireNoError(t, err)
		}
	}
	return counts
}

// DamageChunk flips a bit in the first byte of the latest copy of a chunk in directory. It returns whether there was one.
func DamageChunk(t testing.TB, directory string, volume blobapi.VolumeID, id blobapi.ChunkID) bool {
	t.Helper()
	path := filepath.Join(directory, volume.String()+".chunks")
	content, _ := os.ReadFile(path) // A directory need not hold the volume.
	offset := bytes.LastIndex(content, id.Append(nil))
	if offset < 0 {
		return false
	}
	offset += len(blobapi.ChunkHeader{}.Append(nil))
	file := testutil.RequireValue(os.OpenFile(path, os.O_WRONLY, 0))
	_, err := file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	return true
}
