package chains

import (
	"context"
	"errors"
	"io"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// minChainLimit is the fewest layers after which a chain is restarted. The limit
// varies by partition up to twice that, so that full layers spread over many nights.
const minChainLimit = 48

// Exporter writes the changes of a partition that the local node leads.
type Exporter interface {
	Export(ctx context.Context, partition wire.PartitionID, sinceIndex uint64, output io.Writer) (export.Header, error)
}

// Request asks for a layer. It may extend one of Lineage from a job up to PreviousCreateID.
type Request struct {
	JobID, PreviousCreateID string
	Partition               wire.PartitionID
	Lineage                 layers.Lineage
}

// Result names the newest layer of a partition.
type Result struct {
	Layer string
	// ChainBytes is the size of the layer with its ancestors.
	ChainBytes, WrittenBytes int64
}

// Write adds a layer to the newest chain of a partition, or starts a new chain.
func Write(ctx context.Context, files repository.Repository, exporter Exporter, request Request) (Result, error) {
	current, err := findExtensibleChain(ctx, files, request)
	if err != nil && !errors.Is(err, wire.ErrCorrupt) && !errors.Is(err, wire.ErrNotFound) {
		return Result{}, err
	}
	if current == nil || getJobID(current.getNewest().Name) != request.JobID {
		if current, err = extendChain(ctx, files, exporter, current, request); err != nil {
			return Result{}, err
		}
	}
	result := Result{Layer: current.getNewest().Name, ChainBytes: current.sumBytes()}
	if getJobID(result.Layer) == request.JobID {
		result.WrittenBytes = current.getNewest().SizeBytes
	}
	return result, nil
}

// findExtensibleChain returns the partition's newest chain, or nil if the export
// must be full. The chain's job need not have completed, so a backup that follows
// an interrupted one resumes its work.
func findExtensibleChain(ctx context.Context, files repository.Repository, request Request) (chain, error) {
	listed, err := files.List(ctx, formatPartitionPrefix(request.Partition))
	name := findNewestLayer(listed)
	if err != nil || name == "" {
		return nil, err
	}
	current, err := readChain(ctx, files, name)
	if err == nil {
		err = current.checkPartSizes(listed)
	}
	if err != nil || current.getNewest().Lineage != request.Lineage {
		return nil, err
	}
	// Restarting when the changes outweigh the full layer keeps the total that is
	// written, and what a restore reads, within a small multiple of the changes.
	isTooLong := len(current) >= minChainLimit+int(request.Partition)%minChainLimit || current.sumBytes() > 2*current[0].SizeBytes+blockBytes
	if jobID := getJobID(name); jobID != request.JobID && (jobID > request.PreviousCreateID || isTooLong) {
		return nil, nil
	}
	return current, nil
}

func extendChain(ctx context.Context, files repository.Repository, exporter Exporter, current chain, request Request) (chain, error) {
	var sinceIndex uint64
	if current != nil {
		sinceIndex = current.getNewest().LogIndex
	}
	next := &layer{Name: generateLayerName(request.Partition, request.JobID), Lineage: request.Lineage}
	writer := &layerWriter{ctx: ctx, files: files, layer: next}
	header, err := exporter.Export(ctx, request.Partition, sinceIndex, writer)
	switch {
	case err != nil:
		return nil, err
	case header.SinceIndex == 0:
		current = nil
	case header.Index == sinceIndex:
		return current, nil
	}
	next.LogIndex = header.Index
	for _, ancestor := range current {
		next.Ancestors = append(next.Ancestors, ancestor.Name)
	}
	return append(current, next), writer.finishLayer()
}
