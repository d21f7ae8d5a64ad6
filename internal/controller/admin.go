package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

func (l *leader) updatePolicy(ctx context.Context, changes map[string]int64) (policy adminapi.Policy, err error) {
	// Validating first keeps arbitrary input out of the log.
	err = applyPolicyChanges(&policy, changes)
	if _, isSet := changes[continuousBackupField]; isSet && err == nil {
		err = l.getClusterVersion().Require(wire.ClusterVersion5, "the continuous backup")
	}
	if err == nil && len(changes) > 0 {
		_, err = l.propose(ctx, command{PolicyChanges: changes})
	}
	l.machine.read(func() { policy = l.machine.policy })
	addSplitDefaults(&policy)
	return policy, err
}

func (l *leader) findNode(name string) (node topology.Node, err error) {
	l.machine.read(func() { node, err = l.machine.topology.FindNode(name) })
	return node, err
}

// changeNode commits a change to the node called name and describes the result.
func (l *leader) changeNode(ctx context.Context, name string, change topology.Command) (adminapi.NodeStatus, error) {
	if err := l.changeTopology(ctx, change); err != nil {
		return adminapi.NodeStatus{}, err
	}
	return l.getNode(ctx, name)
}

func (l *leader) getNode(ctx context.Context, name string) (adminapi.NodeStatus, error) {
	node, findErr := l.findNode(name)
	o, err := l.observeRecent(ctx)
	if err := cmp.Or(findErr, err); err != nil {
		return adminapi.NodeStatus{}, err
	}
	return o.describeNode(node.ID()), nil
}

func (l *leader) drainNode(ctx context.Context, request adminapi.DrainRequest) (adminapi.NodeStatus, error) {
	l.adminMutex.Lock()
	defer l.adminMutex.Unlock()
	node, isRegistered, err := l.findKnownNode(ctx, request.Node)
	if err == nil && !isRegistered {
		err = newUnregisteredError(node.Name)
	} else if err == nil && !request.Cancel {
		err = l.checkDrain(node)
	}
	if err != nil {
		return adminapi.NodeStatus{}, err
	}
	return l.changeNode(ctx, request.Node, topology.Command{Drain: &topology.Drain{Name: request.Node, IsDraining: !request.Cancel}})
}

func (l *leader) removeNode(ctx context.Context, request adminapi.RemoveRequest) (adminapi.NodeStatus, error) {
	l.adminMutex.Lock()
	defer l.adminMutex.Unlock()
	node, isRegistered, err := l.findKnownNode(ctx, request.Node)
	if errors.Is(err, wire.ErrNotFound) && l.machine.takeSnapshot().Records.IsRebuilt {
		node, err = describeUnlistedNode(request)
	}
	removal := topology.Command{Remove: request.Node}
	if err == nil && !isRegistered {
		removal.UnregisteredNode = &node.Node
		if !request.Force && node.Role == wire.RoleStorage {
			err = newUnregisteredError(node.Name)
		}
	}
	switch {
	case err != nil || node.IsRemoved:
	case node.Role == wire.RoleKey:
		err = l.checkKeyNodeRemoval(ctx, node)
	case node.Role == wire.RoleStorage && !request.Force:
		err = l.checkStorageNodeRemoval(ctx, node)
	case node.Role == wire.RoleStorage:
		if err = l.checkLastReplicas(ctx, node); err == nil && !request.AcceptsRunning {
			err = l.checkNodeIsUnused(ctx, node)
		}
	case !request.Force:
		err = l.checkGatewayRemoval(ctx, node)
	}
	if err != nil {
		return adminapi.NodeStatus{}, err
	}
	status, err := l.changeNode(ctx, node.Name, removal)
	if err != nil {
		return status, err
	}
	return status, l.keys.RemoveNodes(ctx, []wire.NodeID{node.ID()})
}

