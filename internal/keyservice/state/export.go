package state

import (
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
)

const exportChunkBytes = 4 << 20

// Export passes emit every record of snapshot, in chunks of about 4 MiB.
// A chunk is valid only during the call.
func Export(snapshot keytree.Store, emit func(chunk []byte) error) error {
	var chunk []byte
	err := snapshot.Scan([]byte{0}, []byte{progressPrefix + 1}, func(key, value []byte) error {
		if len(chunk) >= exportChunkBytes {
			if err := emit(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
		return nil
	})
	if err != nil {
		return err
	}
	return emit(chunk)
}

// DecodeChunk returns the records of an exported chunk, which they alias. Writing
// the chunks to an empty store in order imports the state.
func DecodeChunk(chunk []byte) ([]keytree.Write, error) {
	var records []keytree.Write
	decoder := wire.NewDecoder(chunk)
	for decoder.Remaining() > 0 {
		records = append(records, keytree.Write{Key: decoder.Bytes(), Value: decoder.Bytes()})
	}
	return records, decoder.Err()
}

// ImportChunk writes the records of an exported chunk to store.
func ImportChunk(store Store, chunk []byte) error {
	records, err := DecodeChunk(chunk)
	if err != nil {
		return err
	}
	return store.Write(records)
}
