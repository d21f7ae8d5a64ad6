package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// A key leader outside the preferred zone hands over once a successor has been caught up
// for minKeyTransferDelay. Each transfer stalls lookups briefly, so the delay doubles with
// each one, until the node has had no reason for a transfer for maxKeyTransferDelay.
const (
	minKeyTransferDelay = 5 * time.Second
	maxKeyTransferDelay = 10 * time.Minute
)

func (l *leader) setPreferredZone(ctx context.Context, request adminapi.PreferredZoneRequest) (adminapi.Policy, error) {
	var err error
	if request.Zone == nil {
		err = fmt.Errorf("the field preferred_zone is missing: %w", wire.ErrInvalid)
	} else if zones := l.listLeaderZones(); *request.Zone != "" && !slices.Contains(zones, *request.Zone) {
		err = fmt.Errorf("no key or storage node is in zone %.64q, expected one of %q: %w", *request.Zone, zones, wire.ErrInvalid)
	}
	if err == nil {
		_, err = l.propose(ctx, command{SetPreferredZone: request.Zone})
	}
	return l.getPolicy(), err
}

// listLeaderZones returns the sorted zones of the key and storage nodes.
func (c *Controller) listLeaderZones() []string {
	zones := map[string]bool{}
	c.machine.read(func() {
		for _, node := range c.machine.topology.Nodes {
			if node.Role != wire.RoleGateway && !node.IsRemoved {
				zones[node.Zone] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(zones))
}

// moveKeyLeaderToPreferredZone runs on every replica, because only the key leader's own node can
// start a transfer. That is an ordinary Raft election, so neither the delays nor a stale policy affect safety.
func (c *Controller) moveKeyLeaderToPreferredZone(ctx context.Context) {
	delay := minKeyTransferDelay
	// waitingSince is the last check that found no successor, or that tried a transfer.
	waitingSince, neededAt := time.Now(), time.Now()
	for wait.Sleep(ctx, keyLeaderCheckInterval) == nil {
		successors := c.listPreferredKeyVoters()
		if len(successors) == 0 {
			if waitingSince = time.Now(); time.Since(neededAt) >= maxKeyTransferDelay {
				delay = minKeyTransferDelay
			}
			continue
		}
		if neededAt = time.Now(); time.Since(waitingSince) < delay {
			continue
		}
		if c.transferKeyLeadership(ctx, successors) {
			delay = min(2*delay, maxKeyTransferDelay)
		}
		waitingSince = time.Now()
	}
}

// listPreferredKeyVoters returns the caught-up key voters in the preferred zone that are not slow, if
// this node leads the key service from another zone.
func (c *Controller) listPreferredKeyVoters() (voters []wire.NodeID) {
	keyGroup := c.config.Host.GetGroup(wire.KeyServiceGroup)
	if keyGroup == nil {
		return nil
	}
	status := keyGroup.GetStatus()
	c.machine.read(func() {
		zone, nodes := c.machine.policy.PreferredZone, c.machine.topology.Nodes
		if zone == "" || !status.IsLeader || nodes[status.Replica.Node()].Zone == zone {
			return
		}
		for _, voter := range status.Membership.Voters {
			isSlow := c.config.Host.GetSlowness(voter.Node()) != peerhealth.NotSlow
			if nodes[voter.Node()].Zone == zone && !isSlow && !slices.Contains(status.Lagging, voter) {
				voters = append(voters, voter.Node())
			}
		}
	})
	return voters
}

// transferKeyLeadership reports whether one of successors was healthy enough for an attempt.
func (c *Controller) transferKeyLeadership(ctx context.Context, successors []wire.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, keyStatusTimeout)
	defer cancel()
	status, err := c.keys.GetStatus(ctx)
	keyGroup := c.config.Host.GetGroup(wire.KeyServiceGroup)
	if err != nil || keyGroup == nil || status.Replacement != "" {
		return false
	}
	for _, member := range status.Members {
		if slices.Contains(successors, member.Node) && member.Reachable && member.HasShare && member.Problem == "" {
			c.config.Logger.Info("transferring key leadership to the preferred zone", "successor", member.Name)
			keyGroup.TransferLeadership(member.Node)
			return true
		}
	}
	return false
}
