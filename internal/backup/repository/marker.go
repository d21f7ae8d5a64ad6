package repository

import (
	"context"
	"fmt"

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
