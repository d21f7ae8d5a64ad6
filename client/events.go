package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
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

// ListEvents returns the next page of events after cursor, which is empty for the
// first. At the end of the log it waits at most wait for an event.
func (c *Client) ListEvents(ctx context.Context, cursor string, wait time.Duration) (page EventsResponse, err error) {
	query := url.Values{"after": {cursor}}
	maps.Copy(query, encodeWait(wait))
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: "events", Query: query, Wait: wait}, &page)
	return page, err
}

// FollowEvents passes visit each page of events after cursor as it is logged. It keeps
// polling through outages, until ctx ends or visit fails.
func (c *Client) FollowEvents(ctx context.Context, cursor string, visit func([]Event) error) error {
	for attempt := 0; ; attempt++ {
		page, err := c.ListEvents(ctx, cursor, receiptPollWait)
		if isUnavailable(err) {
			err = waitBackoff(ctx, attempt)
		} else if err == nil {
			if cursor, attempt = page.Cursor, 0; len(page.Events) > 0 {
				err = visit(page.Events)
			}
		}
		if err != nil {
			return err
		}
	}
}
