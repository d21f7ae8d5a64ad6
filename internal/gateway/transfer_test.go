package gateway

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

func TestChunkBudgetNarrowsWindowsAndThenRefuses(t *testing.T) {
	var budget chunkBudget
	for reservedCount := 0; reservedCount < maxReservedChunks; {
		window, err := budget.reserveWindow(5000)
		if err != nil || (window == 1) != (reservedCount > maxPipelinedChunks) {
			t.Fatalf("with %d chunks reserved: window = %d, error = %v", reservedCount, window, err)
		}
		reservedCount += window
	}
	if _, err := budget.reserveWindow(1); !errors.Is(err, wire.ErrOverloaded) {
		t.Fatalf("at the limit: error = %v, expected ErrOverloaded", err)
	}
	budget.releaseWindow(1)
	if _, err := budget.reserveWindow(1); err != nil {
		t.Fatalf("after a release: %v", err)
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
		if _, err := cursor.takeRange(); !errors.Is(err, wire.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
}
