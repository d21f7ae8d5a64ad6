package adminapi

import (
	"time"
)

// The types of events. Later releases may add more.
const (
	// EventErasureRequested has a DueAt unless the erasure started with the request.
	EventErasureRequested = "erasure_requested"
	// EventErasureStarted ends the wait of an erasure that had a DueAt.
	EventErasureStarted   = "erasure_started"
	EventErasureCancelled = "erasure_cancelled"
	EventReceiptIssued    = "receipt_issued"
	EventHoldSet          = "hold_set"
	EventHoldReleased     = "hold_released"

	EventAccessKeyCreated    = "access_key_created"
	EventAccessKeyRevoked    = "access_key_revoked"
	EventTokenCreated        = "token_created"
	EventTokenRevoked        = "token_revoked"
	EventLegacyTokensRetired = "legacy_tokens_retired"
	EventAuthorityRotated    = "authority_rotated"
	EventNodeEnrolled        = "node_enrolled"
	EventNodeDrained         = "node_drained"
	EventNodeRemoved         = "node_removed"
	EventNodeConfirmed       = "node_confirmed"
	EventKeyNodeReplaced     = "key_node_replaced"
	EventPolicyChanged       = "policy_changed"

	EventBucketDefaultsChanged = "bucket_defaults_changed"
	EventRestoreRequested      = "restore_requested"
	EventRestoreFinished       = "restore_finished"
	EventPruneRequested        = "prune_requested"
	// EventPruneFinished also follows a scheduled prune.
	EventPruneFinished       = "prune_finished"
	EventBackupJobCancelled  = "backup_job_cancelled"
	EventDamageDeleted       = "damage_deleted"
	EventPartitionsRecovered = "partitions_recovered"
	// EventReplicasAdopted has the details node_count and replica_count.
	EventReplicasAdopted = "replicas_adopted"
	// EventReplicasDiscarded counts returned replicas.
	EventReplicasDiscarded   = "replicas_discarded"
	EventKeyServiceRecovered = "key_service_recovered"
)

// Event is one entry of the event log.
type Event struct {
	// Cursor lists the events after this one.
	Cursor string    `json:"cursor"`
	Time   time.Time `json:"time"`
	Type   string    `json:"type"`
	// AccessKey and Source, a network address, are those of the caller, if there was one.
	AccessKey string `json:"access_key,omitempty"`
	Source    string `json:"source,omitempty"`
	// Subject is as in Erasure.
	Subject string    `json:"subject,omitempty"`
	DueAt   time.Time `json:"due_at,omitzero"`
	// Reference is gone once the user's erasure has started. ReferenceHash remains.
	Reference     string            `json:"reference,omitempty"`
	ReferenceHash string            `json:"reference_hash,omitempty"`
	Details       map[string]string `json:"details,omitempty"`
}

// EventsResponse answers GET events.
type EventsResponse struct {
	Events []Event `json:"events"`
	// Cursor lists the next page. Events is empty only at the end of the log.
	Cursor string `json:"cursor"`
}
