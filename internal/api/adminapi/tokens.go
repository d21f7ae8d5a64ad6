package adminapi

import (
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
