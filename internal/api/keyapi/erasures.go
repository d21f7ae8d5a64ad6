package keyapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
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
	// The states below need wire.ClusterVersion2.
	ErasureScheduled
	ErasureHeld
	ErasureCancelled
)

// publicStates is indexed by ErasureState.
var publicStates = []adminapi.ErasureState{
	adminapi.ErasureNotRequested, adminapi.ErasurePending, adminapi.ErasureComplete, adminapi.ErasureScheduled, adminapi.ErasureHeld, adminapi.ErasureCancelled,
}

// ParseErasureState is the inverse of ErasureState.String.
func ParseErasureState(name adminapi.ErasureState) ErasureState {
	return ErasureState(max(slices.Index(publicStates, name), 0))
}

// String returns the adminapi.ErasureState.
func (s ErasureState) String() string { return string(publicStates[s]) }

// AwaitsReceipt is as for a adminapi.ErasureState.
func (s ErasureState) AwaitsReceipt() bool { return publicStates[s].AwaitsReceipt() }

func (s ErasureState) hasDueTime() bool { return s == ErasureScheduled || s == ErasureHeld }

// Erasure is the status of one user's erasure.
type Erasure struct {
	State ErasureState
	// Existed reports whether the user had a key.
	Existed bool
	// DueAt is set while the erasure is scheduled or held.
	DueAt time.Time
	// Receipt is a receipt.Receipt in JSON. Only GetErasures sets it, for a
	// complete erasure.
	Receipt json.RawMessage
}

// AppendTo appends the encoding of e in an RPC reply.
func (e Erasure) AppendTo(buffer []byte) []byte {
	if buffer = wire.AppendBool(append(buffer, byte(e.State)), e.Existed); e.State.hasDueTime() {
		buffer = wire.AppendUvarint(buffer, uint64(e.DueAt.UnixMilli()))
	}
	return wire.AppendBytes(buffer, e.Receipt)
}

// DecodeErasure reads the output of Erasure.AppendTo.
func DecodeErasure(decoder *wire.Decoder) Erasure {
	erasure := Erasure{State: ErasureState(decoder.Byte()), Existed: decoder.Bool()}
	if erasure.State.hasDueTime() {
		erasure.DueAt = time.UnixMilli(int64(decoder.Uvarint())).UTC()
	}
	if encoded := decoder.Bytes(); len(encoded) > 0 {
		erasure.Receipt = encoded
	}
	return erasure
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
	Next FeedPosition `json:"next"`
}
