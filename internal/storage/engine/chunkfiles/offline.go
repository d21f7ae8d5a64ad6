package chunkfiles

import (
	"os"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/storage/engine/fileio"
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
	return fileio.ReadFullAt(file, 0, magic) == nil && string(magic) == chunkMagic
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
