package controller

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

type testTagger struct{ secret string }

func (t testTagger) ComputeTag(_ context.Context, label string, message []byte) ([sha256.Size]byte, error) {
	return sha256.Sum256(append([]byte(t.secret+label), message...)), nil
}

func (t testTagger) VerifyTag(ctx context.Context, label string, message []byte, tag [sha256.Size]byte) error {
	if testutil.RequireValue(t.ComputeTag(ctx, label, message)) != tag {
		return wire.ErrCorrupt
	}
	return nil
}

func TestArchiveRefusesFilesOfOtherWriters(t *testing.T) {
	for _, test := range []struct {
		writerVersion, readerVersion wire.ClusterVersion
		expectedErr                  error
	}{
		{wire.ClusterVersion1, wire.ClusterVersion1, nil},
		{wire.ClusterVersion1, wire.ClusterVersion2, wire.ErrCorrupt},
		{wire.ClusterVersion2, wire.ClusterVersion2, wire.ErrCorrupt},
	} {
		ctx, settings := t.Context(), wire.ClusterSettings{BackupRepository: t.TempDir()}
		writer, reader := testutil.RequireValue(openArchive(settings, testTagger{"other"})), testutil.RequireValue(openArchive(settings, testTagger{}))
		testutil.RequireNoError(t, repository.WriteMarker(ctx, writer.files, settings.ClusterID))
		testutil.RequireNoError(t, writer.saveChanges(ctx, test.writerVersion, adminapi.Policy{BackupRetentionSeconds: 1}, nil))
		reader.version = test.readerVersion
		if _, _, err := reader.loadState(ctx); !errors.Is(err, test.expectedErr) {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

// A recovery with an earlier, shorter retention would delete backups.
func TestArchiveRepairsOutdatedAndDamagedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, settings := t.Context(), wire.ClusterSettings{BackupRepository: t.TempDir()}
		current, deposed := testutil.RequireValue(openArchive(settings, testTagger{})), testutil.RequireValue(openArchive(settings, testTagger{}))
		testutil.RequireNoError(t, repository.WriteMarker(ctx, current.files, settings.ClusterID))
		policy, removedNodes := adminapi.Policy{BackupRetentionSeconds: 2}, []placement.Node{{Name: "storage-1", Role: wire.RoleStorage}}
		testutil.RequireNoError(t, current.saveChanges(ctx, wire.ClusterVersion2, policy, removedNodes))
		for _, file := range testutil.RequireValue(current.files.List(ctx, current.prefix)) {
			testutil.RequireNoError(t, current.files.Put(ctx, file.Name, []byte("damaged")))
		}
		testutil.RequireNoError(t, deposed.saveChanges(ctx, wire.ClusterVersion2, adminapi.Policy{BackupRetentionSeconds: 1}, nil))
		time.Sleep(archiveVerifyInterval)
		testutil.RequireNoError(t, current.saveChanges(ctx, wire.ClusterVersion2, policy, removedNodes))
		loadedPolicy, loadedNodes, err := current.loadState(ctx)
		if err != nil || *loadedPolicy != policy || !slices.Equal(loadedNodes, removedNodes) {
			t.Fatalf("loaded %+v and %v with error %v, expected %+v and %v", loadedPolicy, loadedNodes, err, policy, removedNodes)
		}
	})
}
