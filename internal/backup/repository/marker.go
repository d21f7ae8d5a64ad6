package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ErrNotMounted means that a directory is not the repository of the cluster.
var ErrNotMounted = fmt.Errorf("the repository is not mounted, or was emptied: %w", wire.ErrUnavailable)

// GetMarkerName returns the name of the file that marks a repository of cluster.
func GetMarkerName(cluster wire.ClusterID) string { return "cluster-" + cluster.String() }

// GetKeyArchiveDirectory returns the directory of the key archive of cluster. It
// also counts as a marker, because release 0.2.0 wrote no other.
func GetKeyArchiveDirectory(cluster wire.ClusterID) string { return "keys/" + cluster.String() }

// OpenCluster is Open for the repository of cluster. On a directory that lacks the
// marker of WriteMarker, such as an empty mount point, every call except
// WriteMarker fails with ErrNotMounted and changes nothing. A bucket needs no marker.
func OpenCluster(location string, cluster wire.ClusterID) (Repository, error) {
	opened, err := Open(location)
	if guarded, isDirectory := opened.(*directory); isDirectory {
		guarded.markers = []string{GetMarkerName(cluster), GetKeyArchiveDirectory(cluster)}
	}
	return opened, err
}

// WriteMarker declares that files, as this host sees it now, is a repository of
// cluster. Only the creation of a cluster or an administrator may decide that.
func WriteMarker(ctx context.Context, files Repository, cluster wire.ClusterID) error {
	const content = "Shredstore writes to this repository only while this file exists.\n"
	return files.Put(ctx, GetMarkerName(cluster), []byte(content))
}

// GetCreationPermitName returns the name of the file that WriteCreationPermit writes. The first key leader deletes it.
func GetCreationPermitName(cluster wire.ClusterID) string { return "new-" + GetMarkerName(cluster) }

// WriteCreationPermit records that cluster has not been created yet, if location is a directory that this host has.
func WriteCreationPermit(ctx context.Context, location string, cluster wire.ClusterID) error {
	if _, err := os.Stat(location); !IsDirectory(location) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	const content = "Shredstore has not created this cluster yet.\n"
	return newDirectory(location).Put(ctx, GetCreationPermitName(cluster), []byte(content))
}

// HasCreationPermit reports whether the directory at location has the file of WriteCreationPermit.
func HasCreationPermit(location string, cluster wire.ClusterID) bool {
	_, err := os.Stat(filepath.Join(location, GetCreationPermitName(cluster)))
	return err == nil
}
