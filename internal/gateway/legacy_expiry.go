package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// This file serves a cluster in which gateways of release 0.5.0 hide, or have hidden, due versions without deleting them.

// restoredUsersSweepTimeout leaves most of adminTimeout to the submission itself.
const restoredUsersSweepTimeout = adminTimeout / 3

// unconfirmedDefaultsBackoff spaces the commits that a leader refuses while it cannot reach the controller.
// Each of them enters the partition's log with its values.
var unconfirmedDefaultsBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 2 * time.Second, Jitter: wait.FullJitter}

// limitLegacyDeadline makes the request's transaction fail once another gateway may have hidden a record that it has read.
func (r *userRequest) limitLegacyDeadline(stored *storageapi.Expiry, schedule *expiry.Schedule, now int64) {
	if commit := &r.transaction.commit; !stored.IsHint && r.getClusterVersion() < wire.ClusterVersion5 {
		commit.Deadline = storageapi.FindNextTime(now, commit.Deadline, schedule.At, schedule.MarkerAt, schedule.ValueAt)
	}
}

// delayLegacyRetry waits if the refused transaction stores a time from the default rules that may have passed.
func (r *userRequest) delayLegacyRetry(attemptIndex int) {
	now := r.clock.Now().Add(wire.MaxClockOffset).Unix()
	storesPassedDefault := slices.ContainsFunc(r.transaction.commit.Mutations, func(mutation storageapi.Mutation) bool {
		stored := mutation.Expiry
		return !stored.IsHint && stored.Source == storageapi.SourceDefaultRules && storageapi.HasPassed(stored.GetFirstTime(), now)
	})
	if storesPassedDefault {
		_ = unconfirmedDefaultsBackoff.Sleep(r.ctx, attemptIndex) // The caller's loop ends with r.ctx.
	}
}

// clearLegacyMarkerTime removes from stored, the expiry of current, a marker's time that depends on those
// of the older versions. It reports whether stored must be committed.
func (r *userRequest) clearLegacyMarkerTime(current *record, stored *storageapi.Expiry) bool {
	if stored.IsHint || current.hasSummaryExpiration || !r.storage.StoresRuleGenerations() {
		return false
	}
	hasMarkerTime := stored.At != 0 && (current.DeleteMarker || stored.MarkerAt != 0)
	if hasMarkerTime {
		stored.At = 0
	}
	// The new revision also makes a concurrent writer of release 0.5.0 read the older versions again.
	return hasMarkerTime || r.getClusterVersion() < wire.ClusterVersion5
}

// takeUpgradeSweep reports whether the sweep that replaces the times of earlier releases with hints is due, and then records it in state.
func (b *backend) takeUpgradeSweep(state *adminapi.BucketDefaultsState) bool {
	if state.HasHintSweep || b.config.Settings.InitialVersion >= wire.ClusterVersion5 || b.getClusterVersion() < wire.ClusterVersion5 {
		return false
	}
	state.HasHintSweep = true
	return true
}

// expireHiddenVersions deletes the versions of userIDs, or of all users if there are none, that release 0.5.0 has hidden by
// unswept defaults, since an import cannot evaluate rules. It reports whether no such version remains.
func (b *backend) expireHiddenVersions(ctx context.Context, userIDs []string, isDryRun bool) bool {
	ctx, cancel := context.WithTimeout(ctx, restoredUsersSweepTimeout)
	defer cancel()
	if b.config.Settings.InitialVersion >= wire.ClusterVersion5 {
		return true
	}
	if _, err := b.storage.FetchDefaultRuleHistory(ctx, time.Now()); err != nil {
		return false
	}
	expireVersions := func(ctx context.Context, bucket string, beginLargeScan func() bool) error {
		return b.runPass(ctx, bucket, scopeStoredTimes, beginLargeScan)
	}
	switch state := b.config.Placement.GetBucketDefaults(); {
	case state.ReplacedRules == "":
		return true
	case isDryRun:
		return false
	case len(userIDs) > 0:
		return b.sweepUsers(ctx, userIDs, expireVersions) == nil
	}
	page, err := b.keyService.ListUsers(ctx, "", sweepPageUserCount)
	return err == nil && page.NextCursor == "" && b.sweepUsers(ctx, listUserIDs(page.Users), expireVersions) == nil
}
