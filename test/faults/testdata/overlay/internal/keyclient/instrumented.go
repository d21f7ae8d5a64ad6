package keyclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/faultswitch"
	"github.com/harbornote/shredstore/internal/wire"
)

func (c *Client) LookupKey(ctx context.Context, userID string) (KeyInfo, error) {
	info, err := c.LookupKeyUnwrapped(ctx, userID)
	for err == nil && faultswitch.IsEnabled("delay-key-of-"+userID) {
		time.Sleep(10 * time.Millisecond)
	}
	return info, err
}

func (c *Client) RenewLease(ctx context.Context, request LeaseRequest) (LeaseReply, error) {
	reply, err := c.RenewLeaseUnwrapped(ctx, request)
	if err == nil && faultswitch.IsEnabled("lose-renewal-replies") {
		return LeaseReply{}, wire.ErrUnavailable
	}
	if len(reply.Revoked) > 0 && faultswitch.IsEnabled("ignore-revocations") {
		reply.Revoked = nil
	}
	return reply, err
}

func (c *Client) RequestErasures(ctx context.Context, accessKeyID string, userIDs []string) ([]Erasure, error) {
	if faultswitch.IsEnabled("lose-erasure-requests") {
		return slices.Repeat([]Erasure{{State: ErasurePending, Existed: true}}, len(userIDs)), nil
	}
	return c.RequestErasuresUnwrapped(ctx, accessKeyID, userIDs)
}

func (c *Client) GetErasures(ctx context.Context, userIDs []string, wait time.Duration) ([]Erasure, error) {
	erasures, err := c.GetErasuresUnwrapped(ctx, userIDs, wait)
	for index, erasure := range erasures {
		if erasure.State == ErasureComplete && faultswitch.IsEnabled("alter-receipts") {
			erasures[index].Receipt = bytes.Replace(erasure.Receipt, []byte("true"), []byte("false"), 1)
		}
	}
	return erasures, err
}
