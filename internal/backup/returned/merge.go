package returned

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
)

const (
	maxConcurrentObjectCount = 32
	// maxLeftSpanCount bounds the exceptions of a merged coverage, which are part of the partition's state.
	maxLeftSpanCount = 1024
)

// The reasons, besides export.ErrUnordered, for which an object of a returned replica is not copied.
var (
	errNothingNew = errors.New("the partition reflects every change of the returned object")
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
	// LeftSpans includes the last two kinds of objects.
	LeftSpans storageapi.SpanSet
	// CompleteSpans is where the replica had all that a damaged backup has lost.
	CompleteSpans storageapi.SpanSet
}

// Merge gives the objects of Users in a partition the changes of a returned replica, by the rule of package
// stampmerge. It then adds the replica's coverage to the partition's. It needs wire.ClusterVersion5.
type Merge struct {
	Replica Description
	// IsNewestOfMajority means that a majority of the group has returned, so Replica has every committed entry.
	IsNewestOfMajority bool
	// PrecedesLostIncarnation means that another incarnation may have come between that of Replica and the partition's.
	PrecedesLostIncarnation bool
	// IsOnlyUnorderedRestore means that the partition was restored once, and below wire.ClusterVersion3.
	IsOnlyUnorderedRestore bool
	// Fill is that of Target.
	Fill    storageapi.RecoveryState
	Users   wire.Range
	Target  export.Target
	Storage *storageclient.Client
	// StartIndex, unless zero, is the partition's applied index before the first attempt at the merge.
	StartIndex uint64
	// IsDryRun counts without changing any object. It stores tombstones and coverage too, because the replica is discarded next.
	IsDryRun bool
	// IsDiscarded means that the changes which the dry run finds in the replica are given up.
	IsDiscarded bool
	// LocateBlobs returns the chunks that the volumes have of Users. It must cache its result.
	LocateBlobs func() storageclient.BlobLocations

	// Run sets these at its start.
	startTime, chunkDeadline         time.Time
	storedCoverage, returnedCoverage storageapi.Coverage
	orders                           []rangeOrder
	watermarks                       export.Watermarks

	mutex   sync.Mutex
	summary Summary
	// unmergedSpans includes the objects whose returned changes the partition still lacks.
	unmergedSpans storageapi.SpanSet
	// usersWithUnmergedRules has a key for each user whose returned expiry settings the partition may lack.
	usersWithUnmergedRules sync.Map
	// usersWithNewerRules maps each user whose rules the replica had replaced, unknown to the partition, to a
	// function that returns the cached result of listExpiredVersions.
	usersWithNewerRules sync.Map
}

// object holds the records and tombstones of one object in one copy, or else a config or a retained record.
type object struct {
	kind    export.Kind
	address storageapi.ObjectAddress
	records []storageapi.Record
}

// Run merges the items of the replica. It is safe to run again.
func (m *Merge) Run(ctx context.Context, items export.Source) (Summary, error) {
	// The update that carries the history also reports the time.
	var now clustertime.Interval
	_, err := m.Storage.FetchDefaultRuleHistory(ctx, time.Now())
	if err == nil {
		now, err = m.Storage.GetClusterInterval()
	}
	if err == nil {
		m.watermarks, err = m.Target.FetchWatermarks(ctx, m.Users)
	}
	if err != nil {
		return Summary{}, err
	}
	m.storedCoverage, m.returnedCoverage = m.Target.GetCoverage().SelectUsers(m.Users), m.Replica.getCoverage().SelectUsers(m.Users)
	m.startTime, m.chunkDeadline, m.orders = now.Earliest, time.Now().Add(chunkReturnTimeout), m.findOrders()
	if err := m.mergeObjects(ctx, items); err != nil {
		return m.summary, err
	}
	if err := m.commitCoverage(ctx); err != nil {
		return m.summary, err
	}
	return m.summary, m.checkRange()
}

// checkRange fails if a split has taken some of Users away, whose entries the merge may then have missed.
func (m *Merge) checkRange() error {
	moved := storageapi.NewRangeSpans(m.Users)
	for _, part := range m.Target.GetCoverage() {
		moved = moved.Subtract(part.Spans)
	}
	if len(moved) > 0 {
		return fmt.Errorf("the partition no longer holds all of range %s: %w", m.Users, wire.ErrWrongRange)
	}
	return nil
}

