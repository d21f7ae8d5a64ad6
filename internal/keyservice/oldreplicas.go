package keyservice

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// formatIncarnationMarker names an empty file in the directory of a replica of incarnation.
func formatIncarnationMarker(incarnation uint64) string {
	return fmt.Sprint("incarnation-", incarnation)
}

// markIncarnation lets the directory of the record's replica outlive that record. A lost marker only keeps it longer.
func (n *node) markIncarnation() {
	if record := n.record.Get(); record.Replica != 0 {
		_ = os.WriteFile(filepath.Join(n.DataDirectory, record.Directory, formatIncarnationMarker(record.Incarnation)), nil, 0o600)
	}
}

// removeOldReplicas requires that the current replica has caught up with a leader. It deletes the
// other replicas of that incarnation. One of another incarnation may be newer than the key archive
// from which the key service was recovered, so it stays.
func (n *node) removeOldReplicas() error {
	record := n.record.Get()
	entries, err := os.ReadDir(n.DataDirectory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), replicaDirectoryPrefix) || entry.Name() == record.Directory {
			continue
		}
		directory := filepath.Join(n.DataDirectory, entry.Name())
		_, markerErr := os.Stat(filepath.Join(directory, formatIncarnationMarker(record.Incarnation)))
		_, logErr := os.Stat(filepath.Join(directory, logDirectoryName))
		if markerErr == nil || record.Incarnation == 1 || errors.Is(logErr, fs.ErrNotExist) {
			err = errors.Join(err, os.RemoveAll(directory))
		} else {
			n.Logger.Warn("keeping a replica from before the recovery of the key service, which may hold later changes; delete it if it is not needed", "directory", directory)
		}
	}
	return err
}
