package chains

import (
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	dataPrefix     = "data/"
	documentSuffix = ".json"
)

// layer is the content of an index file, which is written after its parts.
type layer struct {
	// Name is the common prefix of the names of the layer's files.
	Name    string         `json:"name"`
	Lineage layers.Lineage `json:"lineage"`
	// LogIndex is the Raft index as of which the layer is consistent.
	LogIndex uint64 `json:"log_index"`
	// Ancestors lists the layers that precede this one, the full layer first.
	Ancestors []string `json:"ancestors,omitempty"`
	SizeBytes int64    `json:"size_bytes"`
	// Checksums holds the CRC-32C of each block of the stream.
	Checksums []uint32 `json:"checksums"`
}

// chain is a full layer followed by incremental ones.
type chain []*layer

func formatPartitionPrefix(partition wire.PartitionID) string {
	return fmt.Sprintf("%s%06d/", dataPrefix, partition)
}

// getLayerName returns the layer to which an index file or a part belongs.
func getLayerName(fileName string) string { return strings.TrimSuffix(fileName, path.Ext(fileName)) }

// getJobID returns the job that wrote a layer or one of its files.
func getJobID(name string) string {
	jobID, _, _ := strings.Cut(path.Base(name), "-")
	return jobID
}

// findNewestLayer returns the last finished layer in a sorted listing, or "".
func findNewestLayer(listed []repository.File) string {
	name := ""
	for _, file := range listed {
		if path.Ext(file.Name) == documentSuffix {
			name = getLayerName(file.Name)
		}
	}
	return name
}

func readLayer(ctx context.Context, files repository.Repository, name string) (*layer, error) {
	index := &layer{}
	encoded, err := files.Get(ctx, name+documentSuffix)
	if err == nil {
		err = repository.DecodeDocument(name+documentSuffix, encoded, index)
	}
	if err != nil {
		return nil, err
	}
	if index.Name != name || int64(len(index.Checksums)) != (index.SizeBytes+blockBytes-1)/blockBytes {
		return nil, fmt.Errorf("file %s is not the index of its layer: %w", name+documentSuffix, wire.ErrCorrupt)
	}
	return index, nil
}

func readChain(ctx context.Context, files repository.Repository, name string) (chain, error) {
	newest, err := readLayer(ctx, files, name)
	if err != nil {
		return nil, err
	}
	var layers chain
	for _, ancestorName := range newest.Ancestors {
		ancestor, err := readLayer(ctx, files, ancestorName)
		if err != nil {
			return nil, err
		}
		layers = append(layers, ancestor)
	}
	return append(layers, newest), nil
}

func (c chain) sumBytes() int64 {
	var totalBytes int64
	for _, l := range c {
		totalBytes += l.SizeBytes
	}
	return totalBytes
}

// checkPartSizes compares the chain with a listing of its partition's files.
func (c chain) checkPartSizes(listed []repository.File) error {
	sizes := make(map[string]int64, len(listed))
	for _, file := range listed {
		sizes[file.Name] = file.SizeBytes
	}
	for _, l := range c {
		for offset := int64(0); offset < l.SizeBytes; offset += partBytes {
			name, expectedBytes := formatPartName(l.Name, offset), min(partBytes, l.SizeBytes-offset)
			if size, exists := sizes[name]; !exists {
				return fmt.Errorf("file %s is missing: %w", name, wire.ErrCorrupt)
			} else if size != expectedBytes {
				return fmt.Errorf("file %s has %d bytes, expected %d: %w", name, size, expectedBytes, wire.ErrCorrupt)
			}
		}
	}
	return nil
}

// Verify checks every byte that the layer called name depends on, and
// returns their number.
func Verify(ctx context.Context, files repository.Repository, name string) (int64, error) {
	layers, err := readChain(ctx, files, name)
	if err != nil {
		return 0, err
	}
	listed, err := files.List(ctx, path.Dir(name)+"/")
	if err != nil {
		return 0, err
	}
	if err := layers.checkPartSizes(listed); err != nil {
		return 0, err
	}
	for _, l := range layers {
		if _, err := io.Copy(io.Discard, newLayerReader(ctx, files, l)); err != nil {
			return 0, err
		}
	}
	return layers.sumBytes(), nil
}

// Open returns the contents of a partition as of the layer called name,
// an element of Manifest.Layers. Errors from damage name the file.
func Open(ctx context.Context, files repository.Repository, name string) (export.Source, error) {
	layers, err := readChain(ctx, files, name)
	if err != nil {
		return nil, err
	}
	readers := make([]*export.Reader, len(layers))
	for index, l := range layers {
		if readers[index], err = export.NewReader(newLayerReader(ctx, files, l)); err != nil {
			return nil, fmt.Errorf("open layer %s: %w", l.Name, err)
		}
	}
	return export.Merge(readers...)
}
