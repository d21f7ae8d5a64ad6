package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/chains"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// repositoryConcurrency bounds the coordinator's own requests to the repository.
const repositoryConcurrency = 16

func (w *Worker) executeChainTask(ctx context.Context, files repository.Repository, task Task) (result TaskResult, _ error) {
	for _, name := range task.Layers {
		var summary export.ImportSummary
		var verifiedBytes int64
		var err error
		switch task.Kind {
		case TaskVerifyChain:
			verifiedBytes, err = chains.Verify(ctx, files, name)
		case TaskImportChain:
			summary, err = w.importChain(ctx, files, name, task)
		default:
			err = fmt.Errorf("task kind %q: %w", task.Kind, wire.ErrInvalid)
		}
		if errors.Is(err, wire.ErrNotFound) {
			err = fmt.Errorf("%s: %w", err.Error(), wire.ErrCorrupt)
		}
		if err != nil {
			return TaskResult{}, err
		}
		result.VerifiedBytes += verifiedBytes
		result.Add(summary)
	}
	return result, nil
}

func (w *Worker) importChain(ctx context.Context, files repository.Repository, name string, task Task) (export.ImportSummary, error) {
	contents, err := chains.Open(ctx, files, name)
	if err != nil {
		return export.ImportSummary{}, err
	}
	return w.importItems(ctx, &filteredSource{Source: contents, isIncluded: func(item *export.Item) bool {
		// Only key nodes may fence; the coordinator has done so.
		return item.Kind != export.KindFence && task.Range.Contains(item.User) && (task.User == wire.StorageID{} || item.User == task.User)
	}}, task)
}

type filteredSource struct {
	export.Source
	isIncluded func(*export.Item) bool
}

func (s *filteredSource) Next() (export.Item, error) {
	for {
		if item, err := s.Source.Next(); err != nil || s.isIncluded(&item) {
			return item, err
		}
	}
}

// selectLayers returns the layers of a manifest of format 1 that hold users.
func (m *Manifest) selectLayers(users wire.Range) (names []string) {
	for partition, name := range m.Layers {
		if wire.GetInitialRange(wire.PartitionID(partition), len(m.Layers)).Overlaps(users) {
			names = append(names, name)
		}
	}
	return names
}

// verifyChains checks every chain that holds users of ranges.
func (r *jobRun) verifyChains(ctx context.Context, manifest *Manifest, ranges []wire.Range) error {
	var tasks []*Task
	for partition, users := range manifest.ListRanges() {
		if overlapsAny(ranges, users) {
			tasks = append(tasks, &Task{Kind: TaskVerifyChain, BackupID: manifest.ID, Range: users, Layers: manifest.Layers[partition : partition+1]})
		}
	}
	return r.runRepositoryPhase(ctx, phaseVerify, tasks)
}

// pruneChains deletes the files of format 1 that none of kept needs.
func (r *jobRun) pruneChains(ctx context.Context, kept []storedBackup) error {
	if r.Settings.InitialVersion >= wire.ClusterVersion2 {
		return nil
	}
	var deletedBytes atomic.Int64
	var sweeps errgroup.Group
	sweeps.SetLimit(repositoryConcurrency)
	for partition := range r.Settings.PartitionCount {
		pruning := chains.Pruning{
			Partition: wire.PartitionID(partition), KeepsNewest: findNewestManifest(kept) == nil,
			IsEligible: newEarlierJobFilter(r.job.ID), IsDryRun: r.job.Request.DryRun,
		}
		for _, stored := range kept {
			if partition < len(stored.Layers) {
				pruning.KeptLayers = append(pruning.KeptLayers, stored.Layers[partition])
			}
		}
		sweeps.Go(func() error {
			sizeBytes, err := pruning.Prune(ctx, r.Files)
			deletedBytes.Add(sizeBytes)
			return err
		})
	}
	err := sweeps.Wait()
	r.updateState(func() { r.state.Result.DeletedBytes += deletedBytes.Load() })
	return err
}

// VisitRecords passes visit each record of the entry or layer at index, and a function
// that returns its next chunk.
func (m *Manifest) VisitRecords(ctx context.Context, files repository.Repository, index int, visit func(*export.Item, func() ([]byte, error)) error) error {
	if !m.IsFormat1() {
		return layers.NewReader(files).VisitRecords(ctx, m.Entries[index], visit)
	}
	source, err := chains.Open(ctx, files, m.Layers[index])
	if err != nil {
		return err
	}
	return export.VisitItems(source, func(item *export.Item) error {
		if item.Kind != export.KindRecord {
			return nil
		}
		return visit(item, source.ReadChunk)
	})
}
