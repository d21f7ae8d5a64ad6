package controller

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// followClusterTime keeps clusterClock current on every replica, so that a new leader has it.
func (c *Controller) followClusterTime(ctx context.Context) {
	for interval := tickInterval; wait.Sleep(ctx, interval) == nil; {
		status, err := c.fetchClusterTime(ctx)
		if err != nil {
			continue
		}
		c.moveLeadersOffWrongClock(status.Members)
		if !c.clusterClock.GetInterval().IsZero() {
			interval = keyLeaderCheckInterval
		}
	}
}

// fetchClusterTime sets clusterClock from the key service's status.
func (c *Controller) fetchClusterTime(ctx context.Context) (keyapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, keyStatusTimeout)
	defer cancel()
	requestedAt := time.Now()
	status, err := c.keys.GetImmediateStatus(ctx)
	if err == nil {
		c.clusterClock.SetInterval(clustertime.ChooseReading(status.ClusterInterval, status.ClusterTime), requestedAt)
	}
	return status, err
}

// getClusterTime returns zero while the time is unknown.
func (l *leader) getClusterTime() time.Time { return l.clusterClock.GetTime().UTC() }

// limitPruningTime returns now, unless that is well after the lower bound of the cluster time. No
// backup may be deleted early because of the clocks that chose the estimate.
func (l *leader) limitPruningTime(now time.Time) time.Time {
	if interval := l.clusterClock.GetInterval(); !interval.IsZero() && now.Sub(interval.Earliest) > clustertime.MaxSpread {
		return interval.Earliest.UTC()
	}
	return now
}

// listGatewayHeartbeats returns the latest contact of each gateway that is up.
func (l *leader) listGatewayHeartbeats() (gateways []lastHeartbeat) {
	contacts, now := l.heartbeats.copyHeartbeats(), time.Now()
	l.machine.read(func() {
		for id, node := range l.machine.topology.Nodes {
			if node.Role == wire.RoleGateway && !node.IsRemoved && contacts[id].isUp(now) {
				gateways = append(gateways, contacts[id])
			}
		}
	})
	return gateways
}

// confirmsClusterTime reports whether at least half of gateways, and at least one, are ready and have the cluster time.
func confirmsClusterTime(gateways []lastHeartbeat) bool {
	var agreeingCount int
	for _, gateway := range gateways {
		if gateway.ClockOffsetSeconds == 0 && !gateway.IsUnready {
			agreeingCount++
		}
	}
	return agreeingCount > 0 && 2*agreeingCount >= len(gateways)
}

// moveLeadersOffWrongClock hands over this node's leaderships if its clock is wrong. As a leader it
// would reject the other nodes' certificates, issue invalid ones, and date receipts wrongly.
func (c *Controller) moveLeadersOffWrongClock(members []keyapi.MemberStatus) {
	isWrong := slices.ContainsFunc(members, func(member keyapi.MemberStatus) bool {
		return member.Node == c.config.Endpoint.ID() && member.HasWrongClock
	})
	successors := slices.DeleteFunc(members, func(member keyapi.MemberStatus) bool {
		return !member.Voter || !member.Reachable || member.HasWrongClock
	})
	if !isWrong || len(successors) == 0 {
		return
	}
	for _, id := range []wire.GroupID{wire.ControllerGroup, wire.KeyServiceGroup} {
		if group := c.config.Host.GetGroup(id); group != nil && group.GetStatus().IsLeader {
			successor := successors[rand.IntN(len(successors))]
			c.config.Logger.Warn("transferring leadership, because this node's clock is wrong", "group", id, "successor", successor.Name)
			group.TransferLeadership(successor.Node)
		}
	}
}
