package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

// moveView is the best report about one move: that of the latest term, and in it the leader's.
type moveView struct {
	placement.MoveReport
	isFromLeader bool
}

// listSlowMoves explains each move that a storage node has reported as slow.
func (o *observation) listSlowMoves() (moves []adminapi.SlowMove) {
	views := map[wire.PartitionID]moveView{}
	for node, latest := range o.heartbeats {
		for _, report := range latest.SlowMoves {
			best, exists := views[report.Partition]
			isBetterInformed := report.Leader == node || !best.isFromLeader && len(report.Voters) > 0
			if !exists || report.Term > best.Term || report.Term == best.Term && isBetterInformed {
				views[report.Partition] = moveView{report, report.Leader == node}
			}
		}
	}
	for _, partition := range o.Records.Partitions {
		if view, exists := views[partition.Partition]; exists && partition.IsChanging {
			moves = append(moves, adminapi.SlowMove{
				Partition: uint32(partition.Partition), DurationSeconds: int64(view.Duration.Seconds()), Reason: o.explainMove(partition, view),
			})
		}
	}
	return moves
}

// explainMove names the first step of the move that is not complete.
func (o *observation) explainMove(partition *topology.Partition, view moveView) string {
	getName := func(node wire.NodeID) string { return cmp.Or(o.Records.Nodes[node].Name, node.String()) }
	if view.Leader == 0 {
		return fmt.Sprintf("it has no leader; %d of its %d voters are healthy", o.countHealthyVoters(partition), len(partition.Voters))
	}
	if !view.isFromLeader {
		return fmt.Sprintf("its leader on %s does not report the move to the controller", getName(view.Leader))
	}
	for _, replica := range partition.Target {
		_, isUp := o.heartbeats[replica.Node()]
		switch name := getName(replica.Node()); {
		case !isUp:
			return fmt.Sprintf("the replica on %s is down", name)
		case slices.Contains(view.Lagging, replica) || slices.Contains(view.Learners, replica):
			return fmt.Sprintf("the replica on %s is catching up with %s", name, getName(view.Leader))
		case !slices.Contains(view.Voters, replica):
			return fmt.Sprintf("its leader on %s has not committed the addition of %s", getName(view.Leader), name)
		}
	}
	return fmt.Sprintf("its leader on %s has not confirmed the removal of the outgoing replicas", getName(view.Leader))
}
