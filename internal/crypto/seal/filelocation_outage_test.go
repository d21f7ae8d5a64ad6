package seal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUnresolvableRepositoryDoesNotKeepASealStoreClosed(t *testing.T) {
	root := t.TempDir()
	repository, dataDirectory := filepath.Join(root, "repository"), filepath.Join(root, "data")
	testutil.RequireNoError(t, os.Symlink(repository, repository)) // Its resolution fails, as after EIO.
	testutil.RequireNoError(t, CheckDirectory(filepath.Join(root, "seal"), repository, dataDirectory))
	if err := CheckDirectory(filepath.Join(dataDirectory, "seal"), repository, dataDirectory); !errors.Is(err, wire.ErrInvalid) {
		t.Errorf("CheckDirectory inside the data directory = %v, expected %v", err, wire.ErrInvalid)
	}
}