// checkNodeIsUnused refuses a running storage node with replicas. An earlier gateway cannot pass RemoveRequest.AcceptsRunning.
func (l *leader) checkNodeIsUnused(ctx context.Context, node topology.Node) error {
	status := l.observe(time.Now().Add(-downTimeout)).describeNode(node.ID())
	replicaCount := status.ReplicaCount + status.VolumeCount
	// A node still counts as up for some seconds after it has stopped.
	if l.getClusterVersion() < wire.ClusterVersion6 || !status.IsUp || replicaCount == 0 || !placement.DialStorageNode(ctx, l.config.Endpoint, node.Node) {
		return ctx.Err()
	}
	return fmt.Errorf(`node %q is running and holds %d replicas; stop it first, or confirm with --yes or "running": true: %w`,
		node.Name, replicaCount, wire.ErrConflict)
}

func (l *leader) checkKeyNodeRemoval(ctx context.Context, node topology.Node) error {
	status, err := l.getKeyStatus(ctx)
	isMember := slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool { return member.Node == node.ID() }) ||
		slices.ContainsFunc(l.group.GetStatus().Membership.Voters, func(voter wire.ReplicaID) bool { return voter.Node() == node.ID() })
	if isMember {
		return fmt.Errorf("key node %q is still a member; replace it first: %w", node.Name, wire.ErrConflict)
	}
	return err
}

// checkGatewayRemoval keeps the last gateway, which also serves the commands that add another.
func (l *leader) checkGatewayRemoval(ctx context.Context, node topology.Node) error {
	o, err := l.observeFresh(ctx)
	if err != nil {
		return err
	}
	if reason := o.checkGateways([]wire.NodeID{node.ID()}); reason != "" {
		return fmt.Errorf("without node %q, %s; start another first, or use --force: %w", node.Name, reason, wire.ErrConflict)
	}
	return nil
}

func (l *leader) checkStorageNodeRemoval(ctx context.Context, node topology.Node) error {
	o, err := l.observeWithProbes(ctx)
	if err != nil {
		return err
	}
	if status := o.describeNode(node.ID()); status.IsUp && status.ReplicaCount+status.VolumeCount > 0 {
		return fmt.Errorf("node %q is up and holds %d replicas; drain it first, or use --force: %w", node.Name, status.ReplicaCount+status.VolumeCount, wire.ErrConflict)
	}
	if reason := describeKeptCopies(o.Records.Nodes[node.ID()], l.getKeptCopyCount(node)); reason != "" {
		return fmt.Errorf("%s, or give them up with --force: %w", reason, wire.ErrConflict)
	}
	leaving := []wire.NodeID{node.ID()}
	if reason := cmp.Or(o.checkPartitionQuorums(leaving), o.assessVolumes().CheckSafeToStop(leaving)); reason != "" {
		return fmt.Errorf("without node %q, %s; use --force only if its disk is lost for good: %w", node.Name, reason, wire.ErrConflict)
	}
	return nil
}

// listStopObstacles returns why the nodes in stopping, which have roles, must not all stop.
func (l *leader) listStopObstacles(ctx context.Context, o *observation, stopping []wire.NodeID, roles wire.Role) []string {
	reasons := []string{o.checkPartitionQuorums(stopping), o.assessVolumes().CheckSafeToStop(stopping)}
	if roles&wire.RoleStorage != 0 {
		reasons = append(reasons, o.checkRecordSpace(stopping), o.assessVolumes().CheckUploadSpace(stopping), o.assessVolumes().CheckLostVolumes(),
			o.checkCopiesAreKnown(stopping))
	}
	if roles&wire.RoleKey != 0 {
		reasons = append(reasons, l.checkKeyQuorum(ctx, o, stopping), l.checkControllerQuorum(o, stopping))
	}
	if roles&wire.RoleGateway != 0 {
		reasons = append(reasons, o.checkGateways(stopping))
	}
	return slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" })
}

func (o *observation) isStayingUp(node wire.NodeID, stopping []wire.NodeID) bool {
	_, isUp := o.heartbeats[node]
	return isUp && !slices.Contains(stopping, node)
}

