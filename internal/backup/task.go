package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// minChainLimit is the fewest layers after which a chain is restarted. The limit
// varies by partition up to twice that, so that full layers spread over many nights.
const minChainLimit = 48

// TaskKind is the operation of a Task, and the name of its phase.
type TaskKind string

// The kinds of tasks.
const (
	TaskExport TaskKind = "export"
	TaskVerify TaskKind = "verify"
	TaskImport TaskKind = "import"
)

// Task is one partition's share of a job. Running it again is harmless.
type Task struct {
	JobID          string           `json:"job_id"`
	Kind           TaskKind         `json:"kind"`
	Partition      wire.PartitionID `json:"partition"`
	BytesPerSecond int64            `json:"bytes_per_second"`

	// An export may extend a layer of Lineage from a job up to PreviousCreateID.
	Lineage          Lineage `json:"lineage,omitzero"`
	PreviousCreateID string  `json:"previous_create_id,omitempty"`

	// Layers holds the newest layer of each partition to verify or import from.
	Layers []string `json:"layers,omitempty"`

	// An import restores User or, if that is zero, every user of Partition.
	User      wire.StorageID `json:"user,omitzero"`
	Overwrite bool           `json:"overwrite,omitempty"`
	DryRun    bool           `json:"dry_run,omitempty"`
	// IsLost makes a dry run assume an empty partition.
	IsLost bool `json:"lost,omitempty"`
}

// TaskResult is the result of a Task.
type TaskResult struct {
	// IsRunning means that the task must be polled again.
	IsRunning bool `json:"running,omitempty"`
	// Layer is the newest layer after an export, and ChainBytes its size with its
	// ancestors.
	Layer         string `json:"layer,omitempty"`
	ChainBytes    int64  `json:"chain_bytes,omitempty"`
	WrittenBytes  int64  `json:"written_bytes,omitempty"`
	VerifiedBytes int64  `json:"verified_bytes,omitempty"`
	export.ImportSummary
}

func (w *Worker) executeTask(ctx context.Context, files repository.Repository, task Task) (TaskResult, error) {
	if task.Kind == TaskExport {
		return w.exportPartition(ctx, files, task)
	}
	var result TaskResult
	for _, name := range task.Layers {
		var summary export.ImportSummary
		var verifiedBytes int64
		var err error
		switch task.Kind {
		case TaskVerify:
			verifiedBytes, err = verifyChain(ctx, files, name)
		case TaskImport:
			summary, err = w.importChain(ctx, files, name, task)
		default:
			err = fmt.Errorf("task kind %q: %w", task.Kind, wire.ErrInvalid)
		}
		if err != nil {
			return TaskResult{}, err
		}
		result.VerifiedBytes += verifiedBytes
		result.RestoredObjects += summary.RestoredObjects
		result.ExistingObjects += summary.ExistingObjects
		result.ErasedObjects += summary.ErasedObjects
	}
	return result, nil
}

func (w *Worker) exportPartition(ctx context.Context, files repository.Repository, task Task) (TaskResult, error) {
	layers, err := findExtensibleChain(ctx, files, task)
	if errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrNotFound) {
		w.config.Logger.Warn("an earlier backup is damaged; writing a full layer", "partition", task.Partition, "error", err)
	} else if err != nil {
		return TaskResult{}, err
	}
	if layers == nil || getJobID(layers.getNewest().Name) != task.JobID {
		if layers, err = w.extendChain(ctx, files, layers, task); err != nil {
			return TaskResult{}, err
		}
	}
	result := TaskResult{Layer: layers.getNewest().Name, ChainBytes: layers.sumBytes()}
	if getJobID(result.Layer) == task.JobID {
		result.WrittenBytes = layers.getNewest().SizeBytes
	}
	return result, nil
}

// findExtensibleChain returns the partition's newest chain, or nil if the export
// must be full. The chain's job need not have completed, so a backup that follows
// an interrupted one resumes its work.
func findExtensibleChain(ctx context.Context, files repository.Repository, task Task) (chain, error) {
	listed, err := files.List(ctx, formatPartitionPrefix(task.Partition))
	name := findNewestLayer(listed)
	if err != nil || name == "" {
		return nil, err
	}
	layers, err := readChain(ctx, files, name)
	if err == nil {
		err = layers.checkPartSizes(listed)
	}
	if err != nil || layers.getNewest().Lineage != task.Lineage {
		return nil, err
	}
	// Restarting when the changes outweigh the full layer keeps the total that is
	// written, and what a restore reads, within a small multiple of the changes.
	isTooLong := len(layers) >= minChainLimit+int(task.Partition)%minChainLimit || layers.sumBytes() > 2*layers[0].SizeBytes+blockBytes
	if jobID := getJobID(name); jobID != task.JobID && (jobID > task.PreviousCreateID || isTooLong) {
		return nil, nil
	}
	return layers, nil
}

func (w *Worker) extendChain(ctx context.Context, files repository.Repository, layers chain, task Task) (chain, error) {
	var sinceIndex uint64
	if layers != nil {
		sinceIndex = layers.getNewest().LogIndex
	}
	next := &layer{Name: generateLayerName(task.Partition, task.JobID), Lineage: task.Lineage}
	writer := &layerWriter{ctx: ctx, files: files, layer: next}
	header, err := w.config.Exporter.Export(ctx, task.Partition, sinceIndex, writer)
	switch {
	case err != nil:
		return nil, err
	case header.SinceIndex == 0:
		layers = nil
	case header.Index == sinceIndex:
		return layers, nil
	}
	next.LogIndex = header.Index
	for _, ancestor := range layers {
		next.Ancestors = append(next.Ancestors, ancestor.Name)
	}
	return append(layers, next), writer.finishLayer()
}

func (w *Worker) importChain(ctx context.Context, files repository.Repository, name string, task Task) (export.ImportSummary, error) {
	contents, err := OpenPartition(ctx, files, name)
	if err != nil {
		return export.ImportSummary{}, err
	}
	source := &filteredSource{Source: contents, isIncluded: func(item *export.Item) bool {
		// Only key nodes may fence; the coordinator has done so.
		return item.Kind != export.KindFence && item.User.Partition(w.config.Settings.PartitionCount) == task.Partition &&
			(task.User == wire.StorageID{} || item.User == task.User)
	}}
	if task.IsLost {
		return countObjects(source)
	}
	summary, err := export.Import(ctx, w.config.Storage, source, export.ImportOptions{Overwrite: task.Overwrite, DryRun: task.DryRun})
	// A leader accepts no commits from other storage nodes. That stops an import
	// on a node that was paused while another node finished the task.
	if errors.Is(err, wire.ErrDenied) {
		err = fmt.Errorf("only the leader may import: %w", wire.ErrNotLeader)
	}
	return summary, err
}

func countObjects(source export.Source) (export.ImportSummary, error) {
	var summary export.ImportSummary
	previous := &export.Item{}
	err := export.VisitItems(source, func(item *export.Item) error {
		if item.Kind == export.KindRecord &&
			(item.User != previous.User || !bytes.HasPrefix(previous.Record.Key, item.Record.Key[:storageapi.ObjectIDBytes])) {
			summary.RestoredObjects++
		}
		previous = item
		return nil
	})
	return summary, err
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
