package archive

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Exists reports whether the repository holds any file of the cluster's archive.
func (a *Archive) Exists(ctx context.Context) (bool, error) {
	files, err := a.Repository.List(ctx, getClusterPrefix(a.Cluster))
	if errors.Is(err, repository.ErrNotMounted) {
		return false, nil // The first leader writes the marker.
	}
	return len(files) > 0, err
}
