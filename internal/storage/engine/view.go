package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// View is a partition as of a flush. While it is open, reclamation keeps the
// values and chunks that it refers to, and nothing else.
type View struct {
	partition *Partition
	snapshot  *pebble.Snapshot
	// nextIngestion is the first that snapshot may lack.
	nextIngestion *ingestion
	// state is set before loaded is done. Reclamation can find the view earlier.
	state  State
	loaded sync.WaitGroup
	// referenceCount is guarded by the engine's mutex.
	referenceCount int
}

// OpenView returns the partition as of the last flush.
func (p *Partition) OpenView() (*View, error) {
	e := p.engine
	e.mutex.Lock()
	view := &View{partition: p, nextIngestion: e.nextIngestion.Load(), referenceCount: 1}
	view.snapshot = e.database.NewSnapshot()
	view.loaded.Add(1)
	defer view.loaded.Done()
	e.views[view] = struct{}{}
	e.mutex.Unlock()
	value, err := readValue(view.snapshot, appendStateKey(nil, p.id))
	if err == nil {
		view.state, err = decodeState(value, e.GetInitialDescriptor(p.id))
	}
	if err != nil {
		view.Close()
		return nil, err
	}
	return view, nil
}

// OpenCurrentView returns a view that includes every update that has returned.
func (p *Partition) OpenCurrentView() (*View, error) { return p.openViewIncluding(p.GetAppliedIndex()) }

// OpenCurrentViewInBackground is OpenCurrentView for a caller that no request waits for. It starts a
// flush only if none has happened within flushDelay, so the views of several partitions share one.
func (p *Partition) OpenCurrentViewInBackground(ctx context.Context, flushDelay time.Duration) (*View, error) {
	const pollCount = 16
	appliedIndex := p.GetAppliedIndex()
	for pollIndex := 0; pollIndex < pollCount && p.GetDurableIndex() < appliedIndex; pollIndex++ {
		if err := wait.Sleep(ctx, flushDelay/pollCount); err != nil {
			return nil, err
		}
	}
	if p.GetDurableIndex() < appliedIndex {
		if err := p.engine.flushInBackground(); err != nil {
			return nil, err
		}
	}
	return p.openViewIncluding(appliedIndex)
}

func (p *Partition) openViewIncluding(appliedIndex uint64) (*View, error) {
	if p.GetDurableIndex() < appliedIndex {
		if err := p.engine.Flush(); err != nil {
			return nil, err
		}
	}
	view, err := p.OpenView()
	if err == nil && view.GetIndex() < appliedIndex {
		view.Close()
		return nil, errRemoved
	}
	return view, err
}

// retainViews returns every open view. The caller closes each.
func (e *Engine) retainViews() []*View {
	e.mutex.Lock()
	views := make([]*View, 0, len(e.views))
	for view := range e.views {
		view.referenceCount++
		views = append(views, view)
	}
	e.mutex.Unlock()
	for _, view := range views {
		view.loaded.Wait()
	}
	return views
}

// Close releases the view.
func (v *View) Close() {
	e := v.partition.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if v.referenceCount--; v.referenceCount == 0 {
		delete(e.views, v)
		_ = v.snapshot.Close() // Closing an open snapshot cannot fail.
	}
}

// GetIndex returns the view's applied index.
func (v *View) GetIndex() uint64 { return v.state.AppliedIndex }

// GetDescriptor returns the descriptor as of the view's index.
func (v *View) GetDescriptor() placement.Descriptor { return v.state.Descriptor }

// GetRange returns the users that the view holds.
func (v *View) GetRange() wire.Range { return v.state.Range }

// ListSplits returns State.Splits.
func (v *View) ListSplits() []EntryID { return v.state.Splits }

// KnowsChangesSince reports whether the view holds every deletion after index.
func (v *View) KnowsChangesSince(index uint64) bool {
	return index >= v.state.TombstoneHorizon && index <= v.state.AppliedIndex
}

// GetTombstoneHorizon returns the index up to which the view may lack deletions.
func (v *View) GetTombstoneHorizon() uint64 { return v.state.TombstoneHorizon }

// EncodeState returns the replica state that Partition.Restore expects.
func (v *View) EncodeState() []byte { return v.state.encode(nil) }

// openIterator covers the view's keys in section from those of the user first.
func (v *View) openIterator(first wire.StorageID, section section) (*pebble.Iterator, error) {
	users := wire.Range{Start: first}
	if v.state.AppliedIndex == 0 || !v.state.Range.Overlaps(users) {
		// Whatever the index holds there belongs to other replicas.
		return v.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(sectionEnd)}})
	}
	lower, upper := getSectionBounds(section, v.state.Range.Intersect(users))
	return v.snapshot.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
}

// visitSection passes visit each key of section, from those of the user first, that
// changed after sinceIndex. It reads little else if that index is recent; see changeindex.go.
func (v *View) visitSection(first wire.StorageID, section section, sinceIndex uint64, visit func(key, value []byte) error) error {
	minRevision := getMinRevision(sinceIndex)
	entries, err := v.openIterator(first, section)
	if err != nil {
		return err
	}
	e := v.partition.engine
	iterator := e.newChangeIterator(entries, section, v.nextIngestion, minRevision)
	if sinceIndex != 0 {
		iterator.users = e.listChangedUsers(v.state.Range, sinceIndex)
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		if value := iterator.Value(); minRevision == 0 || decodeRevision(value) >= minRevision {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// VisitUsers passes visit, in order from first, each user whose fence or config
// is newer than sinceIndex. The function must not retain config.
func (v *View) VisitUsers(first wire.StorageID, sinceIndex uint64, visit func(user wire.StorageID, state UserState, config []byte) error) error {
	return v.visitSection(first, sectionUsers, sinceIndex, func(key, value []byte) error {
		state, config, err := decodeUser(value)
		if err != nil {
			return err
		}
		return visit(decodeKeyUser(key), state, config)
	})
}
