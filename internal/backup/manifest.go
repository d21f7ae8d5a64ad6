// Package backup writes, verifies, restores and prunes data backups, which hold
// only ciphertext.
//
// A backup is a manifest that names one layer per partition. A layer is an export
// stream, split into parts, plus an index file; it is either full or holds the
// changes since its parent. docs/backups.md specifies the files. A Coordinator on
// the controller leader runs each job by giving tasks to the Worker of each
// storage node.
package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// idLayout formats a job's submission time as its ID. IDs sort by time.
	idLayout       = "20060102T150405.000Z"
	manifestPrefix = "backups/"
	documentSuffix = ".json"
	// repositoryConcurrency bounds the coordinator's own requests to the repository.
	repositoryConcurrency = 16
)

var errForeignBackup = fmt.Errorf("each cluster needs its own repository: %w", wire.ErrCorrupt)

// Manifest describes a complete backup. It is written last.
type Manifest struct {
	ID           string         `json:"id"`
	ClusterID    wire.ClusterID `json:"cluster_id"`
	TotalBytes   int64          `json:"total_bytes"`
	WrittenBytes int64          `json:"written_bytes"`
	// Layers holds the name of the newest layer of each partition.
	Layers []string `json:"layers"`
}

// parseID returns the time in a job or backup ID, or zero if id is malformed.
func parseID(id string) time.Time {
	submittedAt, _ := time.Parse(idLayout, id)
	return submittedAt
}

func formatManifestName(id string) string { return manifestPrefix + id + documentSuffix }

func writeDocument(ctx context.Context, files repository.Repository, name string, value any) error {
	encoded, err := repository.EncodeDocument(value)
	if err != nil {
		return err
	}
	return files.Put(ctx, name, encoded)
}

func readDocument(ctx context.Context, files repository.Repository, name string, value any) error {
	encoded, err := files.Get(ctx, name)
	if err != nil {
		return err
	}
	return repository.DecodeDocument(name, encoded, value)
}

// writeManifest completes a backup, unless this node cannot read one of its layers.
// A storage node that lacks the repository's mount writes them to its own disk.
func writeManifest(ctx context.Context, files repository.Repository, manifest Manifest) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(repositoryConcurrency)
	for _, name := range manifest.Layers {
		reads.Go(func() error {
			_, err := readLayer(readContext, files, name)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("read back a storage node's layer (all key and storage nodes must share the repository): %w", err)
	}
	return writeDocument(ctx, files, formatManifestName(manifest.ID), manifest)
}

// ReadManifest returns the manifest of backup id, which must be of cluster.
func ReadManifest(ctx context.Context, files repository.Repository, cluster wire.ClusterID, id string) (*Manifest, error) {
	if parseID(id).IsZero() {
		return nil, fmt.Errorf("backup ID %q does not have the form %s: %w", id, idLayout, wire.ErrInvalid)
	}
	name, manifest := formatManifestName(id), &Manifest{}
	if err := readDocument(ctx, files, name, manifest); err != nil {
		return nil, fmt.Errorf("backup %s: %w", id, err)
	}
	if manifest.ID != id || manifest.ClusterID != cluster {
		return nil, fmt.Errorf("file %s describes backup %s of cluster %s, but this is cluster %s: %w",
			name, manifest.ID, manifest.ClusterID, cluster, errForeignBackup)
	}
	return manifest, nil
}

func listBackupIDs(ctx context.Context, files repository.Repository) ([]string, error) {
	listed, err := files.List(ctx, manifestPrefix)
	var ids []string
	for _, file := range listed {
		id, isDocument := strings.CutSuffix(strings.TrimPrefix(file.Name, manifestPrefix), documentSuffix)
		if isDocument && !parseID(id).IsZero() {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// ListBackups describes the complete backups in files, oldest first.
func ListBackups(ctx context.Context, files repository.Repository, cluster wire.ClusterID) ([]client.Backup, error) {
	ids, err := listBackupIDs(ctx, files)
	if err != nil {
		return nil, err
	}
	backups := make([]client.Backup, 0, len(ids))
	for _, id := range ids {
		backup := client.Backup{ID: id, StartedAt: parseID(id)}
		switch manifest, err := ReadManifest(ctx, files, cluster, id); {
		case err == nil:
			backup.TotalBytes, backup.WrittenBytes = manifest.TotalBytes, manifest.WrittenBytes
		case errors.Is(err, wire.ErrCorrupt):
			backup.Error = err.Error()
		case errors.Is(err, wire.ErrNotFound): // pruned since the listing
			continue
		default:
			return nil, err
		}
		backups = append(backups, backup)
	}
	return backups, nil
}
