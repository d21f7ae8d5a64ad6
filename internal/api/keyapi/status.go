package keyapi

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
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
	// ClusterTime is the estimate of the cluster time, or zero if there is none.
	ClusterTime time.Time `json:"cluster_time,omitzero"`
	// ClusterInterval adds the bounds. It is zero until a majority has reported, and below wire.ClusterVersion5.
	ClusterInterval clustertime.Interval `json:"cluster_interval,omitzero"`
	// Replacement describes a member replacement in progress, if any.
	Replacement     string           `json:"replacement,omitempty"`
	WaitingNodes    []WaitingNode    `json:"waiting_nodes,omitempty"`
	AbandonedStores []AbandonedStore `json:"abandoned_stores,omitempty"`
	// HasLegacyTokens means that the key token of release 0.2.0 is still valid.
	HasLegacyTokens bool `json:"has_legacy_tokens,omitempty"`
	// NonExpiringTokenCount counts the join tokens that last until they are revoked.
	NonExpiringTokenCount int `json:"non_expiring_token_count,omitempty"`

	// TreeDepth is the number of levels of the key tree. Its fraction is the progress of a deepening.
	TreeDepth float64 `json:"tree_depth,omitempty"`

	UserCount           uint64 `json:"user_count"`
	ReceiptCount        uint64 `json:"receipt_count"`
	PendingErasureCount uint64 `json:"pending_erasure_count"`
	// ScheduledErasureCount counts the erasures that are requested and have not started.
	ScheduledErasureCount uint64 `json:"scheduled_erasure_count"`
	HoldCount             uint64 `json:"hold_count"`
	// OldestPendingSeconds is the age of the oldest erasure without a receipt,
	// and OldestPendingBlocker says what it waits for.
	OldestPendingSeconds float64 `json:"oldest_pending_seconds"`
	OldestPendingBlocker string  `json:"oldest_pending_blocker,omitempty"`
	GatewayCount         int     `json:"gateway_count"`

	Archive ArchiveStatus `json:"archive"`
	// WipingActive reports whether the leader's binary wipes key copies. The
	// controller's status reports every node.
	WipingActive bool `json:"wiping_active"`
}

// MemberStatus describes one key node.
type MemberStatus struct {
	Name          string      `json:"name"`
	Node          wire.NodeID `json:"node"`
	Address       string      `json:"address"`
	SealStoreType string      `json:"seal_store_type"`
	// ActualStoreType is set if it differs from SealStoreType, as for an emulator
	// that release 0.2.0 recorded as a TPM.
	ActualStoreType string `json:"actual_store_type,omitempty"`
	Reachable       bool   `json:"reachable"`
	// Voter is false while the member is a learner.
	Voter bool `json:"voter"`
	// HasShare reports whether the member's seal store is confirmed, has just been
	// read back, and holds the seal key of its share of the current epoch. It is false
	// while IsCatchingUp, because a member releases only the share of an epoch that it has applied.
	HasShare bool `json:"has_share"`
	// IsCatchingUp means that a reachable member trails the leader's log, or is loading its keys after a restart.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// IsUnconfirmed means that the member was replaced automatically, and that no
	// administrator has confirmed its seal store.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// HasWrongClock means that the member's clock is more than wire.MaxClockOffset from those of a majority.
	HasWrongClock bool `json:"wrong_clock,omitempty"`
	// Problem says why a reachable member does not participate, if it does not.
	Problem string `json:"problem,omitempty"`
}

// WaitingNode is a key node that lacks its seal store and waits for an administrator.
type WaitingNode struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// AbandonedStore is the seal store of a former member, or the former medium of a member's
// store, that nobody has seen destroyed.
type AbandonedStore struct {
	Name          string `json:"name"`
	SealStoreType string `json:"seal_store_type"`
	// SigningKey is the public key in hexadecimal.
	SigningKey string `json:"signing_key"`
}

// ConfirmRequest is the payload of MethodConfirmNode; see client.ConfirmRequest.
type ConfirmRequest struct {
	Name        string `json:"name"`
	IsDestroyed bool   `json:"is_destroyed,omitempty"`
}

// ArchiveStatus describes the key archive.
type ArchiveStatus struct {
	Enabled bool `json:"enabled"`
	// Recoverable reports whether a majority of the current seal stores opens the
	// newest archived epoch, and the archive has no gap.
	Recoverable bool `json:"recoverable"`
	// LagSeconds is the age of the oldest change that is not archived.
	LagSeconds float64 `json:"lag_seconds"`
	LastError  string  `json:"last_error,omitempty"`
	// Mirrors is empty before wire.ClusterVersion5, and until a partition has been placed.
	Mirrors []MirrorStatus `json:"mirrors,omitempty"`
	// NeedsMirrors means that a recovery must read a majority of Mirrors, because the repository has recently failed.
	NeedsMirrors bool `json:"needs_mirrors,omitempty"`
	// NewerMirrors has the addresses of the storage nodes whose mirrors have changes that the last recovery lacked.
	NewerMirrors []string `json:"newer_mirrors,omitempty"`
}

// CountCurrentMirrors returns the number of Mirrors without a problem.
func (s ArchiveStatus) CountCurrentMirrors() (count int) {
	for _, mirror := range s.Mirrors {
		if mirror.Problem == "" {
			count++
		}
	}
	return count
}

// MirrorStatus describes the copy of the key archive on one storage node.
type MirrorStatus struct {
	Address string `json:"address"`
	// Problem is empty if the mirror is complete and has just been read.
	Problem string `json:"problem,omitempty"`
}

// StatusRequest is the request of MethodGetStatus.
type StatusRequest struct {
	// IsImmediate skips the wait of a new leader for its root and its archive.
	IsImmediate bool `json:"isImmediate,omitempty"`
}
