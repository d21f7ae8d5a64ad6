package audit

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/chains"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/storage/blob"
	"github.com/harbornote/shredstore/internal/storage/partition/offline"
)

// chunkKey identifies the content of a chunk, wherever it is stored.
type chunkKey struct {
	blob  storageapi.BlobID
	index uint32
}

// tally holds one user's distinct objects and chunks.
type tally struct {
	foundObjects, decryptedObjects map[envelope.ObjectID]bool
	decryptedChunks                map[chunkKey]bool
}

func newTally() *tally {
	return &tally{map[envelope.ObjectID]bool{}, map[envelope.ObjectID]bool{}, map[chunkKey]bool{}}
}

// target is a storage ID of an audited user. Its key is zero unless recovered.
type target struct {
	*tally
	key keymem.UserKey
}

// decryptor implements offline.StoredDataVisitor, whose methods take no context.
type decryptor struct {
	ctx     context.Context
	targets map[wire.StorageID]target
}

func (d decryptor) visitInventory(files *inventory) error {
	for _, tree := range files.trees {
		files.reportProgress("Decrypting data in %s", tree)
		if err := errors.Join(offline.VisitStoredData(tree, d), d.visitVolumes(tree)); err != nil {
			return err
		}
	}
	return files.visitFiles(d.ctx, "Decrypting backups", func(path string) error {
		if !chains.IsFirstPart(path) {
			return layers.VisitFile(path, d)
		}
		return d.visitStream(chains.OpenStream(path))
	})
}

// visitVolumes reads every chunk in the blob directories at or below tree, deleted or not.
// Damage there is skipped, because a chunk holds no key.
func (d decryptor) visitVolumes(tree string) error {
	tree, err := filepath.EvalSymlinks(tree)
	if err != nil {
		return err
	}
	return filepath.WalkDir(tree, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && blob.IsDiskDirectory(path) {
			_, err = blob.ReadChunksOffline(path, func(header blobapi.ChunkHeader, chunk []byte) error {
				return d.VisitChunk(storageapi.ChunkID{User: header.User, Blob: storageapi.BlobRef{ID: header.Blob}, Index: header.Index}, chunk)
			})
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (d decryptor) visitStream(input io.Reader) error {
	stream, err := export.NewReader(input)
	if err != nil {
		return err
	}
	return export.VisitItems(stream, func(item *export.Item) error {
		for _, blob := range item.Record.Blobs {
			for index := range blob.ChunkCount {
				chunk, err := stream.ReadChunk()
				if err == nil {
					err = d.VisitChunk(storageapi.ChunkID{User: item.User, Blob: storageapi.BlobRef{ID: blob.ID}, Index: index}, chunk)
				}
				if err != nil {
					return err
				}
			}
		}
		return d.VisitRecord(item.User, item.Record)
	})
}

func (d decryptor) VisitRecord(user wire.StorageID, record storageapi.Record) error {
	// Fences and bucket configurations have no record key.
	record.Key = storageapi.GetOriginalKey(record.Key)
	recordKey, err := envelope.ParseRecordKey(record.Key)
	if target, isAudited := d.targets[user]; isAudited && err == nil && !record.Deleted {
		target.foundObjects[recordKey.Object] = true
		if !target.key.IsZero() {
			if err := envelope.DecryptRecord(target.key, record.Key, slices.Clone(record.Meta), slices.Clone(record.Value), new(envelope.Record)); err == nil {
				target.decryptedObjects[recordKey.Object] = true
			}
		}
	}
	return d.ctx.Err()
}

func (d decryptor) VisitChunk(id storageapi.ChunkID, chunk []byte) error {
	if target := d.targets[id.User]; !target.key.IsZero() {
		firstSegment := int64(id.Index) * envelope.SegmentsPerChunk
		if _, err := envelope.DecryptSegments(nil, target.key, id.Blob.ID, firstSegment, chunk); err == nil {
			target.decryptedChunks[chunkKey{id.Blob.ID, id.Index}] = true
		}
	}
	return d.ctx.Err()
}
