package keyclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var overloadBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: time.Second, Jitter: wait.EqualJitter}

// GetErasures returns one status per user ID, with the receipts that have been
// issued. It waits for up to timeout while any of the erasures awaits its receipt.
func (c *Client) GetErasures(ctx context.Context, userIDs []string, timeout time.Duration) ([]keyapi.Erasure, error) {
	return c.pollErasures(ctx, keyapi.MethodGetCompressedErasures, userIDs, timeout)
}

// GetErasureStates is GetErasures without the receipts.
func (c *Client) GetErasureStates(ctx context.Context, userIDs []string, timeout time.Duration) ([]keyapi.Erasure, error) {
	return c.pollErasures(ctx, keyapi.MethodGetErasureStates, userIDs, timeout)
}

// pollErasures fetches no receipt twice: it asks again only for the erasures that are not complete.
func (c *Client) pollErasures(ctx context.Context, method wire.Method, userIDs []string, timeout time.Duration) ([]keyapi.Erasure, error) {
	deadline := time.Now().Add(timeout)
	erasures := make([]keyapi.Erasure, len(userIDs))
	hasReply := false
	// A refusal that ended the call would discard the receipts that it has fetched.
	isRetryable := func(err error) bool { return hasReply && errors.Is(err, wire.ErrOverloaded) }
	for start := 0; start < len(userIDs); {
		end := min(start+keyapi.MaxReceiptBatchCount, len(userIDs))
		var remaining time.Duration
		err := overloadBackoff.Retry(ctx, func() error {
			remaining = max(time.Until(deadline), 0)
			return c.updateErasures(ctx, method, userIDs[start:end], erasures[start:end], min(remaining, keyapi.MaxReceiptWait))
		}, isRetryable)
		if err != nil {
			return nil, err
		}
		hasReply = true
		isPending := func(erasure keyapi.Erasure) bool { return erasure.State.AwaitsReceipt() }
		if remaining <= keyapi.MaxReceiptWait || !slices.ContainsFunc(erasures[start:end], isPending) {
			start = end
		}
	}
	return erasures, nil
}

// updateErasures replaces the elements of erasures that are not complete.
func (c *Client) updateErasures(ctx context.Context, method wire.Method, userIDs []string, erasures []keyapi.Erasure, timeout time.Duration) error {
	var incompleteUserIDs []string
	for index, erasure := range erasures {
		if erasure.State != keyapi.ErasureComplete {
			incompleteUserIDs = append(incompleteUserIDs, userIDs[index])
		}
	}
	updates, err := c.callForErasures(ctx, transport.LaneBulk, method, wire.AppendUvarint(nil, uint64(timeout)), incompleteUserIDs)
	for index := 0; err == nil && len(updates) > 0; index++ {
		if erasures[index].State != keyapi.ErasureComplete {
			erasures[index], updates = updates[0], updates[1:]
		}
	}
	return err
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
