package keyclient

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// MaxReceiptWait bounds the wait of one RPC, which a new leader starts again.
	MaxReceiptWait = 10 * time.Second
	// maxReceiptBatchCount keeps a reply below transport.MaxPayloadBytes for
	// receipts of up to 128 KiB, which hold some 80 member replacements.
	maxReceiptBatchCount = 256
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

// RequestErasures returns one status per user ID once a majority has synced
// their tombstones. After a timeout the outcome is unknown; retries are
// idempotent and use no quota. It changes nothing and fails with wire.ErrDenied
// unless accessKeyID has the erase permission, and with wire.ErrQuota if the new
// erasures would exceed that key's daily quota.
func (c *Client) RequestErasures(ctx context.Context, accessKeyID string, userIDs []string) ([]Erasure, error) {
	return c.callForErasures(ctx, transport.LaneDefault, MethodRequestErasures, wire.AppendString(nil, accessKeyID), userIDs)
}

// GetErasures returns one status per user ID, with the receipts that have been
// issued. It waits for up to wait while any of the erasures is pending.
func (c *Client) GetErasures(ctx context.Context, userIDs []string, wait time.Duration) ([]Erasure, error) {
	return c.pollErasures(ctx, MethodGetCompressedErasures, userIDs, wait)
}

// GetErasureStates is GetErasures without the receipts.
func (c *Client) GetErasureStates(ctx context.Context, userIDs []string, wait time.Duration) ([]Erasure, error) {
	return c.pollErasures(ctx, MethodGetErasureStates, userIDs, wait)
}

func (c *Client) pollErasures(ctx context.Context, method wire.Method, userIDs []string, wait time.Duration) ([]Erasure, error) {
	deadline := time.Now().Add(wait)
	erasures := make([]Erasure, 0, len(userIDs))
	for len(erasures) < len(userIDs) {
		batch := userIDs[len(erasures):min(len(erasures)+maxReceiptBatchCount, len(userIDs))]
		remaining := max(time.Until(deadline), 0)
		header := wire.AppendUvarint(nil, uint64(min(remaining, MaxReceiptWait)))
		statuses, err := c.callForErasures(ctx, transport.LaneBulk, method, header, batch)
		if err != nil {
			return nil, err
		}
		isPending := func(erasure Erasure) bool { return erasure.State == ErasurePending }
		if remaining <= MaxReceiptWait || !slices.ContainsFunc(statuses, isPending) {
			erasures = append(erasures, statuses...)
		}
	}
	return erasures, nil
}

func (c *Client) callForErasures(ctx context.Context, lane transport.Lane, method wire.Method, header []byte, userIDs []string) ([]Erasure, error) {
	reply, err := c.leader.Call(ctx, lane, method, AppendUserIDs(header, userIDs))
	if err == nil && method == MethodGetCompressedErasures {
		reply, err = decompressReply(reply)
	}
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	erasures := make([]Erasure, len(userIDs))
	for index := range erasures {
		erasures[index] = Erasure{State: ErasureState(decoder.Byte()), Existed: decoder.Bool()}
		if encoded := decoder.Bytes(); len(encoded) > 0 {
			erasures[index].Receipt = encoded
		}
	}
	return erasures, decoder.Finish()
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

// ListErased returns the storage IDs of erased users, pending or complete, in
// request order. Zero starts a listing. Every role may call it.
func (c *Client) ListErased(ctx context.Context, after Position) (ErasedPage, error) {
	return transport.CallJSON[ErasedPage](ctx, c.leader, transport.LaneBulk, MethodListErased, after)
}

// CheckErased reports for each storage ID whether its user's erasure has been
// requested. Every role may call it.
func (c *Client) CheckErased(ctx context.Context, storageIDs []wire.StorageID) ([]bool, error) {
	return transport.CallJSON[[]bool](ctx, c.leader, transport.LaneDefault, MethodCheckErased, StorageIDs(storageIDs))
}
