package keyclient

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// GetErasures returns one status per user ID, with the receipts that have been
// issued. It waits for up to wait while any of the erasures awaits its receipt.
func (c *Client) GetErasures(ctx context.Context, userIDs []string, wait time.Duration) ([]keyapi.Erasure, error) {
	return c.pollErasures(ctx, keyapi.MethodGetCompressedErasures, userIDs, wait)
}

// GetErasureStates is GetErasures without the receipts.
func (c *Client) GetErasureStates(ctx context.Context, userIDs []string, wait time.Duration) ([]keyapi.Erasure, error) {
	return c.pollErasures(ctx, keyapi.MethodGetErasureStates, userIDs, wait)
}

func (c *Client) pollErasures(ctx context.Context, method wire.Method, userIDs []string, wait time.Duration) ([]keyapi.Erasure, error) {
	deadline := time.Now().Add(wait)
	erasures := make([]keyapi.Erasure, 0, len(userIDs))
	for len(erasures) < len(userIDs) {
		batch := userIDs[len(erasures):min(len(erasures)+keyapi.MaxReceiptBatchCount, len(userIDs))]
		remaining := max(time.Until(deadline), 0)
		header := wire.AppendUvarint(nil, uint64(min(remaining, keyapi.MaxReceiptWait)))
		statuses, err := c.callForErasures(ctx, transport.LaneBulk, method, header, batch)
		if err != nil {
			return nil, err
		}
		isPending := func(erasure keyapi.Erasure) bool { return erasure.State.AwaitsReceipt() }
		if remaining <= keyapi.MaxReceiptWait || !slices.ContainsFunc(statuses, isPending) {
			erasures = append(erasures, statuses...)
		}
	}
	return erasures, nil
}

func (c *Client) callForErasures(ctx context.Context, lane transport.Lane, method wire.Method, header []byte, userIDs []string) ([]keyapi.Erasure, error) {
	reply, err := c.leader.Call(ctx, lane, method, keyapi.AppendUserIDs(header, userIDs))
	if err == nil && method == keyapi.MethodGetCompressedErasures {
		reply, err = keyapi.DecompressReply(reply)
	}
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(reply)
	erasures := make([]keyapi.Erasure, len(userIDs))
	for index := range erasures {
		erasures[index] = keyapi.DecodeErasure(decoder)
	}
	return erasures, decoder.Finish()
}

// ListErased returns the storage IDs of erased users, pending or complete, in
// request order. Zero starts a listing. Every role may call it.
func (c *Client) ListErased(ctx context.Context, after keyapi.FeedPosition) (keyapi.ErasedPage, error) {
	return transport.CallJSON[keyapi.ErasedPage](ctx, c.leader, transport.LaneBulk, keyapi.MethodListErased, after)
}

// CheckErased reports for each storage ID whether its user's erasure has been
// requested. Every role may call it.
func (c *Client) CheckErased(ctx context.Context, storageIDs []wire.StorageID) ([]bool, error) {
	return transport.CallJSON[[]bool](ctx, c.leader, transport.LaneDefault, keyapi.MethodCheckErased, keyapi.StorageIDs(storageIDs))
}
