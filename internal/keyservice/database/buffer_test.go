package database

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// BenchmarkWritePages writes what epochs of 200 removals do to the six lowest levels
// of the key tree. An operation is one removal.
func BenchmarkWritePages(b *testing.B) {
	const removalCount = 200
	opened, value := openDatabase(b, b.TempDir()), make([]byte, 244)
	defer opened.Close()
	for range b.N / removalCount {
		var positions []uint32
		for range removalCount {
			for position, level := 1<<20+rand.Uint32N(1<<20), 0; level < 6; position, level = position/4, level+1 {
				positions = append(positions, position)
			}
		}
		slices.Sort(positions)
		writes := make([]keytree.Write, len(positions))
		for index, position := range positions {
			writes[index] = keytree.Write{Key: binary.BigEndian.AppendUint32([]byte{2}, position), Value: value}
		}
		testutil.RequireNoError(b, opened.Write(writes))
	}
}
