package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const maxConcurrentObjectCount = 32

// The reasons, besides export.ErrUnordered, for which an object of a returned replica is not copied.
var (
	errIdentical  = errors.New("the partition has the same object")
	errSuperseded = errors.New("the partition's first contents had the same object or a newer one")
	errRecovered  = errors.New("an interrupted attempt has recovered the object")
	errChanged    = errors.New("the object has been written or deleted since")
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
// It needs wire.ClusterVersion4.
type Merge struct {
	History
	// Ancestors holds the first contents of the partitions that the backup of PartitionBase has copied.
	Ancestors map[wire.Range]Ancestor
	Users     wire.Range
	Target    export.Target
	Storage   *storageclient.Client
	// FindFilled reads the backup of PartitionBase.
	FindFilled export.FindFilledFunc
	// StartIndex, unless zero, is the partition's applied index before the first attempt at the merge.
	StartIndex uint64
	// TombstoneHorizon is the index up to which the replica may have purged its deletions, or unknownHorizon.
	TombstoneHorizon uint64
	// IsDryRun counts without changing any object. It records deletions too, because the replica is discarded next.
	IsDryRun bool
	// IsVersionedByDefault is wire.ClusterSettings.Versioning.
	IsVersionedByDefault bool

	// startTime is the cluster's time at the start of Run.
	startTime time.Time
	// usersWithConfig is the set of users who have a config in the replica. Configs precede all records.
	usersWithConfig sync.Map
	// isBackupUnreadable means that FindFilled has failed.
	isBackupUnreadable atomic.Bool

	mutex   sync.Mutex
	summary Summary
}

// Run merges the items of the replica. It is safe to run again.
func (m *Merge) Run(ctx context.Context, items export.Source) (Summary, error) {
	// The update that carries the history also reports the time.
	_, err := m.Storage.FetchDefaultRuleHistory(ctx, time.Now())
	if err == nil {
		m.startTime, err = m.Storage.GetClusterTime()
	}
	if err != nil {
		return Summary{}, err
	}
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxConcurrentObjectCount)
	var object []*export.Item
	var contents replicaContents
	var runningMerges sync.WaitGroup
	mergeAsync := func(complete []*export.Item) {
		runningMerges.Add(1)
		merges.Go(func() error {
			defer runningMerges.Done()
			return m.countOutcome(m.mergeItems(ctx, complete))
		})
	}
	startMerge := func() {
		if len(object) > 0 {
			if mergeAsync(object); m.mayLackDeletions(object[0].User) {
				contents.addObject(object)
			}
		}
		object = nil
	}
	err = export.VisitItems(items, func(item *export.Item) error {
		if len(object) > 0 && !isSameObject(item, object[0]) {
			startMerge()
		}
		if m.Users.Contains(item.User) {
			if object = append(object, item); item.Kind == export.KindConfig {
				m.usersWithConfig.Store(item.User, nil)
			}
		}
		return ctx.Err()
	})
	if err == nil {
		startMerge()
		runningMerges.Wait()
		err = m.visitPurgedDeletions(ctx, &contents, m.readObject, mergeAsync)
	}
	err = cmp.Or(merges.Wait(), err)
	return m.summary, err
}

// getObjectID returns nothing for a config.
func getObjectID(item *export.Item) []byte {
	return item.Record.Key[:min(len(item.Record.Key), storageapi.ObjectIDBytes)]
}

func isSameObject(left, right *export.Item) bool {
	return left.User == right.User && bytes.Equal(getObjectID(left), getObjectID(right))
}

// mergeItems merges a config, a retained record, or the records and deletions of one object.
func (m *Merge) mergeItems(ctx context.Context, items []*export.Item) error {
	if !slices.ContainsFunc(items, func(item *export.Item) bool { return !m.isInBackup(item.User, getReturnedRevision(&item.Record)) }) {
		return errSuperseded
	}
	outcome := m.mergeWithRetries(ctx, items, m)
	if errors.Is(outcome, errChanged) && items[0].Kind == export.KindRecord && m.Target.IsHeld(items[0].User) {
		outcome = m.retainRecords(ctx, items)
	}
	if outcome == nil && !m.IsDryRun || slices.Contains([]error{errIdentical, errSuperseded, errRecovered, errChanged}, outcome) {
		return cmp.Or(m.recordDeletions(ctx, items), outcome)
	}
	return outcome
}

// retainRecords stores the records of a held user's object that was changed later as retained records, because
// that change would have retained them. It returns errChanged if it stores none.
func (m *Merge) retainRecords(ctx context.Context, items []*export.Item) error {
	outcome := errChanged
	current, err := m.readObject(ctx, items[0])
	if err != nil {
		return err
	}
	isStored := map[string]bool{} // A merged version may have another key and label.
	for _, record := range current {
		isStored[string(export.ParseVersion(record).EncryptedSummary)] = !record.Expiry.HasNoValue
	}
	for _, item := range items {
		if item.Record.Deleted || item.Record.Expiry.HasNoValue || isStored[string(export.ParseVersion(item.Record).EncryptedSummary)] {
			continue
		}
		retained := *item
		retained.Kind, retained.Record.Key = export.KindRetained, m.Target.GetRetainedKey(&item.Record)
		if err := m.mergeWithRetries(ctx, []*export.Item{&retained}, alwaysNewer{}); err == nil || errors.Is(err, errRecovered) {
			outcome = nil
		} else if !errors.Is(err, errIdentical) && !errors.Is(err, errSuperseded) {
			return err
		}
	}
	return outcome
}

// mergeWithRetries compares again after a failed condition, whose cause may be a new expiry time.
func (m *Merge) mergeWithRetries(ctx context.Context, items []*export.Item, order orderChecker) (err error) {
	for range export.MaxAttemptCount {
		if items[0].Kind == export.KindConfig {
			err = m.mergeConfig(ctx, items[0])
		} else {
			err = m.mergeObject(ctx, items, order)
		}
		if _, isConfigChanged := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChanged && !errors.Is(err, storageapi.ErrConditionFailed) {
			return err
		}
	}
	return export.ErrUnordered
}

func (m *Merge) countOutcome(err error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case err == nil, errors.Is(err, errRecovered):
		m.summary.RecoveredObjects++
	case errors.Is(err, errIdentical), errors.Is(err, errSuperseded), errors.Is(err, wire.ErrErased):
	case errors.Is(err, errChanged):
		m.summary.ChangedObjects++
	case errors.Is(err, export.ErrUnordered):
		m.summary.UnorderedObjects++
	case errors.Is(err, errUnreadable), errors.Is(err, storageclient.ErrNotAdopted), errors.Is(err, wire.ErrInvalid):
		m.summary.UnreadableObjects++
	default:
		return err
	}
	return nil
}

func (m *Merge) commit(ctx context.Context, commit *storageapi.Commit) error {
	return storageclient.RetryOverload(ctx, func() error {
		_, err := m.Storage.Commit(ctx, commit)
		return err
	})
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
