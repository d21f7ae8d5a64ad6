package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/storage/partition"
	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// copyVerdictTimeout bounds the delay of the next heartbeat.
const copyVerdictTimeout = 2 * time.Second

// saveBackoff spaces the saves that fail with ENOSPC, because each attempt nearly fills the disk.
var saveBackoff = wait.Backoff{MinDelay: 5 * time.Second, MaxDelay: 10 * time.Minute}

// errSavePostponed means that a replica stays stored until the disk has space for its export.
var errSavePostponed = errors.New("the disk has no space for a returned replica")

// inactiveReplicaManager decides whether each replica that must not run is deleted, or first saved as a returned
// replica.
type inactiveReplicaManager struct {
	server     *partition.Server
	returned   *returned.Store
	controller *placement.Client
	logger     *slog.Logger

	// saveRetries is for each partition, so that a replica which does not fit delays no smaller one.
	saveRetries map[wire.PartitionID]saveRetry
	// nextSaveTime lets a heartbeat pass between two failed saves.
	nextSaveTime time.Time
}

type saveRetry struct {
	delay time.Duration
	dueAt time.Time
}

func (a *agent) newInactiveReplicaManager(server *partition.Server) (*inactiveReplicaManager, error) {
	store, err := returned.OpenStore(durable.GetPinnedPath(a.stores.root), a.Logger)
	return &inactiveReplicaManager{server: server, returned: store, controller: a.controller, logger: a.Logger, saveRetries: map[wire.PartitionID]saveRetry{}}, err
}

// releaseReplicas stops the replicas of ids, and returns those that may be deleted: they are
// empty, a running majority holds their writes, or they have been saved as returned replicas.
// released is also valid with errSavePostponed.
func (m *inactiveReplicaManager) releaseReplicas(ctx context.Context, ids []wire.PartitionID) (released []wire.PartitionID, saveErr error) {
	var copies []placement.ReplicaCopy
	stored := m.server.ListReplicas()
	for _, id := range ids {
		wasAbsent := m.server.GetGroup(id) == nil
		replica, hasData, err := m.server.StopReturnedReplica(id)
		switch {
		case err != nil:
			return nil, describeKeepError(id, err)
		case hasData:
			copies = append(copies, placement.ReplicaCopy{ReturnedReplica: replica, Replica: stored[id], WasAbsent: wasAbsent})
		default:
			released = append(released, id)
		}
	}
	for index, verdict := range m.assessCopies(ctx, copies) {
		replica := copies[index].ReturnedReplica
		if verdict == placement.CopyUnique {
			if err := m.saveReplica(replica); errors.Is(err, errSavePostponed) {
				saveErr = err
				continue
			} else if err != nil {
				return nil, describeKeepError(replica.Partition, err)
			}
		}
		if verdict == placement.CopyUnique || verdict == placement.CopyRedundant {
			released = append(released, replica.Partition)
		}
	}
	return released, saveErr
}

// saveReplica returns errSavePostponed after ENOSPC, and then without an attempt until the retry is due.
func (m *inactiveReplicaManager) saveReplica(replica placement.ReturnedReplica) error {
	retry := m.saveRetries[replica.Partition]
	if now := time.Now(); now.Before(m.nextSaveTime) || now.Before(retry.dueAt) {
		return errSavePostponed
	}
	m.logger.Warn("a replica has returned after its partition was lost or replaced; see `shredstore partition returned list`", "partition", replica.Partition)
	err := m.returned.SaveReplica(replica, m.server.ExportReturnedReplica)
	if !errors.Is(err, syscall.ENOSPC) {
		delete(m.saveRetries, replica.Partition)
		return err
	}
	delay := saveBackoff.GetNextDelay(retry.delay)
	m.saveRetries[replica.Partition], m.nextSaveTime = saveRetry{delay: delay, dueAt: time.Now().Add(delay)}, time.Now().Add(maxHeartbeatInterval)
	m.logger.Error("postponing the export of a returned replica; free space on the node's disk",
		"partition", replica.Partition, "retry_delay", delay, "error", err)
	return errSavePostponed
}

// assessCopies returns no verdicts if the controller does not answer.
func (m *inactiveReplicaManager) assessCopies(ctx context.Context, copies []placement.ReplicaCopy) []placement.CopyVerdict {
	if len(copies) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, copyVerdictTimeout)
	defer cancel()
	verdicts, err := m.controller.AssessCopies(ctx, copies)
	if err != nil || len(verdicts) != len(copies) {
		m.logger.Warn("keeping replicas until the controller has compared them with their groups", "replica_count", len(copies), "error", err)
		return nil
	}
	return verdicts
}

// describeKeepError wraps err so that it matches no error class but wire.ErrCorrupt. If it matched ENOSPC, the agent
// would delete stores to free space.
func describeKeepError(id wire.PartitionID, err error) error {
	if errors.Is(err, wire.ErrCorrupt) {
		return err
	}
	return fmt.Errorf("keep the returned replica of partition %d: %s", id, err.Error())
}

// salvageFromReturnedReplicas searches the returned replicas for lost values, once for each list of them, when
// the node's replicas have caught up. It repeats that while a peer reports damage, whose snapshots may be unfinished.
func (s *openStore) salvageFromReturnedReplicas(ctx context.Context, heartbeat *placement.Heartbeat) {
	isRebuilt := len(heartbeat.Recovering) == 0 && !s.replicas.needsMapAgain && s.replicas.version != placement.Version{}
	if len(heartbeat.Returned) == 0 || !isRebuilt || s.isSalvaging.Swap(true) {
		return
	}
	s.background.Go(func() {
		defer s.isSalvaging.Store(false)
		if slices.Equal(s.salvaged, heartbeat.Returned) {
			return
		}
		verdict, err := s.assessStores(ctx, placement.StoreQuery{})
		err = errors.Join(err, s.server.SalvageLostValues(ctx, []string{s.returned.GetDirectory()}, verdict.LostValuePeers))
		if err == nil && len(verdict.LostValuePeers) == 0 {
			s.salvaged, s.salvageDelay = heartbeat.Returned, 0
			return
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("searching the returned replicas for lost values failed", "error", err)
		}
		s.salvageDelay = inspectionBackoff.GetNextDelay(s.salvageDelay)
		_ = wait.Sleep(ctx, s.salvageDelay) // It only spaces the attempts.
	})
}

// discardReturned serves placement.MethodDiscardReplicas.
func (s *openStore) discardReturned(_ context.Context, _ transport.Peer, names []string) (struct{}, error) {
	s.Logger.Warn("discarding returned replicas", "replica_count", len(names))
	return struct{}{}, s.returned.DeleteReplicas(names)
}
