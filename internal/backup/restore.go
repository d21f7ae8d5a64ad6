package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func (r *jobRun) restoreBackup(ctx context.Context) error {
	request := r.job.Request
	manifest, err := r.verifyBackup(ctx)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	var lost []wire.PartitionID
	if request.All {
		if lost, err = r.Cluster.RecreateLostPartitions(ctx, request); err != nil {
			return err
		}
		r.result.RecreatedPartitions = len(lost)
	}
	if request.All && !request.DryRun {
		if err := r.reapplyFences(ctx); err != nil {
			return fmt.Errorf("reapply fences: %w", err)
		}
	}
	tasks := r.newImportTasks(manifest, lost)
	if len(tasks) == 0 {
		return nil
	}
	if _, err = r.runTasks(ctx, tasks); err != nil && !request.DryRun {
		waitForTaskExpiry(ctx)
	}
	return err
}

func (r *jobRun) newImportTasks(manifest *Manifest, lost []wire.PartitionID) (tasks []*Task) {
	request := r.job.Request
	for _, task := range r.newTasks(TaskImport, r.Settings.PartitionCount) {
		_, isLost := slices.BinarySearch(lost, task.Partition)
		// A partition that an earlier attempt re-created has no lineage yet.
		if _, err := r.Cluster.GetLineage(task.Partition); request.LostOnly && !isLost && err == nil {
			continue
		}
		task.Layers = selectOverlappingLayers(manifest.Layers, int(task.Partition), r.Settings.PartitionCount)
		task.User, task.Overwrite, task.DryRun = r.job.User, request.Overwrite, request.DryRun
		task.IsLost = isLost && request.DryRun
		tasks = append(tasks, task)
	}
	return tasks
}

// selectOverlappingLayers returns the layers whose ranges of storage IDs overlap
// that of partition, which is one of partitionCount.
func selectOverlappingLayers(layers []string, partition, partitionCount int) []string {
	return layers[partition*len(layers)/partitionCount : ((partition+1)*len(layers)+partitionCount-1)/partitionCount]
}
