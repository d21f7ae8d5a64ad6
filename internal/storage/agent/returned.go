package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// keepIfSuperseded copies a replica that is about to be deleted, if its partition was
// re-created or recovered without it. It may hold the only copy of acknowledged writes.
func (s *session) keepIfSuperseded(ctx context.Context, id wire.PartitionID) error {
	if s.Placement.GetClusterVersion() < wire.ClusterVersion3 {
		return nil
	}
	replica, isKept, err := s.server.StopReturnedReplica(id)
	if isKept {
		isKept, err = s.controller.CheckSuperseded(ctx, replica)
	}
	if isKept {
		s.Logger.Warn("a replica has returned after its partition was replaced; see `shredstore partition returned list`", "partition", id)
		err = s.returned.SaveReplica(replica, func(writer *export.Writer) (int, error) { return s.server.ExportReturnedReplica(replica, writer) })
	}
	if err != nil && !errors.Is(err, wire.ErrCorrupt) {
		// The error loses its class, because the agent answers a full disk by deleting stores.
		return fmt.Errorf("keep the returned replica of partition %d: %s", id, err.Error())
	}
	return err
}

// keepRefusedStore is keepIfSuperseded for each replica of a store that must not run.
func (s *session) keepRefusedStore(ctx context.Context) error {
	// The cluster version arrives with the map.
	if _, err := s.Placement.WaitForMap(ctx, func(current *placement.Map) bool { return current.Version.HistoryID != 0 }); err != nil {
		return err
	}
	for id := range s.server.ListReplicas() {
		if err := s.keepIfSuperseded(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// discardReturned serves placement.MethodDiscardReplicas.
func (s *session) discardReturned(_ context.Context, _ transport.Peer, names []string) (struct{}, error) {
	s.Logger.Warn("discarding returned replicas", "replica_count", len(names))
	return struct{}{}, s.returned.DeleteReplicas(names)
}
