package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// archiveState is what the archiver knows of one repository. Archiver.mutex guards entries and the fields after it.
type archiveState struct {
	location string
	// lastCreateID is the last create job that had finished when base was read.
	lastCreateID string
	// base is the newest backup, or nil. Its entries have a layers.ChainHead.
	base *Manifest
	// point is the newest restore point, or nil.
	point       *Manifest
	lastRoundID string
	// isCopy means that the files may be an incomplete copy of those that the cluster has written.
	isCopy bool

	// entries has the newest chain of every user, in order.
	entries []layers.Entry
	// unconfirmed has a delta of each bundle that entries may need, and that no restore point has needed so far.
	unconfirmed map[string]layers.ChainHead
	// tasks are running. Some may be of earlier rounds.
	tasks []*deltaTask
	// isLate means that the last round has waited for deltas for longer than defaultRoundInterval.
	isLate bool
	// isDiscarded makes the next round read the state again.
	isDiscarded bool
}

// refreshState reads the repository after a change of leader, of location or of the newest backup, and if it has lost the last restore point.
func (a *Archiver) refreshState(ctx context.Context, store *Store, queue *Queue) (*archiveState, error) {
	state := a.state
	isCopy := state != nil && state.location != store.Location
	if state != nil && !isCopy && state.point != nil {
		err := store.checkPointExists(ctx, state.point.ID)
		if isCopy = layers.IsDamage(err); err != nil && !isCopy {
			return nil, err
		}
	}
	isNew := state == nil || isCopy || state.isDiscarded
	if isNew {
		state = &archiveState{location: store.Location, isCopy: isCopy, unconfirmed: map[string]layers.ChainHead{}}
		if err := state.loadPoint(ctx, store, queue.LastPointID); err != nil {
			return nil, err
		}
	}
	base, lastCreateID := state.base, queue.getLastFinishedCreateID()
	if isNew || state.lastCreateID != lastCreateID {
		newest, err := store.copyForRequest().readNewestBackup(ctx, queue.listCreateIDs())
		if err != nil {
			return nil, err
		}
		base = convertToBase(newest)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isNew || state.point == nil && state.base != base {
		a.status = ArchiveStatus{}
	}
	if isNew && state.point != nil {
		a.status.setPoint(state, state.point)
		if confirmed := queue.Confirmation; confirmed.PointID == state.point.ID && !state.isCopy && confirmed.RecoveryPoint.After(a.status.RecoveryPoint) {
			a.status.RecoveryPoint = confirmed.RecoveryPoint
		}
	}
	a.state, state.base, state.lastCreateID = state, base, lastCreateID
	return state, nil
}

// loadPoint continues from the newest readable restore point, if there is one. It closes
// the chains if they may be of another history of the cluster, or may lack files.
func (s *archiveState) loadPoint(ctx context.Context, store *Store, lastPointID string) (err error) {
	if s.point, err = store.readNewestPoint(ctx); s.point == nil {
		return err
	}
	s.lastRoundID, s.entries = s.point.ID, slices.Clone(s.point.Entries)
	s.isCopy = s.isCopy || store.isCopiedPoint(s.point)
	for index := range s.entries {
		s.entries[index].Chain.IsClosed = s.entries[index].Chain.IsClosed || s.isCopy || s.point.ID > lastPointID
	}
	return nil
}

// isCopiedPoint reports whether point was written to another location.
func (s *Store) isCopiedPoint(point *Manifest) bool {
	return cmp.Or(point.Repository, s.Settings.BackupRepository) != s.Location
}

// readNewestPoint returns the newest readable restore point as it is stored, or nil.
func (s *Store) readNewestPoint(ctx context.Context) (*Manifest, error) {
	ids, err := s.ListPointIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Backward(ids) {
		stored, err := s.readPoint(ctx, id)
		if err != nil || errors.Is(stored.err, errForeignBackup) {
			return nil, cmp.Or(err, stored.err)
		} else if stored.err == nil {
			return stored.Manifest, nil
		}
	}
	return nil, nil
}

func (s *Store) checkPointExists(ctx context.Context, id string) error {
	_, err := s.Files.GetRange(ctx, formatPointName(id), 0, 1)
	return err
}

// confirmBundles fails unless the repository, as it is mounted now, has the new bundles and the previous restore point. They may
// have been written while a copy of it was mounted. The next round then extends the last restore point that it has.
func (a *Archiver) confirmBundles(ctx context.Context, store *Store, state *archiveState) error {
	a.mutex.Lock()
	var heads []layers.ChainHead
	for _, head := range state.unconfirmed {
		heads = append(heads, head)
	}
	a.mutex.Unlock()
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentManifestCount)
	if previous := state.point; previous != nil { // The mount may have changed since the round began.
		reads.Go(func() error {
			err := store.checkPointExists(readContext, previous.ID)
			if layers.IsDamage(err) {
				err = fmt.Errorf("the repository has lost restore point %s: %s: %w", previous.ID, err.Error(), wire.ErrUnavailable)
			}
			return err
		})
	}
	for _, head := range heads {
		reads.Go(func() error {
			err := head.CheckLastDelta(readContext, store.Files)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if err == nil {
				delete(state.unconfirmed, head.Last.Name)
			} else if layers.IsDamage(err) {
				state.isDiscarded = true
				err = fmt.Errorf("the repository has lost a new file, so its changes are copied again: %s: %w", err.Error(), wire.ErrUnavailable)
			}
			return err
		})
	}
	return reads.Wait()
}

// convertToBase gives the entries of manifest, which may be nil, a chain without deltas.
func convertToBase(manifest *Manifest) *Manifest {
	for index := 0; manifest != nil && index < len(manifest.Entries); index++ {
		entry := &manifest.Entries[index]
		entry.Chain = layers.ChainHead{BaseID: manifest.ID, SourceID: manifest.ID, CopiedFrom: manifest.ID}
		if entry.IsUnavailable {
			entry.Chain.CopiedFrom = entry.CarriedFrom
		}
	}
	return manifest
}

func compareEntryStart(entry layers.Entry, user wire.StorageID) int {
	return entry.Range.Start.Compare(user)
}

// findEntry returns the index of the entry that holds user.
func (s *archiveState) findEntry(user wire.StorageID) int {
	index, isStart := slices.BinarySearchFunc(s.entries, user, compareEntryStart)
	if !isStart {
		index--
	}
	return index
}

// isCurrent reports whether previous, an earlier part of the entries, is still the chain of its users.
func (s *archiveState) isCurrent(previous *layers.Entry) bool {
	entry := &s.entries[s.findEntry(previous.Range.Start)]
	return entry.Range.Covers(previous.Range) && entry.Index == previous.Index && entry.Chain.Last == previous.Chain.Last &&
		entry.Chain.CopiedFrom == previous.Chain.CopiedFrom
}

// replaceEntry requires that one of the entries covers the range of entry.
func (s *archiveState) replaceEntry(entry layers.Entry) {
	index := s.findEntry(entry.Range.Start)
	parts := append(layers.ClipEntries(s.entries[index:index+1], s.entries[index].Range.ListGaps([]wire.Range{entry.Range})...), entry)
	slices.SortFunc(parts, func(a, b layers.Entry) int { return compareEntryStart(a, b.Range.Start) })
	s.entries = slices.Replace(s.entries, index, index+1, parts...)
}
