package backup

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

type singleUserKeyService struct {
	KeyService
	user keyapi.ListedUser
}

func (k singleUserKeyService) ListUsers(context.Context, string, int) (keyapi.UserPage, error) {
	return keyapi.UserPage{Users: []keyapi.ListedUser{k.user}}, nil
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
		"no ListingChunkCount":        {&Manifest{}, testListingChunkCount, 0, true},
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
