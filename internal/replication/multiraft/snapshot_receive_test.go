package multiraft

import (
	"bytes"
	"testing"
)

func FuzzDecodeChunk(f *testing.F) {
	f.Add(appendChunkTrailer([]byte("data"), chunkTrailer{group: 1, transferID: 2, index: 3, kind: chunkLast}))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		data, trailer, err := decodeChunk(payload)
		if err != nil {
			return
		}
		if encoded := appendChunkTrailer(bytes.Clone(data), trailer); !bytes.Equal(encoded, payload) {
			t.Fatalf("encoded chunk = %x, expected %x", encoded, payload)
		}
	})
}
