package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/diskprobe"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const keyStatusTimeout = 3 * time.Second

// observation joins the replicated state with the nodes' latest reports.
type observation struct {
	*snapshot
	// clusterTime is comparable with the times of commands.
	clusterTime time.Time
	// heartbeats holds the nodes that are up.
	heartbeats    map[wire.NodeID]lastHeartbeat
	replicaCounts map[wire.NodeID]int
	diskProblems  map[wire.NodeID]string
	staleReplicas map[placement.PartitionReplica]bool
	// unregisteredNodes is the result of listUnregisteredNodes.
	unregisteredNodes []placement.Node
	// freshSince is zero unless the observation comes from observeFresh.
	freshSince time.Time
	// replicaProbes and probedDisks are nil unless it comes from observeWithProbes.
	replicaProbes map[wire.NodeID]placement.ReplicaProbeResult
	probedDisks   map[wire.NodeID][]blobapi.DiskID
	volumeLeader  *volumes.Leader
	assessment    *volumes.Assessment
}

// observe counts a node as up if it made contact after since.
func (l *leader) observe(since time.Time) *observation {
	o := &observation{snapshot: l.machine.takeSnapshot(), heartbeats: l.heartbeats.copyHeartbeats(), replicaCounts: map[wire.NodeID]int{}}
	o.diskProblems, o.volumeLeader = map[wire.NodeID]string{}, l.volumes
	o.clusterTime = l.getCommandTime()
	o.unregisteredNodes = l.listUnregisteredNodes(o.Records)
	for id, latest := range o.heartbeats {
		if latest.Disk.Problem != "" {
			o.diskProblems[id] = latest.Disk.Problem
		}
		if node := o.Records.Nodes[id]; latest.receivedAt.Before(since) || latest.Disk.Problem != "" || node.IsRemoved || node.Session != latest.Session {
			delete(o.heartbeats, id)
		}
	}
	o.staleReplicas = map[placement.PartitionReplica]bool{}
	for _, latest := range o.heartbeats {
		o.markStale(latest.StaleReplicas)
	}
	for _, partition := range o.Records.Partitions {
		for replica := range partition.Replicas() {
			o.replicaCounts[replica.Node()]++
		}
	}
	return o
}

func (o *observation) markStale(replicas []placement.PartitionReplica) {
	for _, replica := range replicas {
		o.staleReplicas[replica] = true
	}
}

// observeRecent first gives the nodes time to find a leader that is new, or was
// itself unresponsive. Their silence until then says nothing about them.
func (l *leader) observeRecent(ctx context.Context) (*observation, error) {
	deadline := l.heartbeats.getListeningSince(time.Now()).Add(downTimeout)
	for time.Now().Before(deadline) && !l.haveAllNodesReported() {
		if err := wait.Sleep(ctx, tickInterval); err != nil {
			return nil, err
		}
		if l.leader.Load() != l { // The nodes now report to another term.
			return nil, &wire.NotLeaderError{Leader: l.group.GetStatus().Leader}
		}
	}
	return l.observe(time.Now().Add(-downTimeout)), nil
}

// haveAllNodesReported includes the reports of blob disks, which are a separate stream.
func (l *leader) haveAllNodesReported() bool {
	var nodes []wire.NodeID
	l.machine.read(func() {
		for id, node := range l.machine.topology.Nodes {
			if !node.IsRemoved {
				nodes = append(nodes, id)
			}
		}
	})
	return !slices.ContainsFunc(nodes, func(node wire.NodeID) bool { return !l.heartbeats.isUp(node) }) && !l.volumes.AwaitsReport(nodes)
}

// observeFresh counts only the nodes that make contact and write to their disk
// after the call, so that a node or disk that has just stopped is not relied on.
func (l *leader) observeFresh(ctx context.Context) (*observation, error) {
	since := time.Now()
	isUnverified := func(_ wire.NodeID, latest lastHeartbeat) bool { return !latest.isVerifiedSince(since) }
	for delay := contactWindow; ; delay = contactWindow / 6 {
		err := wait.Sleep(ctx, delay)
		o := l.observe(since)
		o.freshSince = since
		contactCount := len(o.heartbeats)
		maps.DeleteFunc(o.heartbeats, isUnverified)
		if err != nil || len(o.heartbeats) == contactCount || time.Since(since) > diskprobe.Timeout {
			return o, err
		}
	}
}

