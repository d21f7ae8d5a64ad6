package volumes

import (
	"fmt"
	"path"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func newNotMountedError(mountPoint string) error {
	return fmt.Errorf("%s is not mounted; mount its disk or a new one there: %w", mountPoint, wire.ErrConflict)
}

// isDescendantPath reports whether name lies strictly below ancestor. It is false for an empty ancestor.
func isDescendantPath(name, ancestor string) bool {
	return ancestor != "" && name != ancestor && strings.HasPrefix(name, strings.TrimSuffix(ancestor, "/")+"/")
}

// planRegistration returns the registrations that the leader proposes for request, in order.
// It refines the mount check of registerDisk, which must give the same result in every release.
func (s *State) planRegistration(request Registration, reportedSequence uint64) ([]Registration, error) {
	resolvedPath := request.ResolvedPath
	request.ResolvedPath = ""
	_, isKnown := s.Disks[request.ID]
	for _, disk := range s.Disks {
		if disk.Node != request.Node || disk.Directory != request.Directory || disk.IsReplaced || disk.IsRolledBack ||
			!isDescendantPath(disk.MountPoint, request.MountPoint) {
			continue
		}
		if path.IsAbs(request.Directory) {
			// The directory below the mount is an outdated copy of the disk, which itself has not been rolled back.
			if disk.ID == request.ID && disk.Session != request.Session && request.Sequence < max(disk.Watermark, reportedSequence) {
				return nil, newNotMountedError(disk.MountPoint)
			}
			continue
		}
		// A relative Directory names the same disk in every data directory. This data directory is no empty
		// mount point if it has another path, or if it has been used: a copy may have been mounted over it.
		hasMoved := resolvedPath != "" && resolvedPath != disk.MountPoint && !isDescendantPath(resolvedPath, disk.MountPoint)
		if !isKnown && (hasMoved || request.Sequence > 0) {
			withoutMountPoint := request // registerDisk compares only the mount points of unknown disks.
			withoutMountPoint.MountPoint = ""
			return []Registration{withoutMountPoint, request}, nil
		}
	}
	return []Registration{request}, nil
}
