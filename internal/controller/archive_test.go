package controller

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A recovery with an earlier, shorter retention would delete backups.
func TestArchiveRepairsOutdatedAndDamagedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, settings := t.Context(), wire.ClusterSettings{BackupRepository: t.TempDir()}
		current, deposed := testutil.RequireValue(openArchive(settings)), testutil.RequireValue(openArchive(settings))
		testutil.RequireNoError(t, repository.WriteMarker(ctx, current.files, settings.ClusterID))
		policy, removedNodes := client.Policy{BackupRetentionSeconds: 2}, []placement.Node{{Name: "storage-1", Role: wire.RoleStorage}}
		testutil.RequireNoError(t, current.saveChanges(ctx, policy, removedNodes))
		for _, file := range testutil.RequireValue(current.files.List(ctx, current.prefix)) {
			testutil.RequireNoError(t, current.files.Put(ctx, file.Name, []byte("damaged")))
		}
		testutil.RequireNoError(t, deposed.saveChanges(ctx, client.Policy{BackupRetentionSeconds: 1}, nil))
		time.Sleep(archiveVerifyInterval)
		testutil.RequireNoError(t, current.saveChanges(ctx, policy, removedNodes))
		loadedPolicy, loadedNodes, err := current.loadState(ctx)
		if err != nil || *loadedPolicy != policy || !slices.Equal(loadedNodes, removedNodes) {
			t.Fatalf("loaded %+v and %v with error %v, expected %+v and %v", loadedPolicy, loadedNodes, err, policy, removedNodes)
		}
	})
}
