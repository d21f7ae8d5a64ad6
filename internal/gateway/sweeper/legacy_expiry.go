package sweeper

import (
	"context"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// This file serves a cluster in which gateways of release 0.5.0 hide, or have hidden, due versions without deleting them.

// restoredUsersSweepTimeout leaves most of AdminTimeout to the submission itself.
const restoredUsersSweepTimeout = cluster.AdminTimeout / 3

// takeUpgradeSweep reports whether the sweep that replaces the times of earlier releases with hints is due, and then records it in state.
func takeUpgradeSweep(store *userdata.Store, state *adminapi.BucketDefaultsState) bool {
	if state.HasHintSweep || store.Settings.InitialVersion >= wire.ClusterVersion5 || store.GetClusterVersion() < wire.ClusterVersion5 {
		return false
	}
	state.HasHintSweep = true
	return true
}

// ExpireHiddenVersions deletes the versions of userIDs, or of all users if there are none, that release 0.5.0 has hidden by
// unswept defaults, since an import cannot evaluate rules. It reports whether no such version remains.
func ExpireHiddenVersions(ctx context.Context, store *userdata.Store, userIDs []string, isDryRun bool) bool {
	ctx, cancel := context.WithTimeout(ctx, restoredUsersSweepTimeout)
	defer cancel()
	if store.Settings.InitialVersion >= wire.ClusterVersion5 {
		return true
	}
	if _, err := store.Storage.FetchDefaultRuleHistory(ctx, time.Now()); err != nil {
		return false
	}
	expireVersions := func(ctx context.Context, bucket string, beginLargeScan func() bool) error {
		return lifecycle.RunPass(ctx, store, bucket, lifecycle.ScopeStoredTimes, beginLargeScan)
	}
	switch state := store.Placement.GetBucketDefaults(); {
	case state.ReplacedRules == "":
		return true
	case isDryRun:
		return false
	case len(userIDs) > 0:
		return sweepUsers(ctx, store, userIDs, expireVersions) == nil
	}
	page, err := store.KeyService.ListUsers(ctx, "", sweepPageUserCount)
	return err == nil && page.NextCursor == "" && sweepUsers(ctx, store, listUserIDs(page.Users), expireVersions) == nil
}
