package keyclient

import (
	"context"
	"encoding/json"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// GetStatus returns the leader's view. Every role may call it.
func (c *Client) GetStatus(ctx context.Context) (keyapi.Status, error) {
	return transport.CallJSON[keyapi.Status](ctx, c.leader, transport.LaneControl, keyapi.MethodGetStatus, keyapi.StatusRequest{})
}

// GetImmediateStatus is GetStatus, except that a new leader may report a closed root and an unchecked archive.
func (c *Client) GetImmediateStatus(ctx context.Context) (keyapi.Status, error) {
	return transport.CallJSON[keyapi.Status](ctx, c.leader, transport.LaneControl, keyapi.MethodGetStatus, keyapi.StatusRequest{IsImmediate: true})
}

// GetTrust returns the contents of the trust file: a receipt.Trust in JSON.
// Every role may call it.
func (c *Client) GetTrust(ctx context.Context) (json.RawMessage, error) {
	return transport.CallJSON[json.RawMessage](ctx, c.leader, transport.LaneControl, keyapi.MethodGetTrust, struct{}{})
}

// WaitUntilArchived returns once the key archive holds every change that was
// acknowledged before the call, which completes a data backup. It returns at
// once if no archive is configured. Every role may call it.
func (c *Client) WaitUntilArchived(ctx context.Context) error {
	_, err := c.WaitForArchivedUsers(ctx)
	return err
}

// WaitForArchivedUsers is WaitUntilArchived, and also returns the extent of the archived user listing.
func (c *Client) WaitForArchivedUsers(ctx context.Context) (keyapi.ArchivedUsers, error) {
	return transport.CallJSON[keyapi.ArchivedUsers](ctx, c.leader, transport.LaneControl, keyapi.MethodWaitUntilArchived, struct{}{})
}

// ConfirmNode passes an administrator's confirmation of a seal store to the leader.
func (c *Client) ConfirmNode(ctx context.Context, request keyapi.ConfirmRequest) error {
	_, err := transport.CallJSON[struct{}](ctx, c.changes, transport.LaneControl, keyapi.MethodConfirmNode, request)
	return err
}
