package keyapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// MaxReceiptWait bounds the wait of one RPC, which a new leader starts again.
	MaxReceiptWait = 10 * time.Second
	// MaxReceiptBatchCount keeps a reply below transport.MaxPayloadBytes for
	// receipts of up to 128 KiB, which hold some 80 member replacements.
	MaxReceiptBatchCount = 256
)

// ErasureState is the progress of one user's erasure.
type ErasureState uint8

// The states of an erasure.
const (
	ErasureNotRequested ErasureState = iota
	ErasurePending
	ErasureComplete
)

func (s ErasureState) String() string {
	return [...]string{"not requested", "pending", "complete"}[s]
}

// Erasure is the status of one user's erasure.
type Erasure struct {
	State ErasureState
	// Existed reports whether the user had a key.
	Existed bool
	// Receipt is a receipt.Receipt in JSON. Only GetErasures sets it, for a
	// complete erasure.
	Receipt json.RawMessage
}

// AppendTo appends the encoding of e in an RPC reply.
func (e Erasure) AppendTo(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(append(buffer, byte(e.State)), e.Existed), e.Receipt)
}

// StorageIDs is a list with a compact text encoding.
type StorageIDs []wire.StorageID

// MarshalText encodes the concatenated IDs in base64.
func (ids StorageIDs) MarshalText() ([]byte, error) {
	var packed []byte
	for index := range ids {
		packed = append(packed, ids[index][:]...)
	}
	return base64.StdEncoding.AppendEncode(nil, packed), nil
}

// UnmarshalText decodes the output of MarshalText.
func (ids *StorageIDs) UnmarshalText(text []byte) error {
	const idBytes = len(wire.StorageID{})
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(packed)%idBytes != 0 {
		return fmt.Errorf("text of %d bytes is not a list of storage IDs: %w", len(text), wire.ErrInvalid)
	}
	*ids = make(StorageIDs, 0, len(packed)/idBytes)
	for id := range slices.Chunk(packed, idBytes) {
		*ids = append(*ids, wire.StorageID(id))
	}
	return nil
}

// ErasedPage is a part of the revocation feed.
type ErasedPage struct {
	// StorageIDs is empty at the end of the feed.
	StorageIDs StorageIDs `json:"storage_ids"`
	// Next is the argument that lists the following page.
	Next Position `json:"next"`
}
