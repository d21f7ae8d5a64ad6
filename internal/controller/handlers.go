package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// maxDescriptionBytes bounds the strings of a placement.Node together.
const maxDescriptionBytes = 1024

func (c *Controller) registerHandlers() {
	c.registerVolumeHandlers()
	handleOnLeader(c, placement.MethodAdmitNode, wire.AllRoles, (*leader).admitNode)
	handleOnLeader(c, placement.MethodFetchUpdate, wire.AllRoles, (*leader).buildUpdate)
	handleOnLeader(c, placement.MethodRegisterStore, wire.RoleStorage, (*leader).registerStore)
	handleOnLeader(c, placement.MethodHeartbeat, wire.RoleStorage, (*leader).receiveHeartbeat)
	handleOnLeader(c, placement.MethodCheckReleased, wire.RoleStorage, (*leader).checkReleased)
	handleOnLeader(c, placement.MethodReportReplicas, wire.RoleStorage, (*leader).recordReplicas)
	handleOnLeader(c, placement.MethodAssessCopies, wire.RoleStorage, (*leader).assessCopies)
	handleOnLeader(c, placement.MethodAssessStores, wire.RoleStorage, (*leader).assessStores)
	handleOnLeader(c, placement.MethodListGateways, wire.RoleStorage|wire.RoleGateway, (*leader).listGateways)
	handleOnLeader(c, placement.MethodClaimRuleChanges, wire.RoleGateway, (*leader).claimRuleChanges)
	handleOnLeader(c, placement.MethodCommitRefusal, wire.RoleGateway, (*leader).commitRefusal)
	handleAdminRequest(c, placement.MethodListReturned, (*leader).describeReturned)
	handleAdminRequest(c, placement.MethodReadReturnedRecords, (*leader).readReturnedRecords)
	handleAdminRequest(c, placement.MethodDiscardReturned, (*leader).discardReturned)
	handleAdminRequest(c, placement.MethodListPartitions, (*leader).listPartitions)
	handleAdminRequest(c, placement.MethodSplitPartition, (*leader).splitPartition)
	handleAdminRequest(c, placement.MethodRecoverPartitions, (*leader).recoverPartitions)
	handleAdminRequest(c, placement.MethodAdoptReplicas, (*leader).adoptReplicas)
	handleAdminRequest(c, placement.MethodGetStatus, (*leader).getStatus)
	handleAdminRequest(c, placement.MethodGetNode, (*leader).getNode)
	handleAdminRequest(c, placement.MethodDrainNode, (*leader).drainNode)
	handleAdminRequest(c, placement.MethodDrainDisk, (*leader).drainDisk)
	handleAdminRequest(c, placement.MethodSetMaintenance, (*leader).setMaintenance)
	handleAdminRequest(c, placement.MethodRemoveNode, (*leader).removeNode)
	handleAdminRequest(c, placement.MethodCheckSafeToStop, (*leader).checkSafeToStop)
	handleAdminRequest(c, placement.MethodUpdatePolicy, (*leader).updatePolicy)
	handleAdminRequest(c, placement.MethodSetPreferredZone, (*leader).setPreferredZone)
	handleAdminRequest(c, placement.MethodSwapBucketDefaults, (*leader).swapBucketDefaults)
	handleAdminRequest(c, placement.MethodSubmitBackupJob, (*leader).submitJob)
	handleAdminRequest(c, placement.MethodGetBackupJob, (*leader).waitForJob)
	handleAdminRequest(c, placement.MethodListBackups, (*leader).listBackups)
}

// handleOnLeader registers a method that followers answer with a redirection.
func handleOnLeader[Input, Output any](c *Controller, method wire.Method, roles wire.Role,
	handle func(*leader, context.Context, transport.Peer, Input) (Output, error),
) {
	c.methods = append(c.methods, method)
	transport.HandleJSON(c.config.Endpoint, method, roles, func(ctx context.Context, peer transport.Peer, input Input) (output Output, err error) {
		if current := c.leader.Load(); current != nil {
			return handle(current, ctx, peer, input)
		}
		// A follower checks that its leader is alive only while the group is in use.
		c.group.ReadIndex(func(uint64, error) {})
		return output, &wire.NotLeaderError{Leader: c.group.GetStatus().Leader}
	})
}