// countHealthyVoters counts the voters that are up, caught up and not on one of
// the excluded nodes.
func (o *observation) countHealthyVoters(partition *topology.Partition, excluded ...wire.NodeID) int {
	return len(o.listHealthyVoterNodes(partition, excluded))
}

func (o *observation) listHealthyVoterNodes(partition *topology.Partition, excluded []wire.NodeID) (nodes []wire.NodeID) {
	for replica := range partition.Replicas() {
		latest, isUp := o.heartbeats[replica.Node()]
		_, isRecovering := slices.BinarySearch(latest.Recovering, partition.Partition)
		isStarted := latest.Placement.Index >= partition.CreatedIndex && latest.Placement.Index > 0
		isStale := o.staleReplicas[placement.PartitionReplica{Partition: partition.Partition, Replica: replica}]
		if isUp && isStarted && !isRecovering && !isStale && slices.Contains(partition.Voters, replica) && !slices.Contains(excluded, replica.Node()) {
			nodes = append(nodes, replica.Node())
		}
	}
	return nodes
}

func (o *observation) hasFullDisk(node wire.NodeID) bool {
	latest := o.heartbeats[node]
	return latest.DiskBytes > 0 && latest.FreeBytes < minFreeBytes
}

func (o *observation) countPartitions() adminapi.PartitionCounts {
	gapCount := len(o.Records.ListGaps())
	counts := adminapi.PartitionCounts{Total: len(o.Records.Partitions) + gapCount, UnderReplicated: gapCount, Unavailable: gapCount}
	for _, partition := range o.Records.Partitions {
		healthyCount := o.countHealthyVoters(partition)
		if healthyCount < max(len(partition.Target), 1) {
			counts.UnderReplicated++
		}
		if healthyCount < partition.GetMajority() || partition.IsIncomplete() {
			counts.Unavailable++
		}
		if partition.IsChanging {
			counts.Moving++
		}
	}
	return counts
}

func (o *observation) describeNode(id wire.NodeID) adminapi.NodeStatus {
	return o.describeRecord(id, o.Records.Nodes[id])
}

func (o *observation) describeRecord(id wire.NodeID, node topology.Node) adminapi.NodeStatus {
	latest, isUp := o.heartbeats[id]
	status := adminapi.NodeStatus{
		Name: node.Name, Role: node.Role.String(), Address: node.Address, Zone: node.Zone, Host: node.Host,
		State: adminapi.NodeActive, IsUp: isUp, ReplicaCount: o.replicaCounts[id], LeaderCount: latest.LeaderCount,
		DiskBytes: latest.DiskBytes, FreeBytes: latest.FreeBytes, IsDiskFull: o.hasFullDisk(id), DiskProblem: o.diskProblems[id],
		Slowness: latest.Slowness, MaintenanceUntil: o.Maintenance.getEnd(node.Name, o.clusterTime),
		DamagedRecordCount: latest.DamagedRecordCount,
		VolumeCount:        o.assessVolumes().ReplicaCounts[id], BlobDisks: o.assessVolumes().Disks[id],
	}
	if isUp {
		status.Release = latest.Build.Release
		status.KeyWiping, status.ClockOffsetSeconds = latest.Build.KeyWiping, latest.ClockOffsetSeconds
		status.MaxClusterVersion = int(latest.Build.MaxVersion)
	}
	switch {
	case node.IsRemoved:
		status.State = adminapi.NodeRemoved
	case node.IsDraining && status.ReplicaCount+status.VolumeCount+len(node.Returned)+node.KeptCopyCount+latest.KeptCopyCount == 0:
		status.State = adminapi.NodeDrained
	case node.IsDraining:
		status.State = adminapi.NodeDraining
	}
	return status
}

