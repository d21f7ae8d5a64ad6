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

func (l *leader) getClusterVersion() (version wire.ClusterVersion) {
	l.machine.read(func() { version = l.machine.topology.ClusterVersion })
	return max(version, l.config.Settings.InitialVersion, wire.ClusterVersion1)
}

// checkBuild refuses a node that could not apply the cluster's commands.
func (l *leader) checkBuild(build wire.Build) error {
	if version := l.getClusterVersion(); !build.Supports(version) {
		return fmt.Errorf("the cluster is at version %d, which this node's release does not support; upgrade the node: %w", version, wire.ErrDenied)
	}
	return nil
}

// raiseClusterVersion commits the newest version once every node supports it.
func (l *leader) raiseClusterVersion(ctx context.Context) error {
	if l.getClusterVersion() >= wire.MaxClusterVersion {
		return nil
	}
	if err := wait.Sleep(ctx, versionCheckInterval); err != nil {
		return err
	}
	o, err := l.observeRecent(ctx)
	if err != nil {
		return err
	}
	version := wire.MaxClusterVersion
	membership := l.group.GetStatus().Membership
	if !o.isSupportedByAll(version, slices.Concat(membership.Voters, membership.Learners)) {
		// A controller that was rebuilt has lost the version that the key service archived.
		keyStatus, err := l.getKeyStatus(ctx)
		if version = keyStatus.ClusterVersion; err != nil || version <= l.getClusterVersion() {
			return err
		}
	}
	l.config.Logger.Info("raising the cluster version", "cluster_version", version)
	return l.changeTopology(ctx, topology.Command{RaiseVersion: version})
}

// isSupportedByAll reports whether every node with a disk is up and supports
// version. Gateways come and go, so only those that are up count.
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
