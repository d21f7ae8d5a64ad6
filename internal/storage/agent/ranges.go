package agent

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// reportSplits tells the controller of the splits that this node has applied, and
// raises minVersion to a version that reflects them.
func (s *openStore) reportSplits(ctx context.Context) error {
	unreported := s.replicas.listUnreported()
	if len(unreported) == 0 {
		return nil
	}
	var err error
	s.minVersion, err = s.controller.ReportReplicas(ctx, placement.ReplicaReport{Session: s.id, Replicas: unreported, Incarnations: s.server.ListIncarnations()})
	for _, stored := range unreported {
		s.replicas.reported[stored.Partition] = stored
	}
	s.replicas.needsMapAgain = true
	return classifyControllerError(err)
}

// describeReplicas serves placement.MethodDescribeReplicas.
func (s *openStore) describeReplicas(_ context.Context, _ transport.Peer, partitions []wire.PartitionID) (states []placement.ReplicaState, _ error) {
	stored := s.server.ListReplicas()
	for _, id := range partitions {
		if stored[id] != 0 && s.server.GetGroup(id) == nil {
			return nil, fmt.Errorf("the replica of partition %d has not started yet: %w", id, wire.ErrUnavailable)
		}
		if state, hasData := s.server.DescribeReplica(id); hasData {
			states = append(states, state)
		}
	}
	return states, nil
}

// answerStateQueries returns placement.Heartbeat.StateAnswers. A query that fails gets no states.
func (s *openStore) answerStateQueries(ctx context.Context) map[uint64][]placement.ReplicaState {
	answers := map[uint64][]placement.ReplicaState{}
	for id, partitions := range s.stateQueries {
		answers[id], _ = s.describeReplicas(ctx, transport.Peer{}, partitions)
	}
	return answers
}

func (s *openStore) chooseSplitKey(ctx context.Context, _ transport.Peer, request placement.SplitKeyRequest) (wire.StorageID, error) {
	return s.server.ChooseSplitKey(ctx, request)
}
