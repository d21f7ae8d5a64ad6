package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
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

const (
	maxConcurrentObjectCount = 32
	// maxAttemptCount bounds the commits for one object that concurrent requests of its user make fail.
	maxAttemptCount = 200
)

// The reasons for which an object of a returned replica is not copied.
var (
	errIdentical  = errors.New("the partition has the same object")
	errRecovered  = errors.New("an interrupted attempt has recovered the object")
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
	// Sources are those of the partition's storageapi.Fill. InexactRanges covers the users
	// of whom a damaged or partial backup may have lacked a change that precedes its source.
	Sources       []storageapi.FillSource
	InexactRanges []wire.Range
	// StartIndex, unless zero, is the partition's applied index before the first attempt at the merge.
	StartIndex uint64
	// IsDryRun counts without writing.
	IsDryRun bool

	mutex   sync.Mutex
	summary Summary
}

// Run merges the items of the replica. It is safe to run again.
func (m *Merge) Run(ctx context.Context, items export.Source) (Summary, error) {
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxConcurrentObjectCount)
	var object []*export.Item
	startMerge := func() {
		if complete := object; len(complete) > 0 {
			merges.Go(func() error { return m.countOutcome(m.mergeItems(ctx, complete)) })
		}
		object = nil
	}
	err := export.VisitItems(items, func(item *export.Item) error {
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

// mergeItems merges a config, a retained record, or the records and deletions of one object.
func (m *Merge) mergeItems(ctx context.Context, items []*export.Item) error {
	user := items[0].User
	index := slices.IndexFunc(m.Sources, func(source storageapi.FillSource) bool { return source.Range.Contains(user) })
	if index < 0 || m.Sources[index].Position.Incarnation > m.Replica.IncarnationOrder {
		return m.mergeOrRetain(ctx, items, false)
	}
	source := m.Sources[index].Position
	isNewer := func(item *export.Item) bool { return storageapi.GetEntryIndex(item.Record.Revision) > source.Index }
	switch {
	case source.Incarnation < m.Replica.IncarnationOrder || slices.ContainsFunc(items, isNewer):
		return m.mergeOrRetain(ctx, items, true)
	case slices.ContainsFunc(m.InexactRanges, func(users wire.Range) bool { return users.Contains(user) }):
		// A replica whose log ends before source can lack a change that the backup reflects.
		return m.mergeOrRetain(ctx, items, m.Replica.LastIndex >= source.Index)
	default:
		return errIdentical
	}
}

// mergeOrRetain stores the records of an object that was changed later as retained records,
// because that change would have retained them if the user is held.
func (m *Merge) mergeOrRetain(ctx context.Context, items []*export.Item, isOrdered bool) error {
	outcome := m.mergeWithRetries(ctx, items, isOrdered)
	if !errors.Is(outcome, errChanged) || items[0].Kind != export.KindRecord || !m.Target.IsHeld(items[0].User) {
		return outcome
	}
	current, err := m.readObject(ctx, items[0])
	if err != nil {
		return err
	}
	for _, item := range items {
		if item.Record.Deleted || item.Record.Expiry.HasNoValue || containsRecord(current, &item.Record) {
			continue
		}
		retained := *item
		retained.Kind, retained.Record.Key = export.KindRetained, m.Target.GetRetainedKey(&item.Record)
		if err := m.mergeWithRetries(ctx, []*export.Item{&retained}, true); err == nil || errors.Is(err, errRecovered) {
			outcome = nil
		} else if !errors.Is(err, errIdentical) {
			return err
		}
	}
	return outcome
}

// mergeWithRetries compares again after a failed condition, whose cause may be a new expiry
// time or the deletion of another object.
func (m *Merge) mergeWithRetries(ctx context.Context, items []*export.Item, isOrdered bool) (err error) {
	first := items[0]
	for range maxAttemptCount {
		if first.Kind == export.KindConfig {
			err = m.mergeConfig(ctx, first, isOrdered)
		} else {
			err = m.mergeObject(ctx, items, isOrdered)
		}
		if _, isConfigChanged := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChanged && !errors.Is(err, storageapi.ErrConditionFailed) {
			return err
		}
	}
	return errUnordered
}

func (m *Merge) countOutcome(err error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case err == nil, errors.Is(err, errRecovered):
		m.summary.RecoveredObjects++
	case errors.Is(err, errIdentical), errors.Is(err, wire.ErrErased):
	case errors.Is(err, errChanged):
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

// classifyIdentical returns errRecovered if the object of item, whose records are current, has
// become identical after StartIndex, and otherwise errIdentical.
func (m *Merge) classifyIdentical(item *export.Item, current map[string]storageapi.Record) error {
	if m.StartIndex == 0 {
		return errIdentical
	}
	var isRecovered bool
	if item.Kind == export.KindRetained {
		isRecovered = storageapi.GetEntryIndex(current[string(item.Record.Key)].Revision) > m.StartIndex
	} else {
		isRecovered, _ = m.Target.IsChangedSince(item.User, getObjectID(item), m.StartIndex) // An error affects only the count.
	}
	if isRecovered {
		return errRecovered
	}
	return errIdentical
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
		return m.classifyIdentical(item, nil)
	}
	if err := m.checkUnchanged(item, isOrdered); err != nil || m.IsDryRun {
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
	commit, reusable := planCommit(items, maps.Clone(current))
	isRetained := first.Kind == export.KindRetained
	switch {
	case len(commit.Mutations) == 0:
		return m.classifyIdentical(first, current)
	case isRetained && !m.Target.IsHeld(first.User):
		return errIdentical // The partition would delete the record again.
	case !isRetained: // A retained record replaces nothing.
		if err := m.checkUnchanged(first, isOrdered); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(items, func(item *export.Item) bool { return item.IsDamaged }) {
		return errUnreadable
	}
	if _, err := commit.Validate(); err != nil || m.IsDryRun {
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
	if !isRetained {
		// The check covers the deletions up to the index, and the condition the later ones.
		commit.Conditions = append(commit.Conditions, storageapi.NewNoDeletionCondition(getObjectID(first), m.Target.GetAppliedIndex()))
		if err := m.checkUnchanged(first, isOrdered); err != nil {
			return err
		}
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

func containsRecord(records map[string]storageapi.Record, record *storageapi.Record) bool {
	existing, exists := records[string(record.Key)]
	return exists && bytes.Equal(existing.Meta, record.Meta) && bytes.Equal(existing.Value, record.Value)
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
		if containsRecord(current, record) {
			delete(current, string(record.Key))
			continue
		}
		put := storageapi.Mutation{Key: storageapi.GetOriginalKey(record.Key), Meta: record.Meta, Value: record.Value, Blobs: slices.Clone(record.Blobs), Expiry: record.Expiry}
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
