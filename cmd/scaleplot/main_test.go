package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestCommittedPlotsMatchData(t *testing.T) {
	const committedDirectory = "../../journal/scale"
	directory := t.TempDir()
	if err := errors.Join(os.CopyFS(directory, os.DirFS(committedDirectory)), plotLargeRun(directory), plotScaling(directory)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"large-run.svg", "scaling.svg"} {
		expected, expectedErr := os.ReadFile(filepath.Join(directory, name))
		actual, actualErr := os.ReadFile(filepath.Join(committedDirectory, name))
		if err := errors.Join(expectedErr, actualErr); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the output of `go run ./cmd/scaleplot journal/scale` (error: %v)", name, err)
		}
	}
}
