package keyservice

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// fenceScan finds the erasures that a recovery lost but a storage node fenced.
type fenceScan struct {
	*term
	mutex sync.Mutex
	// orphans are the fenced users that have no tombstone.
	orphans map[wire.StorageID]bool
	// unread are the partitions that did not answer.
	unread []wire.PartitionID
}

// scanFences requests the lost erasures again, if the state is a recovered one.
// Each pass handles the partitions that answer.
func (t *term) scanFences() error {
	if !t.state.View().NeedsFenceScan {
		return nil
	}
	partitions := make([]wire.PartitionID, t.Settings.PartitionCount)
	for index := range partitions {
		partitions[index] = wire.PartitionID(index)
	}
	for len(partitions) > 0 {
		scan := fenceScan{term: t, orphans: map[wire.StorageID]bool{}}
		scan.readPartitions(partitions)
		if err := errors.Join(t.ctx.Err(), scan.eraseOrphans()); err != nil {
			return err
		}
		if partitions = scan.unread; len(partitions) > 0 {
			waitForEvent(t.ctx, reopenDelay, nil)
		}
	}
	_, err := t.propose(t.ctx, &state.FinishFenceScan{})
	return err
}

func (s *fenceScan) readPartitions(partitions []wire.PartitionID) {
	const concurrency = 64
	var readers sync.WaitGroup
	for group := range slices.Chunk(partitions, len(partitions)/concurrency+1) {
		readers.Go(func() {
			for _, partition := range group {
				orphans, err := s.listOrphans(partition)
				s.reportProblem(s.ctx, "scan fences", err)
				s.recordPartition(partition, orphans, err == nil)
			}
		})
	}
	readers.Wait()
}

func (s *fenceScan) recordPartition(partition wire.PartitionID, orphans []wire.StorageID, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, storageID := range orphans {
		s.orphans[storageID] = true
	}
	if !isComplete {
		s.unread = append(s.unread, partition)
	}
}

func (s *fenceScan) listOrphans(partition wire.PartitionID) (orphans []wire.StorageID, err error) {
	for after := (wire.StorageID{}); ; {
		ctx, cancel := context.WithTimeout(s.ctx, storageCallTimeout)
		fenced, err := s.Storage.ListFences(ctx, partition, after)
		cancel()
		if err != nil || len(fenced) == 0 {
			return orphans, err
		}
		for _, after = range fenced {
			if isErased, err := s.state.IsErased(after); err != nil {
				return orphans, err
			} else if !isErased {
				orphans = append(orphans, after)
			}
		}
	}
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
		if err := s.eraseSubjects(s.ctx, "", batch); err != nil {
			return err
		}
	}
	return nil
}
