package controller

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"slices"
	"testing"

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
		writer.version = test.writerVersion
		writeArchivedDocument(t, writer, policyFileName, adminapi.Policy{BackupRetentionSeconds: 1})
		reader.version = test.readerVersion
		if _, _, err := reader.loadState(ctx); !errors.Is(err, test.expectedErr) {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

// writeArchivedDocument writes a file as the releases at the version of target did.
func writeArchivedDocument(t *testing.T, target *archive, name string, value any) {
	name = target.prefix + name
	if target.version >= wire.ClusterVersion2 {
		content := testutil.RequireValue(json.Marshal(value))
		value = taggedDocument{Value: content, Tag: testutil.RequireValue(target.tagger.ComputeTag(t.Context(), name, content))}
	}
	testutil.RequireNoError(t, target.files.Put(t.Context(), name, testutil.RequireValue(repository.EncodeDocument(value))))
}

func TestArchiveLoadsThePolicyAndTheRemovedNodes(t *testing.T) {
	settings := wire.ClusterSettings{BackupRepository: t.TempDir()}
	stored := testutil.RequireValue(openArchive(settings, testTagger{}))
	stored.version = wire.ClusterVersion2
	testutil.RequireNoError(t, repository.WriteMarker(t.Context(), stored.files, settings.ClusterID))
	policy, removedNode := adminapi.Policy{BackupRetentionSeconds: 2}, placement.Node{Name: "storage-1", Role: wire.RoleStorage}
	writeArchivedDocument(t, stored, policyFileName, policy)
	writeArchivedDocument(t, stored, removedNodePrefix+removedNode.ID().String()+".json", removedNode)
	loadedPolicy, loadedNodes, err := stored.loadState(t.Context())
	if err != nil || *loadedPolicy != policy || !slices.Equal(loadedNodes, []placement.Node{removedNode}) {
		t.Fatalf("loaded %+v and %v with error %v, expected %+v and %v", loadedPolicy, loadedNodes, err, policy, removedNode)
	}
}