func (o *observation) describeNodes() []adminapi.NodeStatus {
	nodes := make([]adminapi.NodeStatus, 0, len(o.Records.Nodes))
	for id := range o.Records.Nodes {
		nodes = append(nodes, o.describeNode(id))
	}
	for _, node := range o.unregisteredNodes {
		nodes = append(nodes, o.describeRecord(node.ID(), topology.Node{Node: node}))
	}
	for _, id := range o.listUnnamedNodes() {
		nodes = append(nodes, o.describeRecord(id, topology.Node{Node: placement.Node{Name: "unknown-" + id.String(), Role: wire.RoleStorage}}))
	}
	return sortNodes(nodes)
}

func sortNodes(nodes []adminapi.NodeStatus) []adminapi.NodeStatus {
	// Comparing lengths puts storage-9 before storage-10.
	slices.SortFunc(nodes, func(a, b adminapi.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})
	return nodes
}

func (l *leader) getStatus(ctx context.Context, _ struct{}) (adminapi.ClusterStatus, error) {
	l.fetchSavedNodes(ctx)
	mayLackLostVolumes := l.mayLackLostVolumes()
	o, err := l.observeRecent(ctx)
	if err != nil {
		return adminapi.ClusterStatus{}, err
	}
	status := adminapi.ClusterStatus{
		ClusterID:        l.config.Settings.ClusterID.String(),
		ClusterVersion:   int(l.getClusterVersion()),
		ControllerLeader: o.Records.Nodes[l.config.Endpoint.ID()].Name,
		Nodes:            o.describeNodes(),
		Partitions:       o.countPartitions(),
		SlowMoves:        o.listSlowMoves(),
		Volumes:          o.assessVolumes().Counts,
		Backup: adminapi.BackupStatus{
			IsEnabled: l.getRepositoryLocation(o.Policy) != "",
			LastID:    o.Jobs.LastBackupID, LastStartedAt: o.Jobs.GetLastBackupTime(), LastError: l.describeBackupError(&o.Jobs),
			FormerRepositories: l.describeFormerRepositories(), Continuous: l.describeContinuousBackup(o.Policy),
		},
	}
	status.Volumes.IsLostCountPartial = mayLackLostVolumes
	status.CriticalDomains = l.listCriticalDomains(o)
	status.Backup.SharesLocationWithKeyArchive = isSameLocation(l.getRepositoryLocation(o.Policy), l.config.Settings.GetKeyArchive())
	status.NeedsAdoption = l.needsAdoption()
	status.ReturnedReplicas = o.Records.CountReturnedReplicas()
	status.PartitionsWithMissingReplicas = len(o.Records.ListWithMissingReplicas())
	for _, job := range o.Jobs.ListUnfinished() {
		status.Backup.Jobs = append(status.Backup.Jobs, l.describeJob(job))
	}
	keyStatus, err := l.getKeyStatus(ctx)
	if err != nil {
		status.KeyServiceError = err.Error()
		status.Verdict, status.Problems = assessCluster(&status, nil, l.config.IsDevelopment)
		return status, nil
	}
	status.Nodes = o.followKeyMembers(status.Nodes, &keyStatus)
	status.Verdict, status.Problems = assessCluster(&status, &keyStatus, l.config.IsDevelopment)
	status.KeyService, err = json.Marshal(keyStatus)
	return status, err
}

// isSameLocation reports whether archive is the location repository, or lies below it.
func isSameLocation(repository, archive string) bool {
	normalize := func(location string) string {
		name, _, _ := strings.Cut(location, "?")
		return path.Clean(name) + "/"
	}
	_, repositoryOptions, _ := strings.Cut(repository, "?")
	_, archiveOptions, _ := strings.Cut(archive, "?")
	return repository != "" && repositoryOptions == archiveOptions && strings.HasPrefix(normalize(archive), normalize(repository))
}

func (l *leader) getKeyStatus(ctx context.Context) (keyapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, keyStatusTimeout)
	defer cancel()
	return l.keys.GetStatus(ctx)
}
