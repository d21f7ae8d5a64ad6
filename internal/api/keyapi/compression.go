package keyapi

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// CompressReply encodes reply as one S2 block. The receipts of a reply repeat their
// checkpoint, signer chain and most proof hashes. See journal/leader-uplink.md.
func CompressReply(reply []byte) []byte { return s2.EncodeBetter(nil, reply) }

// DecompressReply decodes the output of CompressReply.
func DecompressReply(compressed []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(compressed); err == nil && size > transport.MaxPayloadBytes {
		return nil, fmt.Errorf("decompressed reply of %d bytes exceeds the limit of %d: %w", size, transport.MaxPayloadBytes, wire.ErrInvalid)
	}
	reply, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, fmt.Errorf("decompress reply of %d bytes: %w: %w", len(compressed), wire.ErrInvalid, err)
	}
	return reply, nil
}
