package keyservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/keyclient"
	"github.com/harbornote/shredstore/internal/keyservice/protocol"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/wire"
)

const (
	// erasureStepInterval is also the time for which fences accumulate.
	erasureStepInterval = 50 * time.Millisecond
	storageCallTimeout  = 2 * time.Second
)

// runErasures drives protocol.Leader.
func (t *term) runErasures() {
	for waitForEvent(t.ctx, erasureStepInterval, nil) {
		commands, err := t.logic.Step()
		t.reportProblem(t.ctx, "advance erasures", err)
		for _, batch := range t.logic.Erasures.StartFences() {
			go t.commitFences(batch)
		}
		for _, command := range commands {
			t.retryUntilDone("advance erasures", func() error {
				if _, err := t.propose(t.ctx, command); wire.IsTransient(err) {
					return err
				}
				return nil // A rejected command is obsolete.
			})
		}
		if age, blocker := t.logic.DescribeOldestErasure(); age >= protocol.OverdueTimeout {
			t.reportProblem(t.ctx, "issue overdue receipt", fmt.Errorf("an erasure request is %s old and waits for %s; "+
				"fences and the key archive no longer delay it", age.Round(time.Second), blocker))
		}
	}
}

func (t *term) commitFences(batch protocol.FenceBatch) {
	ctx, cancel := context.WithTimeout(t.ctx, storageCallTimeout)
	defer cancel()
	err := cmp.Or(t.Storage.Fence(ctx, batch.StorageIDs)...)
	t.logic.Erasures.FinishFence(batch, err == nil)
	if err != nil {
		t.reportProblem(t.ctx, "fence users", fmt.Errorf("partition %d: %w", batch.Partition, err))
	}
}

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
	for batch := range slices.Chunk(subjects, keyclient.MaxBatchUserCount) {
		if err := s.eraseSubjects(s.ctx, "", batch); err != nil {
			return err
		}
	}
	return nil
}

// eraseSubjects returns nil once every one of subjects has a committed tombstone.
func (t *term) eraseSubjects(ctx context.Context, accessKeyID string, subjects []wire.Subject) error {
	if err := t.waitForPredecessorLeases(ctx); err != nil {
		return err
	}
	for {
		command, err := t.unlocked.BuildErasureRequest(accessKeyID, subjects, time.Now())
		if err != nil || len(command.Targets) == 0 {
			return err
		}
		skipped, err := t.proposeErasures(ctx, command)
		if err != nil {
			return err
		}
		// The first command has charged the access key for the skipped subjects too.
		accessKeyID, subjects = "", skipped
	}
}