// checkPartitionQuorums, like the other checks, returns why the nodes in stopping
// must keep running, or "".
func (o *observation) checkPartitionQuorums(stopping []wire.NodeID) string {
	var endangered []wire.PartitionID
	for _, partition := range o.Records.Partitions {
		for replica := range partition.Replicas() {
			if slices.Contains(stopping, replica.Node()) && !o.keepsMajority(partition, stopping) {
				endangered = append(endangered, partition.Partition)
				break
			}
		}
	}
	if len(endangered) == 0 {
		return ""
	}
	return fmt.Sprintf("%d partitions, such as partition %d, would lack a healthy majority", len(endangered), endangered[0])
}

// checkRecordSpace finds a partition whose remaining majority would need a node that has no space for writes.
func (o *observation) checkRecordSpace(stopping []wire.NodeID) string {
	for _, partition := range o.Records.Partitions {
		var full []wire.NodeID
		isAffected := false
		for replica := range partition.Replicas() {
			if slices.Contains(stopping, replica.Node()) {
				isAffected = true
			} else if o.hasFullDisk(replica.Node()) {
				full = append(full, replica.Node())
			}
		}
		if isAffected && len(full) > 0 && !o.keepsMajority(partition, slices.Concat(stopping, full)) {
			return fmt.Sprintf("writes to partition %d would depend on node %q, whose disk is full", partition.Partition, o.Records.Nodes[full[0]].Name)
		}
	}
	return ""
}

// keepsMajority checks both ends of a move, which may complete at any time.
func (o *observation) keepsMajority(partition *topology.Partition, stopping []wire.NodeID) bool {
	var staying []wire.NodeID
	for _, replica := range partition.Target {
		if o.isStayingUp(replica.Node(), stopping) {
			staying = append(staying, replica.Node())
		}
	}
	return o.countConnectedNodes(staying) > len(partition.Target)/2 &&
		o.countConnectedNodes(o.listHealthyVoterNodes(partition, stopping)) >= partition.GetMajority()
}

func (l *leader) checkKeyQuorum(ctx context.Context, o *observation, stopping []wire.NodeID) string {
	status, err := l.getKeyStatus(ctx)
	if err != nil {
		return fmt.Sprintf("the key service does not answer: %v", err)
	}
	return o.checkKeyMembers(status, stopping)
}

func (o *observation) checkKeyMembers(status keyapi.Status, stopping []wire.NodeID) string {
	voterCount, shareCount, detail := 0, 0, ""
	for _, member := range status.Members {
		if !member.Reachable || !o.isStayingUp(member.Node, stopping) {
			continue
		}
		if member.IsCatchingUp {
			detail = fmt.Sprintf("; key node %q is catching up", member.Name)
			continue
		}
		if member.Voter && member.Problem == "" {
			voterCount++
		}
		if member.HasShare {
			shareCount++
		}
	}
	if min(voterCount, shareCount) >= status.ShareThreshold {
		return ""
	}
	return fmt.Sprintf("the key service would have %d voters and %d root shares, but needs %d of each%s", voterCount, shareCount, status.ShareThreshold, detail)
}

func (l *leader) checkControllerQuorum(o *observation, stopping []wire.NodeID) string {
	status := l.group.GetStatus()
	voters, stayingCount := status.Membership.Voters, 0
	for _, voter := range voters {
		if o.isStayingUp(voter.Node(), stopping) && !slices.Contains(status.Lagging, voter) {
			stayingCount++
		}
	}
	if stayingCount > len(voters)/2 {
		return ""
	}
	return fmt.Sprintf("the controller would have %d of its %d voters", stayingCount, len(voters))
}

func (o *observation) checkGateways(stopping []wire.NodeID) string {
	for id, node := range o.Records.Nodes {
		if node.Role == wire.RoleGateway && o.isStayingUp(id, stopping) && !o.heartbeats[id].IsUnready {
			return ""
		}
	}
	return "no gateway would be up"
}
