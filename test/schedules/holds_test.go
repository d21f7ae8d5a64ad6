package schedules

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestHoldKeepsObjectsThroughTheDeletionOfTheBucket(t *testing.T) {
	f := startWithUsers(t, "halina")
	photo := bytes.Repeat([]byte("photo"), 500_000)
	f.RunCLI("hold", "set", "halina")
	harness.RequireNoError(t, f.gateways[1].Put(t.Context(), "halina", noteName, photo))
	f.removeBucket("halina")
	f.expectCLI("erase halina --yes", 0, "erasure held")
	f.expectNote("halina", "NoSuchBucket")

	directory := filepath.Join(t.TempDir(), "held")
	f.RunCLI("hold", "export", "halina", "--output", directory)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	harness.RequireNoError(t, err)
	for _, expected := range [][]byte{[]byte("halina"), photo} {
		if !slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path)
			return bytes.Equal(content, expected)
		}) {
			t.Errorf("none of %v holds the version of %d bytes", paths, len(expected))
		}
	}
	f.RunCLI("hold", "release", "halina", "--yes")
	f.WaitForReceipts("halina")
	f.expectCLI("hold export halina --output "+directory+"-erased", 1, "erased")
}
