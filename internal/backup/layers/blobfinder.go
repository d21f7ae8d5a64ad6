package layers

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// BlobFinder locates blobs and records in a backup. It reads the catalog of its entry at most once, and
// nothing before the first call of FindBlob or FindRecords.
type BlobFinder struct {
	reader  *Reader
	entry   Entry
	index   *Index
	catalog *itemCursor
	// records reads the objects of the user of foundAddress. foundRecords is the last result of FindRecords.
	records      *itemCursor
	foundAddress ObjectAddress
	foundRecords []storageapi.Record
	user         wire.StorageID
	blobs        map[storageapi.BlobID]blobCopy
	hasBlobs     map[ObjectAddress]bool
}

// NewBlobFinder returns a finder for the users of entry, which the caller must close.
func (r *Reader) NewBlobFinder(entry Entry) *BlobFinder { return &BlobFinder{reader: r, entry: entry} }

// Close releases the cursors.
func (f *BlobFinder) Close() {
	for _, cursor := range []*itemCursor{f.catalog, f.records} {
		if cursor != nil {
			cursor.close()
		}
	}
}

func (f *BlobFinder) loadIndex(ctx context.Context) error {
	if f.index != nil {
		return nil
	}
	index, err := f.reader.ReadRestorableIndex(ctx, f.entry)
	if err == nil {
		f.index = &index
	}
	return err
}

// FindRecords returns the backup's intact records of the object at address, with their stamps. An address that
// descends reads the user's records again.
func (f *BlobFinder) FindRecords(ctx context.Context, address ObjectAddress) (records []storageapi.Record, _ error) {
	if err := f.loadIndex(ctx); err != nil {
		return nil, err
	}
	if f.records != nil && f.foundAddress == address {
		return f.foundRecords, nil
	} else if f.records == nil || f.foundAddress.User != address.User || address.Compare(f.foundAddress) < 0 {
		if f.records != nil {
			f.records.close()
		}
		f.records = newItemCursor(f.reader.mergeStampedRecords(ctx, *f.index, GetUserRange(address.User, address.User), false))
	}
	err := f.records.visitSpan(address, address, func(stored *item) error {
		if record := stored.convertForImport().Record; len(record.Key) > 0 && !stored.isLost && !record.IsMissingBlobs() {
			records = append(records, record)
		}
		return nil
	})
	f.foundAddress, f.foundRecords = address, records
	return records, err
}

// FindBlob returns a function that reads a chunk of the backup's copy of blob. That fetches
// only the file which holds the chunk, and keeps it until it needs another. Both fail with an
// error for which IsDamage is true if the backup has no intact copy. Users must not descend.
func (f *BlobFinder) FindBlob(ctx context.Context, user wire.StorageID, blob storageapi.BlobRef) (func(index uint32) ([]byte, error), error) {
	if err := f.selectUser(ctx, user); err != nil {
		return nil, err
	}
	stored, exists := f.blobs[blob.ID]
	if !exists || stored.chunkCount != blob.ChunkCount {
		return nil, fmt.Errorf("the backup lacks blob %x: %w", blob.ID, wire.ErrNotFound)
	}
	var content []byte
	contentIndex := -1
	return func(index uint32) (chunk []byte, err error) {
		if partIndex := int(index / chunksPerPart); partIndex != contentIndex {
			if content, err = f.reader.readPart(ctx, user, &stored, partIndex); err != nil {
				return nil, err
			}
			contentIndex = partIndex
		}
		unread := content
		for range index%chunksPerPart + 1 {
			if chunk, unread, err = cutFrame(unread); err != nil {
				return nil, err
			}
		}
		return chunk, nil
	}, nil
}

// HasBlobs reports whether the backup has a blob of the object at address. Users must not descend.
func (f *BlobFinder) HasBlobs(ctx context.Context, address ObjectAddress) (bool, error) {
	err := f.selectUser(ctx, address.User)
	return f.hasBlobs[address], err
}

func (f *BlobFinder) selectUser(ctx context.Context, user wire.StorageID) error {
	if f.catalog == nil {
		if err := f.loadIndex(ctx); err != nil {
			return err
		}
		f.catalog = newItemCursor(f.reader.mergeCatalog(ctx, *f.index, wire.Range{Start: user, End: f.entry.Range.End}))
	} else if f.user == user {
		return nil
	}
	f.user, f.blobs, f.hasBlobs = user, map[storageapi.BlobID]blobCopy{}, map[ObjectAddress]bool{}
	return f.catalog.visitUser(user, func(stored *item) error {
		for _, blob := range stored.blobs {
			f.blobs[blob.id], f.hasBlobs[stored.getAddress()] = blob, true
		}
		return nil
	})
}
