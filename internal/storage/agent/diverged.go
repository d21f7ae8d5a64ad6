package agent

import (
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// removeDivergedReplicas keeps each diverged replica as a returned one. The next application of the map starts it
// empty, and its leader then sends a snapshot. While the disk has no space for the export, only that replica stays stopped.
func (s *replicaSet) removeDivergedReplicas() error {
	for id, r := range s.replicas {
		if r.group.GetStatus().IsDiverged {
			s.diverged[id] = true
			delete(s.replicas, id)
		}
	}
	for id := range s.diverged {
		if err := s.keepDivergedReplica(id); errors.Is(err, errSavePostponed) {
			continue
		} else if err != nil {
			return err
		}
		if err := s.server.RemoveReplica(id); err != nil {
			return fmt.Errorf("remove the diverged replica of partition %d: %w", id, err)
		}
		delete(s.diverged, id)
		s.needsMapAgain = true
	}
	return nil
}

// keepDivergedReplica needs no verdict of the controller: the replica has writes that its group has lost.
func (m *inactiveReplicaManager) keepDivergedReplica(id wire.PartitionID) error {
	replica, hasData, err := m.server.StopReturnedReplica(id)
	if err == nil && hasData {
		err = m.saveReplica(replica)
	}
	if err != nil && !errors.Is(err, errSavePostponed) {
		return describeKeepError(id, err)
	}
	return err
}
