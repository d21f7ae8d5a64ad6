package controller

import (
	"context"
	"fmt"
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
			version = wire.MaxClusterVersion
		}
	}
	return l.commitClusterVersion(ctx, version)
}

// requireVersionForUnusedIDs raises the cluster version before a partition is replaced whose group rebuilt records have not found.
// They lack the IDs of its replicas, and only commands of wire.ClusterVersion4 skip those. Nodes that are down do not
// prevent it, since they may be lost; they are refused until they are upgraded. If isDryRun, it only checks the nodes.
func (l *leader) requireVersionForUnusedIDs(ctx context.Context, isDryRun bool) error {
	if !l.isRebuilding() || l.getClusterVersion() >= wire.ClusterVersion4 {
		return nil
	}
	o, err := l.observeRecent(ctx)
	if err != nil {
		return err
	}
	for id, latest := range o.contacts {
		if !latest.Build.Supports(wire.ClusterVersion4) {
			return fmt.Errorf("after `key-service recover`, replacing or adopting a partition needs cluster version %d; upgrade node %q first: %w",
				wire.ClusterVersion4, o.Records.Nodes[id].Name, wire.ErrConflict)
		}
	}
	if !isDryRun {
		err = l.commitClusterVersion(ctx, wire.ClusterVersion4)
		l.config.Endpoint.RaiseClusterVersion(l.getClusterVersion())
	}
	return err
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
		if _, isUp := o.contacts[id]; isUp || (node.Role == wire.RoleStorage && !node.IsRemoved) {
			required = append(required, id)
		}
	}
	isUnplaced := func(partition *topology.Partition) bool { return !partition.IsPlaced() }
	isUnsupported := func(id wire.NodeID) bool { return !o.contacts[id].Build.Supports(version) }
	return !slices.ContainsFunc(o.Records.Partitions, isUnplaced) && !slices.ContainsFunc(required, isUnsupported)
}
