package keyservice

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestConfirmationDoesNotReplaceAHiddenCreationPermit(t *testing.T) {
	directory, n := t.TempDir(), &node{}
	n.Settings = wire.ClusterSettings{ClusterID: wire.ClusterID{1}, BackupRepository: directory}
	n.Token.HasCreationPermit, n.CheckFirstStart = true, func() error { return ErrNoStartMarker }
	n.archive = testutil.RequireValue(openArchive(n.Settings))
	testutil.RequireNoError(t, repository.WriteCreationPermit(t.Context(), directory, n.Settings.ClusterID))
	testutil.RequireNoError(t, n.checkFirstStart(t.Context()))

	testutil.RequireNoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "mount-point")))
	testutil.RequireNoError(t, n.archive.Confirm(t.Context()))
	requireErrorClass(t, n.checkFirstStart(t.Context()), ErrNoStartMarker)
	n.CheckFirstStart = nil // The start marker is writable.
	testutil.RequireNoError(t, n.checkFirstStart(t.Context()))
}