// handleAdminRequest registers a method that gateways forward for an operator.
// It runs on state that includes every change acknowledged before the call.
func handleAdminRequest[Input, Output any](c *Controller, method wire.Method, handle func(*leader, context.Context, Input) (Output, error)) {
	handleOnLeader(c, method, wire.RoleGateway, func(l *leader, ctx context.Context, _ transport.Peer, input Input) (output Output, err error) {
		if _, err := c.group.ReadIndexAndWait(ctx); err != nil {
			return output, err
		}
		if err := l.admitRequest(ctx); err != nil {
			return output, err
		}
		// A swap that found another revision has no outcome yet.
		if output, err = handle(l, ctx, input); method != placement.MethodSwapBucketDefaults {
			err = l.commitRequestOutcome(ctx, err)
		}
		if err == nil && slices.Contains(recoveryStateMethods, method) {
			err = l.saveRecoveryState(ctx)
		}
		return output, err
	})
}

func validateDescription(peer transport.Peer, node placement.Node) error {
	if length := len(node.Name) + len(node.Address) + len(node.Zone) + len(node.Host); node.Name == "" || length > maxDescriptionBytes {
		return fmt.Errorf("a node needs a name, and at most %d bytes of name, address, zone and host: %w", maxDescriptionBytes, wire.ErrInvalid)
	}
	if peer.Role != wire.RoleKey && (peer.ID != node.ID() || peer.Role != node.Role) {
		return fmt.Errorf("%s node %s may not describe %s node %q: %w", peer.Role, peer.ID, node.Role, node.Name, wire.ErrDenied)
	}
	return nil
}

func (l *leader) admitNode(ctx context.Context, peer transport.Peer, node placement.Node) (struct{}, error) {
	if err := validateDescription(peer, node); err != nil {
		return struct{}{}, err
	}
	err := l.checkNameIsFree(ctx, node)
	if err != nil {
		return struct{}{}, err
	}
	l.machine.read(func() { err = l.machine.topology.CheckJoin(node) })
	if err == nil && node.Role == wire.RoleKey {
		l.config.Endpoint.SetPeer(transport.PeerInfo{ID: node.ID(), Role: node.Role, Address: node.Address})
	}
	return struct{}{}, l.changeTopology(ctx, topology.Command{Admit: &node})
}

// checkNameIsFree refuses a storage node while a process of that name answers at
// another address. Admitting it would discard the replicas of a healthy node.
func (l *leader) checkNameIsFree(ctx context.Context, node placement.Node) error {
	var current placement.Node
	l.machine.read(func() { current = l.machine.topology.Nodes[node.ID()].Node })
	if current.Role != wire.RoleStorage || current.Address == node.Address {
		return nil
	}
	if placement.DialStorageNode(ctx, l.config.Endpoint, current) {
		return fmt.Errorf("storage node %q is running at %s; stop it, or choose another name: %w", node.Name, current.Address, wire.ErrConflict)
	}
	return ctx.Err()
}

func (l *leader) buildUpdate(_ context.Context, peer transport.Peer, request placement.UpdateRequest) (update placement.Update, _ error) {
	if peer.Role != wire.RoleStorage {
		heartbeat := placement.Heartbeat{Build: request.Build, Disk: request.Disk, IsUnready: request.IsUnready, ClockOffsetSeconds: request.ClockOffsetSeconds}
		heartbeat.ProcessID, heartbeat.Slowness = request.ProcessID, request.Slowness
		l.heartbeats.recordContact(peer.ID, heartbeat, time.Now())
	}
	l.machine.read(func() { update = l.machine.topology.BuildUpdate(peer.ID, peer.Role, request.Since) })
	update.ClusterVersion, update.ClusterTime = l.getClusterVersion(), l.clusterClock.GetTime()
	if update.ClusterVersion >= wire.ClusterVersion5 {
		update.ClusterInterval = l.clusterClock.GetInterval()
	}
	if peer.Role == wire.RoleGateway && request.ClockOffsetSeconds != 0 {
		update.IsClockOutlier = confirmsClusterTime(l.listGatewayHeartbeats())
	}
	update.BucketDefaults = l.findChangedBucketDefaults(peer.Role, request.BucketDefaultsRevision)
	l.machine.read(func() { update.DefaultRuleHistory = l.machine.policy.BucketDefaults.RuleHistory })
	// The record of a key node that has just moved is out of date, and a watcher
	// that used it could lose the controller for good.
	for _, keyNode := range l.config.Endpoint.ListPeers(wire.RoleKey) {
		for index, node := range update.Nodes {
			if node.Role == wire.RoleKey && node.ID() == keyNode.ID {
				update.Nodes[index].Address = keyNode.Address
			}
		}
	}
	return update, nil
}

