package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

func (c *Controller) registerVolumeHandlers() {
	handleOnLeader(c, blobapi.MethodFetchVolumes, wire.AllRoles, (*leader).fetchVolumes)
	handleOnLeader(c, blobapi.MethodRegisterDisk, wire.RoleStorage, (*leader).registerDisk)
	handleOnLeader(c, blobapi.MethodHeartbeat, wire.RoleStorage, (*leader).receiveBlobHeartbeat)
}

// applyVolumeCommand runs under the machine's mutex.
func (m *machine) applyVolumeCommand(logIndex uint64, command *volumes.Command) (refusal error) {
	m.volumes, refusal = m.volumes.Apply(logIndex, command)
	return refusal
}

// getVolumeVersion runs under the machine's mutex. The map of volumes also carries the nodes' addresses.
func (m *machine) getVolumeVersion() placement.Version {
	return placement.Version{HistoryID: m.topology.Version.HistoryID, Index: max(m.topology.Version.Index, m.volumes.Index)}
}

// GetVolumeState implements volumes.Host.
func (l *leader) GetVolumeState() (state *volumes.State, version placement.Version) {
	l.machine.read(func() { state, version = l.machine.volumes, l.machine.getVolumeVersion() })
	return state, version
}

// DescribeCluster implements volumes.Host.
func (l *leader) DescribeCluster() *volumes.Cluster {
	cluster := &volumes.Cluster{InitialNodeCount: l.config.Settings.InitialStorageNodes, ListeningSince: l.heartbeats.getListeningSince(time.Now())}
	now := l.getCommandTime()
	l.machine.read(func() {
		m := l.machine
		cluster.MayLackDisks = m.isRelearningVolumes()
		cluster.State, cluster.Version, cluster.Nodes = m.volumes, m.getVolumeVersion(), make(map[wire.NodeID]volumes.Node, len(m.topology.Nodes))
		cluster.RepairDelay, cluster.MaxMovesPerDisk = time.Duration(m.policy.RepairDelaySeconds)*time.Second, int(m.policy.MaxMovesPerNode)
		for id, node := range m.topology.Nodes {
			if node.Role == wire.RoleStorage {
				entry := l.reachability.getEntry(id)
				cluster.Nodes[id] = volumes.Node{
					Node: node.Node, IsDraining: node.IsDraining, IsRemoved: node.IsRemoved, ModifiedIndex: node.ModifiedIndex,
					IsInMaintenance:        m.maintenance.isOpen(node.Name, now),
					IsUnreachableFromPeers: entry.isUnreachableFromPeers(), IsUnreachableFromController: entry.isUnreachableFromController(),
				}
			}
		}
	})
	return cluster
}

// ProposeVolumeCommand implements volumes.Host.
func (l *leader) ProposeVolumeCommand(ctx context.Context, change *volumes.Command) error {
	_, err := l.propose(ctx, command{Volumes: change})
	return err
}

func (l *leader) fetchVolumes(_ context.Context, _ transport.Peer, since placement.Version) (blobapi.Update, error) {
	return l.volumes.BuildUpdate(since), nil
}

// findStorageNode fails with wire.ErrOverloaded, which a node retries later, until its watcher has had it admitted.
func (l *leader) findStorageNode(id wire.NodeID) (node topology.Node, err error) {
	l.machine.read(func() {
		if node = l.machine.topology.Nodes[id]; node.Name == "" {
			err = fmt.Errorf("the controller has no record of node %s: %w", id, wire.ErrOverloaded)
		} else {
			err = l.machine.topology.CheckJoin(node.Node)
		}
	})
	return node, err
}

func (l *leader) registerDisk(ctx context.Context, peer transport.Peer, request blobapi.DiskRegistration) (placement.Version, error) {
	if _, err := l.findStorageNode(peer.ID); err != nil {
		return placement.Version{}, err
	}
	return l.volumes.RegisterDisk(ctx, peer.ID, request)
}

func (l *leader) receiveBlobHeartbeat(ctx context.Context, peer transport.Peer, heartbeat blobapi.Heartbeat) (blobapi.HeartbeatReply, error) {
	node, err := l.findStorageNode(peer.ID)
	if err == nil && heartbeat.IsBlobsOnly && heartbeat.Address != "" && heartbeat.Address != node.Address {
		err = l.checkAddress(ctx, peer.ID, heartbeat.Address)
	}
	if err != nil {
		return blobapi.HeartbeatReply{}, err
	}
	if heartbeat.IsBlobsOnly {
		if node.Store.ID != 0 {
			return blobapi.HeartbeatReply{}, fmt.Errorf("node %q has held partitions; start it without --blobs-only, or drain it and join under another name: %w",
				node.Name, wire.ErrConflict)
		}
		l.heartbeats.recordContact(peer.ID, placement.Heartbeat{Build: heartbeat.Build, ProcessID: heartbeat.ProcessID}, time.Now())
	}
	return l.volumes.ReceiveHeartbeat(peer.ID, &heartbeat)
}

// checkAddress refuses a process whose name has been admitted at another address. That stops
// the process, so it first confirms leadership.
func (l *leader) checkAddress(ctx context.Context, id wire.NodeID, address string) error {
	if _, err := l.group.ReadIndexAndWait(ctx); err != nil {
		return err
	}
	node, err := l.findStorageNode(id)
	if err == nil && node.Address != address {
		return fmt.Errorf("another process, at %s, has registered as node %q: %w", node.Address, node.Name, wire.ErrConflict)
	}
	return err
}

// countInitialRecordNodes returns how many nodes the first placement of partitions waits for.
// A node that is up without a store's session holds only blobs, and an unreachable one gets no replica.
func (l *leader) countInitialRecordNodes(health map[wire.NodeID]topology.Health) int {
	count := l.config.Settings.InitialStorageNodes
	for id, node := range health {
		if node.IsUp && (node.IsUnreachable || l.heartbeats.getLastHeartbeat(id).Session == 0) && count > topology.ReplicaCount {
			count--
		}
	}
	return count
}

// assessVolumes takes time in proportion to the number of disks and active volumes, so it runs only when something needs it.
func (o *observation) assessVolumes() *volumes.Assessment {
	if o.assessment == nil && o.freshSince.IsZero() {
		o.assessment = o.volumeLeader.GetRecentAssessment()
	} else if o.assessment == nil {
		o.assessment = o.volumeLeader.AssessProbed(o.freshSince, o.probedDisks)
	}
	return o.assessment
}
