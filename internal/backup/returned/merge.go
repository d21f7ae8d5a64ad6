package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxConcurrentObjectCount = 32

// The reasons for which an object of a returned replica is not copied.
var (
	errIdentical  = errors.New("the partition has the same object")
	errChanged    = errors.New("the object has been written or deleted since")
	errUnordered  = errors.New("it is unknown which copy of the object is the newer")
	errUnreadable = errors.New("a record or chunk of the object is lost or unavailable")
)

// Summary counts the objects in which a returned replica differs from the partition.
type Summary struct {
	// RecoveredObjects were written or deleted as in the returned replica.
	RecoveredObjects uint64
	// ChangedObjects were kept, because they were written or deleted later.
	ChangedObjects uint64
	// UnorderedObjects were kept, because they may have been.
	UnorderedObjects  uint64
	UnreadableObjects uint64
}

// Merge makes the objects of Users in a partition equal to those of a returned replica, where
// that has a change which the partition's contents lacked and the partition has none since.
type Merge struct {
	Replica placement.ReturnedReplica
	Users   wire.Range
	Target  export.Target
	Storage *storageclient.Client

	sources []storageapi.FillSource
	mutex   sync.Mutex
	summary Summary
}

// Run merges the items of the replica. It is safe to run again.
func (m *Merge) Run(ctx context.Context, items export.Source) (Summary, error) {
	fill, err := m.Target.GetFill(ctx)
	if err == nil && fill.IsActive {
		err = fmt.Errorf("the restore of the partition is unfinished: %w", wire.ErrConflict)
	}
	if err != nil {
		return Summary{}, err
	}
	m.sources = fill.Sources
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxConcurrentObjectCount)
	var object []*export.Item
	startMerge := func() {
		if complete := object; len(complete) > 0 {
			merges.Go(func() error { return m.mergeItems(ctx, complete) })
		}
		object = nil
	}
	err = export.VisitItems(items, func(item *export.Item) error {
		if len(object) > 0 && (item.User != object[0].User || !bytes.Equal(getObjectID(item), getObjectID(object[0]))) {
			startMerge()
		}
		if m.Users.Contains(item.User) {
			object = append(object, item)
		}
		return ctx.Err()
	})
	if err == nil {
		startMerge()
	}
	err = cmp.Or(merges.Wait(), err)
	return m.summary, err
}

// getObjectID returns nothing for a config.
func getObjectID(item *export.Item) []byte {
	return item.Record.Key[:min(len(item.Record.Key), storageapi.ObjectIDBytes)]
}

// mergeItems merges a config, or the records and deletions of one object.
func (m *Merge) mergeItems(ctx context.Context, items []*export.Item) (err error) {
	index := slices.IndexFunc(m.sources, func(source storageapi.FillSource) bool { return source.Range.Contains(items[0].User) })
	isOrdered := index >= 0 && m.sources[index].Position.Incarnation <= m.Replica.IncarnationOrder
	isNewer := func(item *export.Item) bool {
		source := m.sources[index].Position
		return source.Incarnation < m.Replica.IncarnationOrder || storageapi.GetEntryIndex(item.Record.Revision) > source.Index
	}
	switch {
	case isOrdered && !slices.ContainsFunc(items, isNewer):
		err = m.mergeOmittedObject(ctx, items, m.sources[index].Position)
	case items[0].Kind == export.KindConfig:
		err = m.mergeConfig(ctx, items[0], isOrdered)
	default:
		err = m.mergeObject(ctx, items, isOrdered)
	}
	return m.countOutcome(err)
}

// mergeOmittedObject merges an object whose last change precedes source, because a partial or
// damaged backup can lack it. It returns errIdentical if the replica has no change to repeat.
func (m *Merge) mergeOmittedObject(ctx context.Context, items []*export.Item, source storageapi.PartitionPosition) error {
	isLiveRecord := func(item *export.Item) bool {
		return item.Kind == export.KindRecord && !item.Record.Deleted && !item.IsDamaged
	}
	// A replica whose log ends before source can lack a deletion that the backup reflects.
	if m.Replica.LastIndex < source.Index || !slices.ContainsFunc(items, isLiveRecord) {
		return errIdentical
	}
	err := m.mergeObject(ctx, items, true)
	if errors.Is(err, errChanged) || errors.Is(err, errUnordered) {
		return errIdentical
	}
	return err
}

func (m *Merge) countOutcome(err error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, isConfigChanged := errors.AsType[*storageapi.ConfigChangedError](err)
	switch {
	case err == nil:
		m.summary.RecoveredObjects++
	case errors.Is(err, errIdentical), errors.Is(err, wire.ErrErased):
	case errors.Is(err, errChanged), errors.Is(err, storageapi.ErrConditionFailed), isConfigChanged:
		m.summary.ChangedObjects++
	case errors.Is(err, errUnordered):
		m.summary.UnorderedObjects++
	case errors.Is(err, errUnreadable), errors.Is(err, storageclient.ErrNotAdopted), errors.Is(err, wire.ErrInvalid):
		m.summary.UnreadableObjects++
	default:
		return err
	}
	return nil
}

// checkUnchanged fails unless the object of item is as the partition's incarnation first had it.
func (m *Merge) checkUnchanged(item *export.Item, isOrdered bool) error {
	switch isChanged, err := m.Target.IsChangedSinceFill(item.User, getObjectID(item)); {
	case isChanged:
		return errChanged
	case errors.Is(err, wire.ErrStale), err == nil && !isOrdered:
		return errUnordered
	default:
		return err
	}
}

