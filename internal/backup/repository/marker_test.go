package repository_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestDirectoryWithoutItsMarkerRefusesEveryCall(t *testing.T) {
	ctx, cluster, mountPoint := t.Context(), wire.ClusterID{1}, t.TempDir()
	for _, location := range []string{filepath.Join(mountPoint, "repository"), mountPoint} {
		files, err := repository.OpenCluster(location, cluster)
		testutil.RequireNoError(t, err)
		_, getErr := files.Get(ctx, "a/b")
		_, rangeErr := files.GetRange(ctx, "a/b", 0, 1)
		_, listErr := files.List(ctx, "a/")
		for index, err := range []error{files.Put(ctx, "a/b", nil), getErr, rangeErr, listErr, files.Delete(ctx, "a/b")} {
			if !errors.Is(err, repository.ErrNotMounted) || errors.Is(err, wire.ErrNotFound) {
				t.Errorf("call %d on %s: error = %v, expected only %v", index, location, err, repository.ErrNotMounted)
			}
		}
		if entries, _ := os.ReadDir(mountPoint); len(entries) > 0 {
			t.Fatalf("the mount point holds %v", entries)
		}
	}
	files, _ := repository.OpenCluster(mountPoint, cluster)
	otherFiles, _ := repository.OpenCluster(mountPoint, wire.ClusterID{2})
	testutil.RequireNoError(t, repository.WriteMarker(ctx, files, cluster))
	testutil.RequireNoError(t, files.Put(ctx, "a/b", nil))
	if err := otherFiles.Put(ctx, "a/c", nil); !errors.Is(err, repository.ErrNotMounted) {
		t.Fatalf("error of another cluster = %v, expected %v", err, repository.ErrNotMounted)
	}
}

func TestFilesAreSharedOnlyInAGroupWritableDirectory(t *testing.T) {
	for rootMode, expected := range map[fs.FileMode][2]fs.FileMode{
		0o700:                 {0o700, 0o600},
		0o770 | fs.ModeSetgid: {0o770 | fs.ModeSetgid, 0o660},
	} {
		root := t.TempDir()
		testutil.RequireNoError(t, os.Chmod(root, rootMode))
		files, err := repository.Open(root)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, files.Put(t.Context(), "a/b/c", nil))
		for name, expectedMode := range map[string]fs.FileMode{"a": expected[0], "a/b": expected[0], "a/b/c": expected[1]} {
			info, err := os.Stat(filepath.Join(root, name))
			testutil.RequireNoError(t, err)
			if mode := info.Mode() &^ fs.ModeDir; mode != expectedMode {
				t.Errorf("mode of %s under a root of mode %v = %v, expected %v", name, rootMode, mode, expectedMode)
			}
		}
	}
}
