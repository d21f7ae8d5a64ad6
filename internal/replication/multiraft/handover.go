package multiraft

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/multiraft/core"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

// handoverInterval spaces the attempts of one group, because it accepts no proposal during each.
const handoverInterval = time.Second

// handover describes the attempts for one group during one verdict.
type handover struct {
	transferredAt time.Time
	// stepDownTerm is the term in which the leader was asked to step down. It is asked in only one term,
	// because it may be elected again if no other voter can lead.
	stepDownTerm uint64
	// wasPostponed means that the node's work or the group's handoverBackoff has prevented an attempt.
	wasPostponed bool
}

// handOverIfSlow gives up each group that this node leads while the node is slow. It reports
// whether any group has a successor. It depends neither on the controller nor on the node's disk.
func (h *Host) handOverIfSlow() (hasSuccessor bool) {
	monitor := h.config.Endpoint.GetMonitor()
	h.backoffs.updateBackoffs(monitor.GetReport, time.Now())
	if monitor.GetSlowness() == peerhealth.NotSlow {
		clear(h.handovers)
		return false
	}
	own, arePeersDelayed, mayBeLoad := monitor.GetOwnReport(), monitor.ArePeersDelayed(), monitor.MayBeSlowFromLoad()
	roundTripTime := monitor.GetTypicalRoundTripTime(h.config.Endpoint.Role())
	// The work of a key node follows its leaderships, so a successor would be as slow.
	isSlowFromWork := h.config.Endpoint.Role() == wire.RoleKey && monitor.IsBusy() && roundTripTime <= faultyRoundTripMargin
	h.visitGroups(func(group *Group) {
		status := group.GetStatus()
		if !status.IsLeader {
			return
		}
		attempts := h.handovers[group.id]
		isPostponed := mayBeLoad && (isSlowFromWork || h.backoffs.isPostponed(group.id, h.nodeID, roundTripTime, time.Now()))
		if isPostponed || attempts.wasPostponed && own.HasRecovered() {
			attempts.wasPostponed = true
			h.handovers[group.id] = attempts
			return
		}
		if arePeersDelayed && cmp.Or(attempts.stepDownTerm, status.Term) == status.Term {
			// A transfer would take several of this node's round trips, whereas an election takes those of the others.
			attempts.stepDownTerm = status.Term
			h.handovers[group.id] = attempts
			group.enqueueTask((*core.Replica).StepDownIfSlow)
		}
		successors := h.listBetterSuccessors(status, own)
		hasSuccessor = hasSuccessor || len(successors) > 0
		if len(successors) == 0 || time.Since(attempts.transferredAt) < handoverInterval {
			return
		}
		attempts.transferredAt = time.Now()
		h.handovers[group.id] = attempts
		// The first transfer that starts makes the later ones do nothing.
		for _, node := range successors {
			group.TransferLeadership(node)
		}
		if own.Slowness.IsUnreachable() {
			// A voter that has resigned lacks at most what erasures need, whereas no caller may be cut off.
			for _, node := range successors {
				group.ForceLeadershipTransfer(node)
			}
		}
	})
	return hasSuccessor
}

// listBetterSuccessors returns the caught-up voters that are less slow
// and whose disk is not worse, best first. Equal ones are in random order, so that they share the load.
func (h *Host) listBetterSuccessors(status Status, own peerhealth.Report) (successors []wire.NodeID) {
	reports := map[wire.NodeID]peerhealth.Report{}
	for _, voter := range status.ListSuccessors() {
		report := h.config.Endpoint.GetHealth(voter.Node()).GetReport(time.Now())
		if report.Slowness < own.Slowness && !own.Disk.IsBetterThan(report.Disk) {
			successors, reports[voter.Node()] = append(successors, voter.Node()), report
		}
	}
	rand.Shuffle(len(successors), func(a, b int) { successors[a], successors[b] = successors[b], successors[a] })
	slices.SortFunc(successors, func(a, b wire.NodeID) int { return cmp.Compare(reports[a].Slowness, reports[b].Slowness) })
	return successors
}

// GetSlowness returns the verdict on node, which may be this one.
func (h *Host) GetSlowness(node wire.NodeID) peerhealth.Slowness {
	if node == h.nodeID {
		return h.config.Endpoint.GetMonitor().GetSlowness()
	}
	return h.config.Endpoint.GetHealth(node).GetReport(time.Now()).Slowness
}

func (e groupEnvironment) GetSlowness(node wire.NodeID) peerhealth.Slowness {
	return e.host.GetSlowness(node)
}
