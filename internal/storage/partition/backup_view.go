package partition

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

// flushDelayDivisor is the part of its duration for which a paced view waits for a flush that is due anyway.
const flushDelayDivisor = 4

// UseBackupView calls use with a view of partition that includes every write
// acknowledged before the call. Only the leader has one.
func (s *Server) UseBackupView(ctx context.Context, partition wire.PartitionID, use func(export.View) error) error {
	return s.UsePacedView(ctx, partition, 0, use)
}

// UsePacedView is UseBackupView for work that should end within duration, and until then yields to requests.
// A zero duration disables that.
func (s *Server) UsePacedView(ctx context.Context, partition wire.PartitionID, duration time.Duration, use func(export.View) error) error {
	startedAt := time.Now()
	r, err := s.beginCall(partition, wire.RoleStorage)
	if err != nil {
		return err
	}
	defer s.calls.Done()
	view, err := r.openPinnedView(ctx, min(duration/flushDelayDivisor, maxFlushInterval))
	if err != nil {
		return err
	}
	defer view.Close()
	var pacer *iosched.Pacer
	if duration > 0 {
		pacer = s.scheduler.NewPacer(func() float64 { return 2*float64(time.Since(startedAt))/float64(duration) - 1 })
	}
	return use(&backupView{
		pinnedView: view, replica: r, pacer: pacer, term: r.group.GetStatus().LastTerm,
		hasStamps: view.HasStamps() || s.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion5, hasEarlierReplicas: r.hasEarlierReplicas(),
	})
}

// IsLeader reports whether this node believes that it leads partition.
func (s *Server) IsLeader(partition wire.PartitionID) bool {
	group := s.GetGroup(partition)
	return group != nil && group.GetStatus().IsLeader
}

// GetLeader returns the node that this node believes to lead partition, or zero.
func (s *Server) GetLeader(partition wire.PartitionID) wire.NodeID {
	if group := s.GetGroup(partition); group != nil {
		return group.GetStatus().Leader
	}
	return 0
}

// backupView implements export.View.
type backupView struct {
	*pinnedView
	replica *replica
	term    uint64
	// These are fixed when the view is opened.
	hasStamps, hasEarlierReplicas bool
	sinceIndex                    uint64
	// pacer may be nil.
	pacer *iosched.Pacer
	// changes, unless nil, holds the result of the last visit of a view with a sinceIndex.
	changes *cachedChanges
}

// maxCachedChangeCount bounds cachedChanges to about 40 MB.
const maxCachedChangeCount = 100_000

// cachedChanges saves a second scan of the index, because a delta visits its blobs before its records.
type cachedChanges struct {
	users wire.Range
	items []engine.Item
}

func (v *backupView) SelectChanges(sinceIndex uint64) export.View {
	selected := *v
	selected.sinceIndex, selected.changes = sinceIndex, nil
	return &selected
}

func (v *backupView) GetTerm() uint64 { return v.term }

func (v *backupView) GetCoverage(users wire.Range) storageapi.Coverage {
	if !v.hasStamps {
		return nil
	}
	coverage := v.pinnedView.GetCoverage(v.term, true).SelectUsers(users)
	for index := range coverage {
		if !v.hasEarlierReplicas { // The backup then omits the tombstones.
			coverage[index].PurgedIncarnation = max(coverage[index].PurgedIncarnation, v.replica.getIncarnationOrder())
		}
	}
	return coverage
}

// addStamps returns a function that calls visit with the stamps of each config, record and tombstone.
func (v *backupView) addStamps(visit func(*export.Item, bool) error) (func(*export.Item, bool) error, error) {
	if !v.hasStamps {
		return visit, nil
	}
	resolver, err := v.NewStampResolver()
	return func(item *export.Item, isDamaged bool) error {
		if item.Kind != export.KindFence {
			resolver.SetStamps(item.User, &item.Record)
		}
		return visit(item, isDamaged)
	}, err
}

