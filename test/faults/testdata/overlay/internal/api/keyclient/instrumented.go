package keyclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/faultswitch"
)

func (c *Client) LookupKey(ctx context.Context, userID string) (KeyInfo, error) {
	info, err := c.LookupKeyUnwrapped(ctx, userID)
	for err == nil && faultswitch.IsEnabled("delay-key-of-"+userID) {
		time.Sleep(10 * time.Millisecond)
	}
	return info, err
}

func (c *Client) RenewLease(ctx context.Context, request keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	reply, err := c.RenewLeaseUnwrapped(ctx, request)
	if err == nil && faultswitch.IsEnabled("lose-renewal-replies") {
		return keyapi.LeaseReply{}, wire.ErrUnavailable
	}
	if len(reply.Revoked) > 0 && faultswitch.IsEnabled("ignore-revocations") {
		reply.Revoked = nil
	}
	return reply, err
}

func (c *Client) SubmitErasures(ctx context.Context, submission keyapi.ErasureSubmission) ([]client.Erasure, error) {
	if faultswitch.IsEnabled("lose-erasure-requests") {
		return slices.Repeat([]client.Erasure{{State: client.ErasurePending, Existed: true}}, len(submission.Users)), nil
	}
	return c.SubmitErasuresUnwrapped(ctx, submission)
}

func (c *Client) GetErasures(ctx context.Context, userIDs []string, wait time.Duration) ([]keyapi.Erasure, error) {
	erasures, err := c.GetErasuresUnwrapped(ctx, userIDs, wait)
	for index, erasure := range erasures {
		if erasure.State == keyapi.ErasureComplete && faultswitch.IsEnabled("alter-receipts") {
			erasures[index].Receipt = bytes.Replace(erasure.Receipt, []byte("true"), []byte("false"), 1)
		}
	}
	return erasures, err
}
