package adminapi

import (
	"encoding/json"
	"fmt"
)

// Usage is what a user stores, in bytes of content.
type Usage struct {
	User string `json:"user"`
	// Objects and Bytes count current versions.
	Objects            int64 `json:"objects"`
	Bytes              int64 `json:"bytes"`
	NoncurrentVersions int64 `json:"noncurrent_versions"`
	NoncurrentBytes    int64 `json:"noncurrent_bytes"`
	DeleteMarkers      int64 `json:"delete_markers"`
	// OpenUploads counts unfinished multipart uploads, and PartBytes their parts.
	OpenUploads int64 `json:"open_uploads"`
	PartBytes   int64 `json:"part_bytes"`
	// QuotaBytes and QuotaObjects are the limits in effect. Zero means none.
	QuotaBytes   int64 `json:"quota_bytes,omitempty"`
	QuotaObjects int64 `json:"quota_objects,omitempty"`
}

// Quota limits what a user stores. A nil field takes the limit of the bucket defaults, and zero sets none.
type Quota struct {
	// Bytes limits the sum of Usage.Bytes, NoncurrentBytes and PartBytes.
	Bytes *int64 `json:"bytes,omitempty"`
	// Objects limits the sum of Usage.Objects, NoncurrentVersions and OpenUploads.
	Objects *int64 `json:"objects,omitempty"`
}

// Validate refuses a negative limit with ErrInvalid.
func (q *Quota) Validate() error {
	for _, limit := range []*int64{q.Bytes, q.Objects} {
		if limit != nil && *limit < 0 {
			return fmt.Errorf("the quota has the negative limit %d: %w", *limit, ErrInvalid)
		}
	}
	return nil
}

// BucketDefaults reports the CORS and lifecycle rules of buckets that have none of their own.
type BucketDefaults struct {
	// Document is a JSON object with the optional members "CORSRules" and "Rules", each as
	// the AWS CLI takes it for one bucket, and "Quota", which is a Quota.
	Document json.RawMessage `json:"document"`
	// IsApplying reports that the sweep has not visited every user yet. Requests apply the rules meanwhile.
	IsApplying bool `json:"applying"`
}

// BucketDefaultsState is the replicated form of BucketDefaults.
type BucketDefaultsState struct {
	// Revision is random, and new with each change of any field.
	Revision string `json:"revision,omitempty"`
	Document string `json:"document,omitempty"`
	// RuleHistory lists the generations of the lifecycle rules, separated by spaces.
	RuleHistory string `json:"rule_history,omitempty"`
	// ReplacedRules holds, as JSON, the lifecycle rules of the generations that have ended since the
	// last complete sweep. It needs cluster version 4.
	ReplacedRules string `json:"replaced_rules,omitempty"`
	// HasUpgradeSweep means that a sweep has begun for the expiry times from before cluster version 3. It needs version 4.
	HasUpgradeSweep bool `json:"has_upgrade_sweep,omitempty"`
	// HasHintSweep means that a sweep has begun for the expiry times from before cluster version 5.
	// It needs that version, as do the next three fields.
	HasHintSweep bool `json:"has_hint_sweep,omitempty"`
	// FrozenGenerationCount is the number of generations at the start of RuleHistory that concern only those times.
	FrozenGenerationCount int `json:"frozen_generation_count,omitempty"`
	// AppliedRuleHistory is the RuleHistory at the start of the last sweep that no change of the rules caused.
	AppliedRuleHistory string `json:"applied_rule_history,omitempty"`
	// IsStoppingRules means that a partition may still accept an expiry by rules that a change has removed or relaxed.
	IsStoppingRules bool `json:"is_stopping_rules,omitempty"`
	// RestoreSweepAt, unless zero, is when a sweep is due for restored objects, and
	// LastRestoreSweepAt is that time for the latest restore. Both are Unix times in seconds.
	RestoreSweepAt     int64 `json:"restore_sweep_at,omitempty"`
	LastRestoreSweepAt int64 `json:"last_restore_sweep_at,omitempty"`
	// Sweep is zero once the lifecycle rules have been applied to every user.
	Sweep LifecycleSweep `json:"sweep,omitzero"`
}

// LifecycleSweep is the progress of applying default rules to existing objects. Its
// times are Unix times in seconds.
type LifecycleSweep struct {
	// RestartAt, unless zero, is when the sweep starts over, because a gateway may have
	// written under the old rules until then.
	RestartAt int64 `json:"restart_at,omitempty"`
	// Cursor continues the list of users.
	Cursor string `json:"cursor,omitempty"`
	// HasFailures means that the sweep has skipped a user, and must be repeated.
	HasFailures bool `json:"has_failures,omitempty"`
	// ClaimedUntil is when another gateway may take over.
	ClaimedUntil int64 `json:"claimed_until,omitempty"`
}
