package backup

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const testUpgradeChunkCount = 2 * testListingChunkCount

type singleUserKeyService struct {
	KeyService
	user keyapi.ListedUser
}

func (k singleUserKeyService) ListUsers(context.Context, string, int) (keyapi.UserPage, error) {
	return keyapi.UserPage{Users: []keyapi.ListedUser{k.user}, UpgradeChunkCount: new(uint64(testUpgradeChunkCount))}, nil
}

func TestUserWhoIsNewerThanTheBackupGetsNoLostSpan(t *testing.T) {
	c := startTestCluster(t, wire.ClusterVersion4)
	manifest := testutil.RequireValue(c.coordinator.LocateBackup(t.Context(), c.createBackups(1))).Manifest
	for name, test := range map[string]struct {
		manifest          *Manifest
		chunkIndex        uint64
		divergedUserCount uint64
		expectsSpan       bool
	}{
		"new user":                    {manifest, testListingChunkCount, 0, false},
		"last user before the backup": {manifest, testListingChunkCount - 1, 0, true},
		"diverged users":              {manifest, testListingChunkCount, 1, true},
		"old backup, user from before the upgrade": {&Manifest{}, testUpgradeChunkCount - 1, 0, true},
		"old backup, user from after the upgrade":  {&Manifest{}, testUpgradeChunkCount, 0, false},
	} {
		user := keyapi.ListedUser{StorageID: wire.StorageID{1}, ChunkIndex: test.chunkIndex}
		c.coordinator.Keys = singleUserKeyService{user: user}
		run := &jobRun{Coordinator: c.coordinator}
		run.state.Result.IncompleteRanges, run.state.Result.DivergedUsers = appendRanges(nil, []wire.Range{{}}), test.divergedUserCount
		unused := testutil.RequireValue(run.findUnusedSpans(t.Context(), test.manifest))
		if hasSpan := !unused.Overlaps(storageapi.NewPrefixSpan(user.StorageID, nil)); hasSpan != test.expectsSpan {
			t.Errorf("%s: hasSpan = %t, expected %t", name, hasSpan, test.expectsSpan)
		}
	}
}

// divergedTarget is a filling partition in which every address is lost.
type divergedTarget struct {
	export.Target
	fill    storageapi.RecoveryState
	writers map[wire.StorageID]string
}

func (d *divergedTarget) GetFill(context.Context) (storageapi.RecoveryState, error) {
	return d.fill, nil
}

func (d *divergedTarget) GetPreRecoveryState() (export.PreRecoveryState, error) {
	return export.PreRecoveryState{Writers: d.writers}, nil
}

func (d *divergedTarget) ChangeFill(_ context.Context, _ storageapi.CommandKind, _ wire.StorageID, change storageapi.RecoveryState) error {
	d.fill.LostSpans = d.fill.LostSpans.Subtract(change.LostSpans)
	return nil
}

func TestOnlyDivergedUsersKeepTheSpansThatPredateThem(t *testing.T) {
	c := startTestCluster(t, wire.ClusterVersion5)
	c.coordinator.Keys = singleUserKeyService{user: keyapi.ListedUser{StorageID: wire.StorageID{1}, ChunkIndex: testListingChunkCount}}
	run := &jobRun{Coordinator: c.coordinator}
	run.state.Result.IncompleteRanges, run.state.Result.DivergedUsers = appendRanges(nil, []wire.Range{{}}), 1
	unused := testutil.RequireValue(run.findUnusedSpans(t.Context(), &Manifest{ListingChunkCount: new(uint64(testListingChunkCount))}))

	target := &divergedTarget{
		fill:    storageapi.RecoveryState{BackupID: "earlier", HasLeftovers: true, LostSpans: storageapi.NewRangeSpans(wire.Range{})},
		writers: map[wire.StorageID]string{{2}: "later", {3}: "earlier"},
	}
	testutil.RequireNoError(t, removeUnusedSpans(t.Context(), target, &target.fill, unused))
	for user, expected := range map[wire.StorageID]bool{{1}: false, {2}: true, {3}: false} {
		if hasSpan := target.fill.LostSpans.Overlaps(storageapi.NewPrefixSpan(user, nil)); hasSpan != expected {
			t.Errorf("user %s: hasSpan = %t, expected %t", user, hasSpan, expected)
		}
	}
}
