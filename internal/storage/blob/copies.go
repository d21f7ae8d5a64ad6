package blob

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// CheckForCopies fails if two of the named directories hold the same disk. It reports whether
// implicit, which the operator did not name, holds a disk that has moved to one of them.
func CheckForCopies(named []string, implicit string) (hasMoved bool, _ error) {
	identities := readIdentities(append([]string{implicit}, named...))
	directories := map[blobapi.DiskID]string{}
	for _, directory := range named {
		found := identities[directory]
		if other, exists := directories[found.id]; exists && found.id != 0 {
			return false, fmt.Errorf("the blob directories %s and %s hold the same disk, at sequences %d and %d; name only the one with the higher sequence: %w",
				other, directory, identities[other].sequence, found.sequence, wire.ErrConflict)
		}
		directories[found.id] = directory
	}
	source := identities[implicit]
	destination, hasCopy := directories[source.id]
	if !hasCopy || source.id == 0 || destination == implicit {
		return false, nil
	}
	if source.sequence > identities[destination].sequence {
		return false, fmt.Errorf("--blob-dir %s is an older copy of %s, which has been used since; copy it again: %w", destination, implicit, wire.ErrConflict)
	}
	return true, nil
}

// readIdentities omits a directory that fails, or hangs for stallTimeout.
func readIdentities(directories []string) map[string]identity {
	type result struct {
		directory string
		found     identity
	}
	results, identities := make(chan result, len(directories)), map[string]identity{}
	for _, directory := range directories {
		go func() {
			found, _ := (&disk{filesystem: &detachableFS{FS: vfs.Default}, directory: directory}).readIdentity() // Opening the disk reports the error.
			results <- result{directory, found}
		}()
	}
	timeout := time.After(stallTimeout)
	for range directories {
		select {
		case next := <-results:
			identities[next.directory] = next.found
		case <-timeout:
			return identities
		}
	}
	return identities
}
