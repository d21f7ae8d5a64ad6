package client

import (
	"context"
	"net/http"
	"net/url"
)

// CreateToken returns a new, durable join token. If the error wraps ErrUnavailable
// the token may exist; ListTokens shows it.
func (c *Client) CreateToken(ctx context.Context, request CreateTokenRequest) (token JoinToken, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: "tokens", Body: request, AtMostOnce: true}, &token)
	return token, err
}

// ListTokens returns the join tokens that are neither revoked nor expired, without their secrets.
func (c *Client) ListTokens(ctx context.Context) ([]JoinToken, error) {
	var response TokensResponse
	err := c.Call(ctx, Request{Method: http.MethodGet, Path: "tokens"}, &response)
	return response.Tokens, err
}

// RevokeToken revokes a join token (DELETE tokens/ID), and returns nil once the key
// archive holds that. It is idempotent. Nodes that have joined with the token stay.
func (c *Client) RevokeToken(ctx context.Context, tokenID string) error {
	return c.Call(ctx, Request{Method: http.MethodDelete, Path: "tokens/" + url.PathEscape(tokenID)}, nil)
}

// RetireLegacyTokens revokes the tokens of release 0.2.0 and the access key from its
// `init`, and starts the rotation that ends their authority. It is idempotent.
func (c *Client) RetireLegacyTokens(ctx context.Context) (status AuthorityStatus, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: "tokens/retire-legacy", Body: struct{}{}}, &status)
	return status, err
}

// RotateAuthority starts to replace the nodes' certificate authority, unless that is in progress.
func (c *Client) RotateAuthority(ctx context.Context) (status AuthorityStatus, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: "authority/rotate", Body: struct{}{}}, &status)
	return status, err
}

// GetAuthority returns the state of the nodes' certificate authority.
func (c *Client) GetAuthority(ctx context.Context) (status AuthorityStatus, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "authority"}, &status)
	return status, err
}
