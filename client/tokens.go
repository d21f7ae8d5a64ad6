package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// JoinToken lets nodes of one role join the cluster. It answers POST tokens.
type JoinToken struct {
	ID   string `json:"id"`
	Role string `json:"role"`
	// Token is the content of a token file. It is returned once, at creation.
	Token       string `json:"token,omitempty"`
	Description string `json:"description,omitempty"`
	// ExpiresAt is zero if the token lasts until it is revoked.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// MaxUses is the number of node names that may join, or zero for any number.
	MaxUses int `json:"max_uses"`
	// Nodes are the names that have joined. They are recorded unless MaxUses is zero.
	Nodes []string `json:"nodes,omitempty"`
	// IsLegacy marks a token of release 0.2.0 or earlier.
	IsLegacy bool `json:"legacy,omitempty"`
}

// CreateTokenRequest is the body of POST tokens.
type CreateTokenRequest struct {
	// Role is key, storage or gateway.
	Role        string `json:"role"`
	Description string `json:"description,omitempty"`
	// LifetimeSeconds and MaxUses are zero for no limit. If nil they are 24 hours and
	// 1 use for a key token, and otherwise have no limit.
	LifetimeSeconds *int64 `json:"lifetime_seconds,omitempty"`
	MaxUses         *int   `json:"max_uses,omitempty"`
}

// TokensResponse answers GET tokens.
type TokensResponse struct {
	Tokens []JoinToken `json:"tokens"`
}

// AuthorityStatus answers GET authority. A rotation is in progress while Generation
// is below TargetGeneration.
type AuthorityStatus struct {
	Generation       int `json:"generation"`
	TargetGeneration int `json:"target_generation"`
}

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