// listEntries yields the entries and tombstones of kind for users, and ends with an error or nothing.
func (v *backupView) listEntries(kind engine.EntryKind, users wire.Range) iter.Seq2[*engine.Item, error] {
	return func(yield func(*engine.Item, error) bool) {
		err := v.VisitEntries(kind, users.Start, v.sinceIndex, true, func(item *engine.Item) error {
			v.pacer.CountItem()
			if !users.Contains(item.User) || !item.Expiry.IsStaged() && !yield(item, nil) {
				return errStopVisit
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopVisit) {
			yield(nil, err)
		}
	}
}

// visitRange passes visit the records and tombstones of users. A user's retained records
// follow the others, as their keys do. isCloned means that visit may keep the slices of the item.
func (v *backupView) visitRange(users wire.Range, visit func(item *engine.Item, isCloned bool) error) error {
	if cached := v.changes; cached != nil && cached.users == users {
		v.changes = nil
		for index := range cached.items {
			if err := visit(&cached.items[index], true); err != nil {
				return err
			}
		}
		return nil
	}
	return v.scanRange(users, func(item *engine.Item) error { return visit(item, false) })
}

func (v *backupView) scanRange(users wire.Range, visit func(*engine.Item) error) error {
	nextRetained, stop := iter.Pull2(v.listEntries(engine.KindRetained, users))
	defer stop()
	retained, err, _ := nextRetained()
	visitRetainedBefore := func(record *engine.Item) {
		for err == nil && retained != nil && (record == nil || retained.User.Compare(record.User) < 0) {
			if err = visit(retained); err == nil {
				retained, err, _ = nextRetained()
			}
		}
	}
	for record, listErr := range v.listEntries(engine.KindRecord, users) {
		if err = cmp.Or(err, listErr); err == nil {
			visitRetainedBefore(record)
		}
		if err != nil {
			return err
		}
		if err = visit(record); err != nil {
			return err
		}
	}
	visitRetainedBefore(nil)
	return err
}

func (v *backupView) VisitSizes(users wire.Range, visit func(wire.StorageID, storageapi.Revision, int)) error {
	return v.scanRange(users, func(item *engine.Item) error {
		if item.Deleted {
			visit(item.User, item.Revision, 0)
		} else {
			visit(item.User, item.Revision, item.GetSizeBytes(true))
		}
		return nil
	})
}

func (v *backupView) VisitItems(ctx context.Context, users wire.Range, isSelected func(wire.StorageID, storageapi.Revision) bool,
	visit func(*export.Item, bool) error,
) error {
	visit, err := v.addStamps(visit)
	if err != nil {
		return err
	}
	pages := backupPages{replica: v.replica, pacer: v.pacer, visit: visit}
	err = v.VisitUsers(users.Start, v.sinceIndex, func(user wire.StorageID, state engine.UserState, config []byte) error {
		if !users.Contains(user) {
			return errStopVisit
		}
		if isSelected(user, state.GetRevision()) {
			item := &export.Item{Kind: export.KindConfig, User: user, Record: storageapi.Record{Revision: state.GetRevision(), Value: slices.Clone(config)}}
			if state.IsFenced() {
				item.Kind = export.KindFence
			} else if len(config) == 0 {
				return nil
			}
			pages.userItems = append(pages.userItems, item)
		}
		return nil
	})
	if err == nil || errors.Is(err, errStopVisit) {
		err = v.visitRange(users, func(item *engine.Item, isCloned bool) error {
			if !isSelected(item.User, item.Revision) {
				return nil
			} else if isCloned {
				return pages.addRecord(ctx, *item)
			}
			return pages.addRecord(ctx, item.Clone())
		})
	}
	if err == nil {
		err = pages.flushPage(ctx)
	}
	for index := 0; index < len(pages.userItems) && err == nil; index++ {
		err = visit(pages.userItems[index], false)
	}
	return err
}

func (v *backupView) VisitBlobRecords(users wire.Range, visit func(*export.Item) error) error {
	visitWithStamps, err := v.addStamps(func(item *export.Item, _ bool) error { return visit(item) })
	if err != nil {
		return err
	}
	cached := &cachedChanges{users: users}
	if v.sinceIndex == 0 {
		cached = nil
	}
	err = v.scanRange(users, func(item *engine.Item) error {
		if cached != nil && len(cached.items) < maxCachedChangeCount {
			cached.items = append(cached.items, item.Clone())
		} else {
			cached = nil
		}
		if len(item.Blobs) == 0 {
			return nil
		}
		stored := item.Clone()
		record := storageapi.Record{Key: stored.Key, Revision: stored.Revision, Expiry: stored.Expiry, Attributes: stored.Attributes, Blobs: stored.Blobs}
		return visitWithStamps(&export.Item{Kind: export.KindRecord, User: stored.User, Record: record}, false)
	})
	if err == nil {
		v.changes = cached
	}
	return err
}

func (v *backupView) AppendChunk(ctx context.Context, buffer []byte, user wire.StorageID, blob storageapi.BlobRef, index uint32) ([]byte, error) {
	return v.replica.appendPinnedChunk(ctx, v.pinnedView, buffer, storageapi.ChunkID{User: user, Blob: blob, Index: index})
}

// backupPages reads records a page at a time, and visits each after the fence or
// config of its user.
type backupPages struct {
	replica *replica
	pacer   *iosched.Pacer
	visit   func(*export.Item, bool) error
	// userItems holds the fences and configs that have not been visited yet.
	userItems []*export.Item
	page      []engine.Item
	pageBytes int
}

func (p *backupPages) addRecord(ctx context.Context, item engine.Item) error {
	p.page = append(p.page, item)
	if p.pageBytes += item.GetSizeBytes(true); len(p.page) < maxBulkPageRecords && p.pageBytes < maxReplyBytes {
		return nil
	}
	return p.flushPage(ctx)
}

func (p *backupPages) flushPage(ctx context.Context) error {
	page := p.page
	p.page, p.pageBytes = page[:0], 0
	records, damage, err := p.replica.readInBulk(ctx, iosched.Backup, page)
	if err != nil {
		return err
	}
	for index, stored := range page {
		p.pacer.CountItem()
		for ; len(p.userItems) > 0 && p.userItems[0].User.Compare(stored.User) <= 0; p.userItems = p.userItems[1:] {
			if err := p.visit(p.userItems[0], false); err != nil {
				return err
			}
		}
		if err := p.visit(&export.Item{Kind: export.KindRecord, User: stored.User, Record: records[index]}, damage[index] != nil); err != nil {
			return err
		}
	}
	return errors.Join(ctx.Err(), p.replica.ctx.Err())
}
