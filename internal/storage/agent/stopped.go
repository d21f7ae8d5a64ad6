package agent

import (
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// publishStoppedReplicas replaces s.stopped. Only the goroutine that starts and removes replicas may call it.
func (s *openStore) publishStoppedReplicas() {
	report := &placement.ReplicaReport{Node: s.Endpoint.ID(), Session: s.id, Incarnations: s.server.ListIncarnations()}
	stored, descriptors := s.server.ListReplicas(), map[wire.PartitionID]placement.Descriptor{}
	for _, split := range s.server.ListSplitReplicas() {
		descriptors[split.Partition] = split.Descriptor
	}
	for id, incarnation := range report.Incarnations {
		if s.replicas.replicas[id] == nil {
			descriptor := placement.Descriptor{Range: incarnation.Range, Generation: descriptors[id].Generation}
			report.Replicas = append(report.Replicas, placement.StoredReplica{Partition: id, Replica: stored[id], Descriptor: descriptor})
		} else {
			delete(report.Incarnations, id)
		}
	}
	slices.SortFunc(report.Replicas, func(a, b placement.StoredReplica) int { return a.Range.Start.Compare(b.Range.Start) })
	s.stopped.Store(report)
}

// listStoppedReplicas serves placement.MethodListStoppedReplicas.
func (s *openStore) listStoppedReplicas(context.Context, transport.Peer, struct{}) (*placement.ReplicaReport, error) {
	return s.stopped.Load(), nil
}
