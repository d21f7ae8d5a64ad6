package keyservice

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// fenceScan finds the erasures that a recovery lost but a storage node fenced.
type fenceScan struct {
	*term
	mutex sync.Mutex
	// orphans are the fenced users that have no tombstone.
	orphans map[wire.StorageID]bool
	// unread are the ranges whose partitions did not answer.
	unread []wire.Range
}

// scanFences requests the lost erasures again, if the state is a recovered one.
// Each pass handles the partitions that answer.
func (t *term) scanFences() error {
	if !t.state.View().NeedsFenceScan || !t.logic.WaitForMinVersion() {
		return nil
	}
	for ranges := []wire.Range{{}}; len(ranges) > 0; {
		scan := fenceScan{term: t, orphans: map[wire.StorageID]bool{}}
		scan.readRanges(t.divideRanges(ranges))
		if err := errors.Join(t.ctx.Err(), scan.eraseOrphans()); err != nil {
			return err
		}
		if ranges = scan.unread; len(ranges) > 0 {
			waitForEvent(t.ctx, reopenDelay, nil)
		}
	}
	_, err := t.propose(t.ctx, &state.FinishFenceScan{})
	return err
}

// divideRanges divides ranges at the bounds of the known partitions, so that one without
// a majority keeps no other from being read.
func (t *term) divideRanges(ranges []wire.Range) (parts []wire.Range) {
	partitions := t.Storage.ListPartitions()
	for _, users := range ranges {
		var known []wire.Range
		for _, partition := range partitions {
			if partition.Range.Overlaps(users) {
				known = append(known, partition.Range.Intersect(users))
			}
		}
		parts = append(append(parts, known...), users.ListGaps(known)...)
	}
	return parts
}

func (s *fenceScan) readRanges(ranges []wire.Range) {
	const concurrency = 64
	var readers sync.WaitGroup
	for group := range slices.Chunk(ranges, len(ranges)/concurrency+1) {
		readers.Go(func() {
			for _, users := range group {
				orphans, unread, err := s.listOrphans(users)
				s.reportProblem(s.ctx, "scan fences", err)
				s.recordRange(orphans, unread)
			}
		})
	}
	readers.Wait()
}

func (s *fenceScan) recordRange(orphans []wire.StorageID, unread []wire.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, storageID := range orphans {
		s.orphans[storageID] = true
	}
	s.unread = append(s.unread, unread...)
}

// listOrphans returns, after an error, the part of users that it has not read.
func (s *fenceScan) listOrphans(users wire.Range) (orphans []wire.StorageID, unread []wire.Range, _ error) {
	for unread = []wire.Range{users}; len(unread) > 0; {
		ctx, cancel := context.WithTimeout(s.ctx, storageCallTimeout)
		fenced, remaining, err := s.Storage.ListFences(ctx, unread[0])
		cancel()
		if err != nil {
			return orphans, unread, err
		}
		for _, user := range fenced {
			if isErased, err := s.state.IsErased(user); err != nil {
				return orphans, unread, err
			} else if !isErased {
				orphans = append(orphans, user)
			}
		}
		unread = append(remaining, unread[1:]...)
	}
	return orphans, nil, nil
}

func (s *fenceScan) eraseOrphans() error {
	if len(s.orphans) == 0 {
		return nil
	}
	subjects, err := s.unlocked.FindSubjects(s.orphans)
	if err != nil {
		return err
	}
	s.Logger.Info("requesting again the erasures that the recovery lost", "erasure_count", len(subjects))
	for batch := range slices.Chunk(subjects, keyapi.MaxBatchUserCount) {
		if err := s.logic.RequestErasures(s.ctx, driver.Request{RequestTerms: state.RequestTerms{Origin: state.OriginFence}}, batch); err != nil {
			return err
		}
	}
	return nil
}