func (m *Merge) commit(ctx context.Context, commit *storageapi.Commit) error {
	return storageclient.RetryOverload(ctx, func() error {
		_, err := m.Storage.Commit(ctx, commit)
		return err
	})
}

func (m *Merge) mergeConfig(ctx context.Context, item *export.Item, isOrdered bool) error {
	current, err := m.Storage.GetConfig(ctx, item.User)
	if err != nil {
		return err
	}
	if bytes.Equal(current.Value, item.Record.Value) {
		return errIdentical
	}
	if err := m.checkUnchanged(item, isOrdered); err != nil {
		return err
	}
	return m.commit(ctx, &storageapi.Commit{User: item.User, ConfigRevision: current.Revision, NewConfig: item.Record.Value})
}

func (m *Merge) mergeObject(ctx context.Context, items []*export.Item, isOrdered bool) error {
	first := items[0]
	current, err := m.readObject(ctx, first)
	if err != nil {
		return err
	}
	commit, reusable := planCommit(items, current)
	if len(commit.Mutations) == 0 {
		return errIdentical
	}
	// A retained record replaces nothing.
	if first.Kind != export.KindRetained {
		if err := m.checkUnchanged(first, isOrdered); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(items, func(item *export.Item) bool { return item.IsDamaged }) {
		return errUnreadable
	}
	if _, err := commit.Validate(); err != nil {
		return err
	}
	defer func() {
		for _, upload := range commit.Uploads {
			upload.Abort()
		}
	}()
	if err := m.adoptBlobs(ctx, commit, reusable); err != nil {
		return err
	}
	return m.commit(ctx, commit)
}

// readObject returns the partition's records of the object of item, by key.
func (m *Merge) readObject(ctx context.Context, item *export.Item) (map[string]storageapi.Record, error) {
	records := map[string]storageapi.Record{}
	scan := storageapi.Scan{User: item.User, Prefix: getObjectID(item), IncludeValues: true, IsRetained: item.Kind == export.KindRetained, ToleratesDamage: true}
	for {
		var page storageapi.ScanResult
		err := storageclient.RetryOverload(ctx, func() (err error) {
			page, err = m.Storage.Scan(ctx, scan)
			return err
		})
		for _, record := range page.Records {
			records[string(record.Key)], scan.After = record, record.Key
		}
		if !page.More {
			return records, err
		}
	}
}

// planCommit returns the commit that turns current, which it consumes, into items, and the blobs
// of the records that this replaces. Every change of an object's versions writes one of
// its records or the one at its ID, so the conditions notice it.
func planCommit(items []*export.Item, current map[string]storageapi.Record) (*storageapi.Commit, map[storageapi.BlobID]storageapi.BlobRef) {
	id := getObjectID(items[0])
	commit := &storageapi.Commit{User: items[0].User, IgnoreConfig: true, Conditions: []storageapi.Condition{{Key: id, Revision: current[string(id)].Revision}}}
	for _, record := range current {
		commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: record.Key, Revision: record.Revision})
	}
	var puts []storageapi.Mutation
	for _, item := range items {
		record := &item.Record
		if record.Deleted {
			continue
		}
		if existing, exists := current[string(record.Key)]; exists && bytes.Equal(existing.Meta, record.Meta) && bytes.Equal(existing.Value, record.Value) {
			delete(current, string(record.Key))
			continue
		}
		put := storageapi.Mutation{Key: storageapi.GetOriginalKey(record.Key), Meta: record.Meta, Value: record.Value, Blobs: record.Blobs, Expiry: record.Expiry}
		if item.Kind == export.KindRetained {
			put.Operation = storageapi.OperationPutRetained
		}
		puts = append(puts, put)
	}
	reusable := map[storageapi.BlobID]storageapi.BlobRef{}
	for _, replaced := range current {
		commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationDelete, Key: replaced.Key})
		for _, blob := range replaced.Blobs {
			reusable[blob.ID] = blob
		}
	}
	commit.Mutations = append(commit.Mutations, puts...)
	return commit, reusable
}

// adoptBlobs gives commit a blob of reusable, or an upload, for each blob that it writes.
func (m *Merge) adoptBlobs(ctx context.Context, commit *storageapi.Commit, reusable map[storageapi.BlobID]storageapi.BlobRef) error {
	var adopted []*storageapi.BlobRef
	for _, mutation := range commit.Mutations {
		for index, blob := range mutation.Blobs {
			if existing, exists := reusable[blob.ID]; exists && existing.ChunkCount == blob.ChunkCount {
				mutation.Blobs[index] = existing
				delete(reusable, blob.ID)
			} else {
				adopted = append(adopted, &mutation.Blobs[index])
			}
		}
	}
	for _, blob := range adopted {
		upload, err := m.Storage.AdoptBlob(ctx, commit.User, *blob)
		if upload != nil {
			commit.Uploads = append(commit.Uploads, upload)
		}
		if errors.Is(err, storageclient.ErrNotAdopted) {
			err = m.copyBlob(ctx, commit, blob)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// copyBlob copies a blob that another record owns, or of which only a minority has the chunks.
func (m *Merge) copyBlob(ctx context.Context, commit *storageapi.Commit, blob *storageapi.BlobRef) error {
	upload, err := m.Storage.CopyBlob(ctx, commit.User, *blob, func(index uint32) ([]byte, error) {
		chunk, err := m.Storage.ReadChunkRange(ctx, commit.User, *blob, index, 0, blobapi.MaxChunkBytes)
		if err != nil {
			return nil, cmp.Or(ctx.Err(), errUnreadable)
		}
		return chunk.Bytes, nil
	})
	if err == nil {
		commit.Uploads = append(commit.Uploads, upload)
		*blob = upload.Finish()
	}
	return err
}