func (l *leader) registerStore(ctx context.Context, peer transport.Peer, registration placement.Registration) (version placement.Version, _ error) {
	if err := validateDescription(peer, registration.Node); err != nil {
		return version, err
	}
	unpermitted, err := l.findUnpermittedReplicas(ctx, peer.ID, registration.Incarnations)
	if err != nil {
		return version, err
	}
	registration.Incarnations = nil
	maps.DeleteFunc(registration.Replicas, func(id wire.PartitionID, _ wire.ReplicaID) bool { return unpermitted[id] })
	latestWatermark := l.heartbeats.getLastHeartbeat(peer.ID).getWatermark(peer.ID)
	err = l.changeTopology(ctx, topology.Command{
		Watermarks: []topology.Watermark{latestWatermark}, Register: &registration, AcceptsUnseenStore: true,
	})
	l.machine.read(func() { version = l.machine.topology.GetViewVersion(peer.ID) })
	return version, err
}

func (l *leader) receiveHeartbeat(ctx context.Context, peer transport.Peer, heartbeat placement.Heartbeat) (placement.HeartbeatReply, error) {
	reply, err := l.answerHeartbeat(peer.ID, &heartbeat)
	if err != nil {
		// A refusal stops the node, so it must not come from a deposed leader.
		if _, err := l.group.ReadIndexAndWait(ctx); err != nil {
			return reply, err
		}
		return l.answerHeartbeat(peer.ID, &heartbeat)
	}
	reply.StateQueries = l.heartbeats.stateQueries.exchangeQueries(peer.ID, heartbeat.StateAnswers)
	slices.Sort(heartbeat.Recovering)
	l.usage.recordUsage(heartbeat.Usage, time.Now())
	l.ruleChanges.recordUsage(heartbeat.Usage, time.Now())
	l.heartbeats.recordContact(peer.ID, heartbeat, time.Now())
	return reply, l.recordReturned(ctx, peer.ID, &heartbeat)
}

// answerHeartbeat also drops the heartbeat's outdated membership reports.
func (l *leader) answerHeartbeat(id wire.NodeID, heartbeat *placement.Heartbeat) (reply placement.HeartbeatReply, err error) {
	l.machine.read(func() {
		state := l.machine.topology
		switch node := state.Nodes[id]; {
		case node.IsRemoved:
			err = state.CheckJoin(node.Node)
		case node.Session == 0:
			err = fmt.Errorf("the controller has no registration of node %s: %w", id, wire.ErrNotFound)
		case node.Session != heartbeat.Session:
			err = fmt.Errorf("another process, at %s, has registered as node %q: %w", node.Address, node.Name, wire.ErrConflict)
		default:
			reply = placement.HeartbeatReply{Placement: state.GetViewVersion(id), Watermark: node.Store.Watermark, IsRejoined: state.IsRejoined(id)}
		}
		heartbeat.Memberships = slices.DeleteFunc(heartbeat.Memberships, func(report placement.MembershipReport) bool {
			return !state.IsReportUseful(report) || state.GetPartition(report.Partition).FindReplica(id) == 0
		})
	})
	return reply, err
}

// checkReleased confirms leadership, because the node deletes its data on the answer.
func (l *leader) checkReleased(ctx context.Context, peer transport.Peer, _ struct{}) (isReleased bool, err error) {
	if _, err = l.group.ReadIndexAndWait(ctx); err == nil {
		l.machine.read(func() { isReleased = l.machine.topology.IsReleased(peer.ID) })
	}
	return isReleased, err
}
