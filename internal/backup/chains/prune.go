package chains

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// Pruning selects the files of a partition that may be deleted.
type Pruning struct {
	Partition wire.PartitionID
	// KeptLayers are kept with their ancestors.
	KeptLayers []string
	// KeepsNewest also keeps the newest layer, on which a later backup may build.
	KeepsNewest bool
	// IsEligible reports whether the files of a job may be deleted.
	IsEligible func(jobID string) bool
	IsDryRun   bool
}

// Prune deletes nothing if the index of a kept layer is damaged.
func (p Pruning) Prune(ctx context.Context, files repository.Repository) (deletedBytes int64, _ error) {
	listed, err := files.List(ctx, formatPartitionPrefix(p.Partition))
	if err != nil {
		return 0, err
	}
	listed = slices.DeleteFunc(listed, func(file repository.File) bool { return !p.IsEligible(getJobID(file.Name)) })
	if newest := findNewestLayer(listed); newest != "" && p.KeepsNewest {
		p.KeptLayers = append(slices.Clone(p.KeptLayers), newest)
	}
	isKept := map[string]bool{}
	for _, name := range p.KeptLayers {
		if isKept[name] {
			continue
		}
		kept, err := readLayer(ctx, files, name)
		if err != nil {
			return 0, err
		}
		for _, keptName := range append(kept.Ancestors, name) {
			isKept[keptName] = true
		}
	}
	// In reverse order, an index file goes before its parts and its ancestors.
	for _, file := range slices.Backward(listed) {
		if isKept[getLayerName(file.Name)] {
			continue
		}
		if !p.IsDryRun {
			if err := repository.DeleteAllVersions(ctx, files, file.Name); err != nil {
				return deletedBytes, err
			}
		}
		deletedBytes += file.SizeBytes
	}
	return deletedBytes, nil
}
