package keyapi

import (
	"github.com/harbornote/shredstore/internal/api/wire"
)

// Status is the leader's view of the key service.
type Status struct {
	ClusterVersion wire.ClusterVersion `json:"cluster_version,omitempty"`
	Leader         string              `json:"leader"`
	Incarnation    uint64              `json:"incarnation"`
	Epoch          uint64              `json:"epoch"`
	// RootOpen reports whether the leader has recombined the root key.
	RootOpen bool `json:"root_open"`
	// ShareThreshold is the number of shares that recombine the root, and also
	// the number of voters that make a majority.
	ShareThreshold int            `json:"share_threshold"`
	Members        []MemberStatus `json:"members"`
	// Replacement describes a member replacement in progress, if any.
	Replacement string `json:"replacement,omitempty"`

	UserCount           uint64 `json:"user_count"`
	ReceiptCount        uint64 `json:"receipt_count"`
	PendingErasureCount uint64 `json:"pending_erasure_count"`
	// OldestPendingSeconds is the age of the oldest erasure without a receipt,
	// and OldestPendingBlocker says what it waits for.
	OldestPendingSeconds float64 `json:"oldest_pending_seconds"`
	OldestPendingBlocker string  `json:"oldest_pending_blocker,omitempty"`
	GatewayCount         int     `json:"gateway_count"`

	Archive ArchiveStatus `json:"archive"`
	// WipingActive reports whether the leader's binary wipes key copies.
	WipingActive bool `json:"wiping_active"`
}

// MemberStatus describes one key node.
type MemberStatus struct {
	Name          string      `json:"name"`
	Node          wire.NodeID `json:"node"`
	Address       string      `json:"address"`
	SealStoreType string      `json:"seal_store_type"`
	Reachable     bool        `json:"reachable"`
	// Voter is false while the member is a learner.
	Voter bool `json:"voter"`
	// HasShare reports whether the member is reachable and holds the seal key of
	// its share of the current epoch.
	HasShare bool `json:"has_share"`
	// Problem says why a reachable member does not participate, if it does not.
	Problem string `json:"problem,omitempty"`
}

// ArchiveStatus describes the key archive.
type ArchiveStatus struct {
	Enabled bool `json:"enabled"`
	// Recoverable reports whether a majority of the current seal stores opens the
	// newest archived epoch.
	Recoverable bool `json:"recoverable"`
	// LagSeconds is the age of the oldest change that is not archived.
	LagSeconds float64 `json:"lag_seconds"`
	LastError  string  `json:"last_error,omitempty"`
}
