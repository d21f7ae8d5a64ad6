package archive

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Exists reports whether a key leader has written to the cluster's archive. A directory without
// the marker shows neither answer, so it fails with repository.ErrNotMounted.
func (a *Archive) Exists(ctx context.Context) (bool, error) {
	files, err := a.Repository.List(ctx, getClusterPrefix(a.Cluster))
	return slices.ContainsFunc(files, func(stored repository.File) bool { return stored.Name != a.getConfirmationName() }), err
}
