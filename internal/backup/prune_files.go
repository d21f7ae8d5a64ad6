package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// maxNamedFileCount bounds the files in one result of a TaskFindUnneeded.
	maxNamedFileCount = 10_000
	// A storage node deletes maxNodeDeletionCount files at a time for each task, and a key node maxKeyDeletionCount for all.
	maxNodeDeletionCount = 16
	maxKeyDeletionCount  = 64
)

// pruneFiles runs a TaskPruneFiles or a TaskFindUnneeded.
func pruneFiles(ctx context.Context, files repository.Repository, task Task) (TaskResult, error) {
	var inspected layers.InspectionResult
	var err error
	if task.Candidates != nil {
		inspected, err = task.Inspection.ConfirmUnneeded(ctx, files, newPruneFilter(ctx, files, task), task.Candidates)
	} else {
		inspected, err = task.Inspection.FindUnneeded(ctx, files, newPruneFilter(ctx, files, task))
	}
	result := TaskResult{Damage: inspected.Damage, OlderDamage: inspected.OlderDamage}
	switch {
	case err != nil:
	case task.Kind == TaskPruneFiles:
		err = deleteFiles(ctx, files, inspected.Unneeded, task.DryRun, semaphore.NewWeighted(maxNodeDeletionCount), &result)
	default:
		unneeded := slices.DeleteFunc(inspected.Unneeded, func(file repository.VersionedFile) bool { return file.Name <= task.AfterName })
		result.Unneeded = unneeded[:min(len(unneeded), maxNamedFileCount)]
	}
	return result, err
}

// deleteFiles adds to the DeletedBytes of result. A deletion that is denied sets its DeniedDeletion, and stops no other.
func deleteFiles(ctx context.Context, files repository.Repository, unneeded []repository.VersionedFile, isDryRun bool, slots *semaphore.Weighted, result *TaskResult) error {
	deletions, deletionContext := errgroup.WithContext(ctx)
	var resultMutex sync.Mutex
	for _, file := range unneeded {
		if slots.Acquire(deletionContext, 1) != nil {
			break
		}
		deletions.Go(func() (err error) {
			defer slots.Release(1)
			if !isDryRun {
				err = repository.DeleteVersions(deletionContext, files, file)
			}
			resultMutex.Lock()
			defer resultMutex.Unlock()
			if err == nil {
				result.DeletedBytes += file.SizeBytes
			} else if repository.IsDenied(err) {
				result.DeniedDeletion, err = err.Error(), nil
			}
			return err
		})
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// selectPruneKind lets only key nodes delete from a bucket. Whoever can write to a directory can delete from it anyway.
func (r *jobRun) selectPruneKind() TaskKind {
	if repository.IsDirectory(r.Location) || r.Cluster.GetClusterVersion() < wire.ClusterVersion5 {
		return TaskPruneFiles
	}
	return TaskFindUnneeded
}

// deleteConfirmedFiles runs a TaskFindUnneeded, and deletes the files of its result that a second storage node confirms. One
// compromised node therefore cannot have a needed file deleted, and the key node reads no catalog, which would take it hours.
func (r *jobRun) deleteConfirmedFiles(ctx context.Context, task *Task) (total TaskResult, _ error) {
	for search := *task; ; {
		found, err := r.runTask(ctx, &search, false)
		total.Damage, total.OlderDamage = found.Damage, found.OlderDamage
		if err != nil || len(found.Unneeded) == 0 {
			return total, err
		}
		lastName := found.Unneeded[len(found.Unneeded)-1].Name
		if lastName <= search.AfterName {
			return total, fmt.Errorf("node %s has named file %.200q twice: %w", found.node, lastName, wire.ErrInvalid)
		}
		confirmation := *task
		confirmation.Candidates = found.Unneeded
		if r.Settings.InitialStorageNodes > 1 || len(r.Cluster.ListTaskNodes(task.Partition)) > 1 {
			confirmation.excludedNode = found.node
		}
		confirmed, err := r.runTask(ctx, &confirmation, false)
		if err != nil {
			return total, err
		}
		isConfirmed := map[string]bool{}
		for _, file := range confirmed.Unneeded {
			isConfirmed[file.Name] = true
		}
		hasMore := len(found.Unneeded) == maxNamedFileCount
		unneeded := slices.DeleteFunc(slices.Clone(found.Unneeded), func(file repository.VersionedFile) bool { return !isConfirmed[file.Name] })
		if err := deleteFiles(ctx, r.Files, unneeded, task.DryRun, r.deletionSlots, &total); err != nil || !hasMore {
			return total, err
		}
		search.AfterName = lastName
	}
}

// deleteHiddenVersions deletes what a retention lock has kept of the manifests in prefix whose IDs precede beforeID.
func (r *jobRun) deleteHiddenVersions(ctx context.Context, prefix, beforeID string) error {
	listed, err := repository.ListVersions(ctx, r.Files, prefix)
	if err != nil {
		return err
	}
	hidden := slices.DeleteFunc(listed, func(file repository.VersionedFile) bool { return !file.IsDeleted || file.Name >= prefix+beforeID })
	return deleteFiles(ctx, r.Files, hidden, r.job.Request.DryRun, r.deletionSlots, &TaskResult{})
}
