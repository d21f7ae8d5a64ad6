package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestGradualRemovalSparesOtherHardLinks(t *testing.T) {
	const sizeBytes = 3 * removalStepBytes
	directory := t.TempDir()
	path, linkPath := filepath.Join(directory, "file"), filepath.Join(directory, "link")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, make([]byte, sizeBytes), 0o600), os.Link(path, linkPath)))
	testutil.RequireNoError(t, RemoveGradually(vfs.Default, path))
	if contents, err := os.ReadFile(linkPath); len(contents) != sizeBytes {
		t.Fatalf("the link has %d bytes, error = %v, expected %d", len(contents), err, sizeBytes)
	}
	testutil.RequireNoError(t, RemoveGradually(vfs.Default, linkPath))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("entries = %v, error = %v, expected none", entries, err)
	}
}
