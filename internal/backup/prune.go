package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// pruneBackups deletes the expired manifests, and then every file that no
// remaining backup needs. The newest backup never expires.
//
// It ignores whatever later jobs wrote, and keeps the layers on which they could
// build, so it is harmless even if it continues on a deposed controller leader.
func (r *jobRun) pruneBackups(ctx context.Context) error {
	ids, err := listBackupIDs(ctx, r.Files)
	if err != nil {
		return err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id > r.job.ID })
	expiredCount := r.countExpired(ids)
	keptLayers := make([][]string, r.Settings.PartitionCount)
	for index, id := range slices.Backward(ids) {
		manifest, err := ReadManifest(ctx, r.Files, r.Settings.ClusterID, id)
		switch {
		case errors.Is(err, errForeignBackup):
			return fmt.Errorf("nothing was pruned: %w", err)
		case index < expiredCount:
			continue
		case err != nil:
			return fmt.Errorf("nothing was pruned, because the files of a kept backup are unknown: %w", err)
		}
		keptLayers = append(keptLayers, make([][]string, max(0, len(manifest.Layers)-len(keptLayers)))...)
		for partition, name := range manifest.Layers {
			keptLayers[partition] = append(keptLayers[partition], name)
		}
	}
	for _, id := range ids[:expiredCount] {
		if err := r.deleteFile(ctx, formatManifestName(id)); err != nil {
			return err
		}
	}
	var deletedBytes atomic.Int64
	r.beginPhase("prune", len(keptLayers))
	var sweeps errgroup.Group
	sweeps.SetLimit(repositoryConcurrency)
	for partition, names := range keptLayers {
		sweeps.Go(func() error {
			defer r.recordTask(TaskResult{})
			return r.sweepPartition(ctx, wire.PartitionID(partition), names, &deletedBytes)
		})
	}
	err = sweeps.Wait()
	r.result = client.BackupResult{DeletedBackups: ids[:expiredCount], DeletedBytes: deletedBytes.Load()}
	return err
}

// countExpired returns how many of the sorted ids must be deleted.
func (r *jobRun) countExpired(ids []string) int {
	if keepLast := r.job.Request.KeepLast; keepLast > 0 {
		return max(0, len(ids)-keepLast)
	}
	return CountExpired(ids, r.policy, parseID(r.job.ID))
}

func (r *jobRun) sweepPartition(ctx context.Context, partition wire.PartitionID, keptLayers []string, deletedBytes *atomic.Int64) error {
	listed, err := r.Files.List(ctx, formatPartitionPrefix(partition))
	if err != nil {
		return err
	}
	listed = slices.DeleteFunc(listed, func(file repository.File) bool {
		jobID := getJobID(file.Name)
		return parseID(jobID).IsZero() || jobID > r.job.ID
	})
	isKept := map[string]bool{}
	for _, name := range keptLayers {
		if err := r.markChain(ctx, name, isKept); err != nil {
			return err
		}
	}
	if newest := findNewestLayer(listed); newest != "" {
		if err := r.markChain(ctx, newest, isKept); err != nil {
			return err
		}
	}
	// In reverse order, an index file goes before its parts and its ancestors.
	for _, file := range slices.Backward(listed) {
		if !isKept[getLayerName(file.Name)] {
			if err := r.deleteFile(ctx, file.Name); err != nil {
				return err
			}
			deletedBytes.Add(file.SizeBytes)
		}
	}
	return nil
}

func (r *jobRun) markChain(ctx context.Context, name string, isKept map[string]bool) error {
	if isKept[name] {
		return nil
	}
	newest, err := readLayer(ctx, r.Files, name)
	if err != nil {
		return err
	}
	for _, keptName := range append(newest.Ancestors, name) {
		isKept[keptName] = true
	}
	return nil
}

func (r *jobRun) deleteFile(ctx context.Context, name string) error {
	if r.job.Request.DryRun {
		return nil
	}
	return r.Files.Delete(ctx, name)
}
