package keyclient

import (
	"bytes"
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

func TestDecompressReplyRestoresEveryByte(t *testing.T) {
	for _, expected := range [][]byte{nil, {1}, bytes.Repeat([]byte("checkpoint"), 100_000)} {
		if actual, err := decompressReply(CompressReply(expected)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("decompressReply returned %d bytes and error %v, expected the %d input bytes", len(actual), err, len(expected))
		}
	}
}

func TestDecompressReplyRejectsInvalidInput(t *testing.T) {
	for name, compressed := range map[string][]byte{
		"empty":     nil,
		"truncated": CompressReply([]byte("checkpoint"))[:5],
		"oversized": wire.AppendUvarint(nil, transport.MaxPayloadBytes+1),
	} {
		if _, err := decompressReply(compressed); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("%s input: error = %v, expected %v", name, err, wire.ErrInvalid)
		}
	}
}
