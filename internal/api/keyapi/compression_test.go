package keyapi

import (
	"bytes"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

func TestDecompressReplyRestoresEveryByte(t *testing.T) {
	for _, expected := range [][]byte{nil, {1}, bytes.Repeat([]byte("checkpoint"), 100_000)} {
		if actual, err := DecompressReply(CompressReply(expected)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("DecompressReply returned %d bytes and error %v, expected the %d input bytes", len(actual), err, len(expected))
		}
	}
}

func TestDecompressReplyRejectsInvalidInput(t *testing.T) {
	for name, compressed := range map[string][]byte{
		"empty":     nil,
		"truncated": CompressReply([]byte("checkpoint"))[:5],
		"oversized": wire.AppendUvarint(nil, transport.MaxPayloadBytes+1),
	} {
		if _, err := DecompressReply(compressed); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("%s input: error = %v, expected %v", name, err, wire.ErrInvalid)
		}
	}
}
