package controller

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

// moveLeadersOffWrongClock hands over this node's leaderships while its clock is wrong. As a leader it
// would reject the other nodes' certificates, issue invalid ones, and date receipts and expiry wrongly.
func (c *Controller) moveLeadersOffWrongClock(ctx context.Context) {
	for wait.Sleep(ctx, keyLeaderCheckInterval) == nil {
		for _, id := range []wire.GroupID{wire.ControllerGroup, wire.KeyServiceGroup} {
			group := c.config.Host.GetGroup(id)
			if group == nil || !group.GetStatus().IsLeader {
				continue
			}
			if successors := c.listSuccessorsIfClockIsWrong(ctx); len(successors) > 0 {
				successor := successors[rand.IntN(len(successors))]
				c.config.Logger.Warn("transferring leadership, because this node's clock is wrong", "group", id, "successor", successor.Name)
				group.TransferLeadership(successor.Node)
			}
		}
	}
}

func (c *Controller) listSuccessorsIfClockIsWrong(ctx context.Context) []keyapi.MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, keyStatusTimeout)
	defer cancel()
	status, err := c.keys.GetStatus(ctx)
	isWrong := slices.ContainsFunc(status.Members, func(member keyapi.MemberStatus) bool {
		return member.Node == c.config.Endpoint.ID() && member.HasWrongClock
	})
	if err != nil || !isWrong {
		return nil
	}
	return slices.DeleteFunc(status.Members, func(member keyapi.MemberStatus) bool {
		return !member.Voter || !member.Reachable || member.HasWrongClock
	})
}
