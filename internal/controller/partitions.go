package controller

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// recordReplicas returns the version of the map that reflects a node's report.
func (l *leader) recordReplicas(ctx context.Context, peer transport.Peer, report placement.ReplicaReport) (version placement.Version, _ error) {
	report.Node = peer.ID
	if slices.ContainsFunc(report.Replicas, func(stored placement.StoredReplica) bool {
		return stored.Replica.Node() != peer.ID || stored.Generation == 0
	}) {
		return version, fmt.Errorf("node %s reported a replica of another node, or one that never split: %w", peer.ID, wire.ErrInvalid)
	}
	unpermitted, err := l.findUnpermittedReplicas(ctx, peer.ID, report.Incarnations)
	if err != nil {
		return version, err
	}
	report.Incarnations = nil
	report.Replicas = slices.DeleteFunc(report.Replicas, func(stored placement.StoredReplica) bool { return unpermitted[stored.Partition] })
	err = l.changeTopology(ctx, topology.Command{Replicas: &report})
	l.machine.read(func() { version = l.machine.topology.GetViewVersion(peer.ID) })
	return version, err
}

func (l *leader) listPartitions(ctx context.Context, _ struct{}) (response adminapi.PartitionsResponse, _ error) {
	o, err := l.observeRecent(ctx)
	if err != nil {
		return response, err
	}
	histories := l.usage.listHistories(o.Records, time.Now())
	for _, partition := range o.Records.ListPartitions() {
		response.Partitions = append(response.Partitions, o.describePartition(partition, histories[partition.Partition]))
	}
	return response, nil
}

func (o *observation) describePartition(partition *topology.Partition, history usageHistory) adminapi.PartitionStatus {
	usage := history.getUsage()
	status := adminapi.PartitionStatus{
		ID: uint32(partition.Partition), Range: partition.Range.String(), Generation: partition.Generation,
		State: adminapi.PartitionHealthy, PreferredLeader: o.Records.Nodes[partition.PreferredLeader].Name,
		SizeBytes: history.latest.SizeBytes, RecordCount: history.latest.RecordCount,
		WritesPerSecond: math.Round(usage.WritesPerSecond), ReadsPerSecond: math.Round(usage.ReadsPerSecond),
	}
	for replica := range partition.Replicas() {
		status.Nodes = append(status.Nodes, cmp.Or(o.Records.Nodes[replica.Node()].Name, replica.Node().String()))
	}
	slices.Sort(status.Nodes)
	switch healthyCount := o.countHealthyVoters(partition); {
	case partition.IsRecoveryUnfinished():
		status.State = adminapi.PartitionRecovering
	case partition.IsIncomplete():
		status.State = adminapi.PartitionRestoring
	case healthyCount < partition.GetMajority():
		status.State = adminapi.PartitionUnavailable
	case partition.Split != nil:
		status.State = adminapi.PartitionSplitting
	case partition.IsChanging:
		status.State = adminapi.PartitionMoving
	case healthyCount < len(partition.Target):
		status.State = adminapi.PartitionUnderReplicated
	}
	return status
}
