package controller

import (
	"context"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const versionCheckInterval = 500 * time.Millisecond

// getClusterVersion also asks the endpoint, because a controller that was rebuilt
// has lost the version that this node's key replica has from the archive.
func (l *leader) getClusterVersion() wire.ClusterVersion {
	return max(l.getCommittedVersion(), l.config.Endpoint.GetClusterVersion())
}

func (l *leader) getCommittedVersion() (version wire.ClusterVersion) {
	l.machine.read(func() { version = l.machine.topology.ClusterVersion })
	return max(version, l.config.Settings.InitialVersion, wire.ClusterVersion1)
}

// raiseClusterVersion commits the newest version once every node supports it.
func (l *leader) raiseClusterVersion(ctx context.Context) error {
	version := l.getClusterVersion()
	l.config.Endpoint.RaiseClusterVersion(version)
	if version < wire.MaxClusterVersion {
		if err := wait.Sleep(ctx, versionCheckInterval); err != nil {
			return err
		}
		o, err := l.observeRecent(ctx)
		if err != nil {
			return err
		}
		membership := l.group.GetStatus().Membership
		if o.isSupportedByAll(wire.MaxClusterVersion, slices.Concat(membership.Voters, membership.Learners)) {
			if err := l.enableContinuousBackup(ctx, version); err != nil {
				return err
			}
			version = wire.MaxClusterVersion
		}
	}
	return l.commitClusterVersion(ctx, version)
}

func (l *leader) commitClusterVersion(ctx context.Context, version wire.ClusterVersion) error {
	if version <= l.getCommittedVersion() {
		return nil
	}
	l.config.Logger.Info("raising the cluster version", "cluster_version", version)
	return l.changeTopology(ctx, topology.Command{RaiseVersion: version})
}

// isSupportedByAll reports whether every node with a disk is up and supports
// version. Gateways come and go, so only those that are up count. An unplaced
// partition may be on storage nodes of which a rebuilt controller has no record.
func (o *observation) isSupportedByAll(version wire.ClusterVersion, keyReplicas []wire.ReplicaID) bool {
	var required []wire.NodeID
	for _, replica := range keyReplicas {
		required = append(required, replica.Node())
	}
	for id, node := range o.Records.Nodes {
		if _, isUp := o.heartbeats[id]; isUp || (node.Role == wire.RoleStorage && !node.IsRemoved) {
			required = append(required, id)
		}
	}
	isUnplaced := func(partition *topology.Partition) bool { return !partition.IsPlaced() }
	isUnsupported := func(id wire.NodeID) bool { return !o.heartbeats[id].Build.Supports(version) }
	return !slices.ContainsFunc(o.Records.Partitions, isUnplaced) && !slices.ContainsFunc(required, isUnsupported)
}