// mergeObjects reads both copies in order, because an object that only the partition has may have been deleted without a tombstone.
func (m *Merge) mergeObjects(ctx context.Context, items export.Source) error {
	merges, ctx := errgroup.WithContext(ctx)
	merges.SetLimit(maxConcurrentObjectCount)
	var configMerges sync.WaitGroup
	startMerge := func(returned *object, storedEntries []storageapi.Record) {
		if returned.kind == export.KindConfig {
			configMerges.Add(1)
			merges.Go(func() error {
				defer configMerges.Done()
				return m.countOutcome(returned.address, m.mergeItems(ctx, returned))
			})
			return
		}
		// All configs precede the records. A version that was merged before its bucket's rules could expire by the replaced ones.
		configMerges.Wait()
		if returned.kind != export.KindRecord || m.mayDiffer(returned, storedEntries) {
			merges.Go(func() error { return m.countOutcome(returned.address, m.mergeItems(ctx, returned)) })
		}
	}
	nextStored, stop := iter.Pull2(m.listObjects(m.visitStoredEntries))
	defer stop()
	stored, err, _ := nextStored()
	// skipStored returns the partition's entries at the address of returned, which is nil after the last object.
	skipStored := func(returned *object) (entries []storageapi.Record) {
		for ; stored != nil && err == nil && (returned == nil || stored.address.Compare(returned.address) <= 0); err = cmp.Or(err, ctx.Err()) {
			if returned != nil && stored.address == returned.address {
				entries = stored.records
			} else {
				startMerge(&object{kind: export.KindRecord, address: stored.address}, stored.records)
			}
			stored, err, _ = nextStored()
		}
		return entries
	}
	visitReturned := func(visit func(*export.Item) error) error {
		return export.VisitItems(items, func(item *export.Item) error {
			m.Replica.addStamps(item)
			return visit(item)
		})
	}
	for returned, readErr := range m.listObjects(visitReturned) {
		var storedEntries []storageapi.Record
		if err = cmp.Or(err, readErr, ctx.Err()); err == nil && returned.kind == export.KindRecord {
			storedEntries = skipStored(returned)
		}
		if err != nil {
			break
		}
		startMerge(returned, storedEntries)
	}
	skipStored(nil)
	return cmp.Or(merges.Wait(), err)
}

func (m *Merge) visitStoredEntries(visit func(*export.Item) error) error {
	return m.Target.VisitEntries(func(user wire.StorageID, record storageapi.Record) error {
		record.Key = bytes.Clone(record.Key)
		return visit(&export.Item{Kind: export.KindRecord, User: user, Record: record})
	})
}

// listObjects yields the objects of Users among the items that visitItems visits, and ends with an error or nothing.
func (m *Merge) listObjects(visitItems func(func(*export.Item) error) error) iter.Seq2[*object, error] {
	errStop := errors.New("the iteration has stopped")
	return func(yield func(*object, error) bool) {
		var pending *object
		err := visitItems(func(item *export.Item) error {
			// No object has the ID of storageapi.LostSpansKey, and its tombstone is a command.
			address := storageapi.NewPrefixSpan(item.User, item.Record.Key).First
			if !m.Users.Contains(item.User) || item.Kind == export.KindRecord && address.Object == storageapi.LostSpansKey {
				return nil
			}
			if pending != nil && (pending.address != address || pending.kind != export.KindRecord || item.Kind != export.KindRecord) {
				if !yield(pending, nil) {
					return errStop
				}
				pending = nil
			}
			if pending == nil {
				pending = &object{kind: item.Kind, address: address}
			}
			pending.records = append(pending.records, item.Record)
			return nil
		})
		if err == nil && pending != nil {
			yield(pending, nil)
		} else if err != nil && !errors.Is(err, errStop) {
			yield(nil, err)
		}
	}
}

// mergeItems compares again after a failed condition, because a client has then changed the partition's copy.
func (m *Merge) mergeItems(ctx context.Context, returned *object) (err error) {
	for range export.MaxAttemptCount {
		switch returned.kind {
		case export.KindConfig:
			err = m.mergeConfig(ctx, returned)
		case export.KindRetained:
			err = m.mergeRetained(ctx, returned)
		default:
			err = m.mergeObject(ctx, returned)
		}
		if _, isConfigChanged := errors.AsType[*storageapi.ConfigChangedError](err); !isConfigChanged && !errors.Is(err, storageapi.ErrConditionFailed) {
			return err
		}
	}
	return export.ErrUnordered
}

func (m *Merge) countOutcome(address storageapi.ObjectAddress, err error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLeft := false
	switch {
	case err == nil, errors.Is(err, errRecovered):
		m.summary.RecoveredObjects++
	case errors.Is(err, errNothingNew), errors.Is(err, wire.ErrErased):
	case errors.Is(err, errChanged):
		m.summary.ChangedObjects++
	case errors.Is(err, export.ErrUnordered):
		m.summary.UnorderedObjects, isLeft = m.summary.UnorderedObjects+1, true
	case errors.Is(err, errUnreadable), errors.Is(err, storageclient.ErrNotAdopted), errors.Is(err, wire.ErrInvalid):
		m.summary.UnreadableObjects, isLeft = m.summary.UnreadableObjects+1, true
	default:
		return err
	}
	span := storageapi.SpanSet{{First: address, Last: address}}
	if isLeft {
		m.summary.LeftSpans = m.summary.LeftSpans.JoinBounded(span, maxLeftSpanCount)
	}
	if isLeft || err == nil && m.IsDryRun {
		m.unmergedSpans = m.unmergedSpans.JoinBounded(span, maxLeftSpanCount)
		if m.hasNewerRules(address.User) {
			// Only while the config is not covered does the next merge undo the object's expiry.
			config := storageapi.ObjectAddress{User: address.User}
			m.unmergedSpans = m.unmergedSpans.JoinBounded(storageapi.SpanSet{{First: config, Last: config}}, maxLeftSpanCount)
		}
	}
	return nil
}

func (m *Merge) commit(ctx context.Context, commit *storageapi.Commit) error {
	return storageclient.RetryOverload(ctx, func() error {
		_, err := m.Storage.Commit(ctx, commit)
		return err
	})
}
