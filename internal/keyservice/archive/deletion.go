package archive

import (
	"context"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// deleteFiles stops at the first failure. The remaining files only take space, and the next base tries again.
func (w *Writer) deleteFiles(ctx context.Context, files []file) {
	if len(files) == 0 {
		return
	}
	versions, err := w.archive.listVersions(ctx)
	for len(files) > 0 && err == nil {
		stored := versions[files[0]]
		stored.Name = files[0].getName(w.archive.Cluster)
		if err = repository.DeleteVersions(ctx, w.archive.Repository, stored); err == nil {
			files = files[1:]
		}
	}
	if err != nil && w.source.ReportUndeleted != nil {
		w.source.ReportUndeleted(len(files), err)
	}
}

// listHiddenFiles returns those of which only noncurrent versions remain, as after a deletion by release 0.6.0 or under a retention lock.
func (w *Writer) listHiddenFiles(ctx context.Context) (hidden []file) {
	versions, _ := w.archive.listVersions(ctx) // deleteFiles reports a failure.
	for described, stored := range versions {
		if stored.IsDeleted {
			hidden = append(hidden, described)
		}
	}
	return hidden
}

// listVersions returns nothing unless the repository is a bucket with versioning, in which a plain deletion frees no space.
func (a Archive) listVersions(ctx context.Context) (map[file]repository.VersionedFile, error) {
	if !repository.HasVersions(a.Repository) {
		return nil, nil
	}
	listed, err := repository.ListVersions(ctx, a.Repository, getClusterPrefix(a.Cluster))
	versions := map[file]repository.VersionedFile{}
	for _, stored := range listed {
		if described, isValid := parseName(a.Cluster, stored.Name); isValid {
			versions[described] = stored
		}
	}
	return versions, err
}
