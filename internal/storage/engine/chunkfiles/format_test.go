package chunkfiles

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestChunkFileDetectsEveryFlippedByteAndTruncation(t *testing.T) {
	chunk := bytes.Repeat([]byte("00000001"), 500)
	file := slices.Concat(encodeChunkHeader(storageapi.ChunkID{}, chunk), chunk)
	readChunk := func(contents []byte) error {
		header, err := readChunkHeader(bytes.NewReader(contents))
		if err == nil {
			_, err = header.appendRange(nil, bytes.NewReader(contents), 0, len(chunk))
		}
		return err
	}
	testutil.RequireNoError(t, readChunk(file))
	for offset := range file {
		file[offset] ^= 1
		testutil.RequireError(t, readChunk(file), wire.ErrCorrupt)
		file[offset] ^= 1
		testutil.RequireError(t, readChunk(file[:offset]), wire.ErrCorrupt)
	}
}
