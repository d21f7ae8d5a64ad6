package transfer

import (
	"errors"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/userdata/userdatatest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDownloadWindowFollowsTheClient(t *testing.T) {
	for _, test := range []struct {
		name                     string
		sentBytes, expectedBytes int64
		elapsed                  time.Duration
	}{
		{"new", 0, pieceBytes, 0},
		{"only the sockets have taken data", socketBufferBytes, pieceBytes, time.Millisecond},
		{"slow", 4 << 20, envelope.SegmentBytes, 200 * time.Second},
		{"fast", 2 << 20, maxWindowBytes, 20 * time.Millisecond},
	} {
		if actual := computeWindowBytes(test.sentBytes, test.elapsed); actual != test.expectedBytes {
			t.Errorf("%s: window = %d bytes, expected %d", test.name, actual, test.expectedBytes)
		}
	}
}

func TestOverloadRefusesOnlyTheFirstChunk(t *testing.T) {
	for isFirst, expected := range map[bool]error{true: wire.ErrOverloaded, false: nil} {
		next := wire.ErrOverloaded
		err := transferChunk(t.Context(), isFirst, func() (err error) {
			err, next = next, nil
			return err
		})
		if !errors.Is(err, expected) {
			t.Errorf("isFirst=%t: error = %v, expected %v", isFirst, err, expected)
		}
	}
}

func TestBlobRefsMustMatchTheManifest(t *testing.T) {
	blobs := []envelope.Blob{{ID: [16]byte{1}, Size: 10}, {ID: [16]byte{2}, Size: 10}}
	for name, blobRefs := range map[string][]storageapi.BlobRef{
		"swapped": {{ID: blobs[1].ID}, {ID: blobs[0].ID}},
		"missing": {{ID: blobs[0].ID}},
		"none":    nil,
	} {
		cursor := blobCursor{blobs: blobs, blobRefs: blobRefs, offset: 15, remaining: 5}
		if _, err := cursor.takeRange(pieceBytes); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestDecryptedPieceIsWithheldAfterARevocation(t *testing.T) {
	store := userdatatest.NewStore(t)
	reader := &blobReader{request: testutil.RequireValue(store.OpenRequest(t.Context(), "halina")), unread: []byte("plaintext")}
	testutil.RequireValue(reader.peekPiece())
	store.KeyCache.EvictErased([]string{"halina"})
	_, err := reader.peekPiece()
	testutil.RequireError(t, err, wire.ErrErased)
}
