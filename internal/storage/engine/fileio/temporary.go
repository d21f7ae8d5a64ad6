package fileio

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
)

// TemporarySuffix ends each result of NewName.
const TemporarySuffix = ".tmp"

// TemporaryFiles names the temporary files of one run of the engine. It is safe for concurrent use.
type TemporaryFiles struct {
	directory string
	// runID distinguishes the files of this run from abandoned ones.
	runID string
	count atomic.Uint64
}

// NewTemporaryFiles returns names for files in directory, which the engine empties at each start.
func NewTemporaryFiles(directory string) *TemporaryFiles {
	return &TemporaryFiles{directory: directory, runID: rand.Text()}
}

// NewName returns an unused file name, which may be used in any directory.
func (t *TemporaryFiles) NewName() string {
	return fmt.Sprintf("%s-%d%s", t.runID, t.count.Add(1), TemporarySuffix)
}

// NewPath returns an unused path in the temporary directory.
func (t *TemporaryFiles) NewPath() string { return t.GetPath(t.NewName()) }

// GetPath returns the path of name in the temporary directory.
func (t *TemporaryFiles) GetPath(name string) string { return filepath.Join(t.directory, name) }

// IsAbandoned reports whether name is that of a temporary file of an earlier run.
func (t *TemporaryFiles) IsAbandoned(name string) bool {
	return strings.HasSuffix(name, TemporarySuffix) && !strings.HasPrefix(name, t.runID)
}
