package membership

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/clustertime"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
	"github.com/harbornote/shredstore/receipt"
)

const reportTimeout = 4 * erasure.ReportInterval

// GroupStatus is what the leader knows beyond its state.
type GroupStatus struct {
	// Voters are those of the Raft group.
	Voters []wire.ReplicaID
	// ControllerVoters are those of the controller's group, which follows Voters
	// with a delay. A replacement is finished only when it has followed.
	ControllerVoters []wire.ReplicaID
	// IsRootOpen proves that the leader's state matches a majority of the current
	// seal stores. A started copy of old data directories can elect a leader, but
	// that leader cannot open its root.
	IsRootOpen bool
}

// IsFullVoter reports whether replica votes in both groups and, if it is the
// newest, whether both have removed the voter that it replaced.
func (g GroupStatus) IsFullVoter(view *state.View, replica wire.ReplicaID) bool {
	isNewest := replica.Generation() == view.LastGeneration
	return slices.Contains(g.Voters, replica) && slices.Contains(g.ControllerVoters, replica) &&
		(!isNewest || !hasDepartedVoter(view, g.ControllerVoters))
}

// Health is the leader's view of a member.
type Health struct {
	IsReachable bool
	// HasStoredShare means that the member has just read back the key to its current
	// share, and HasShare that its seal store is also confirmed.
	HasStoredShare, HasShare bool
	// HasOlderKey means that it also holds the key to its previous share.
	HasOlderKey bool
	// HasFormerCopy and IsCatchingUp are as in erasure.Report.
	HasFormerCopy, IsCatchingUp bool
	// ActualStoreType is set if it differs from the type in the signer chain.
	ActualStoreType receipt.StoreType
	Problem         string
}

type receivedReport struct {
	erasure.Report
	receivedAt time.Duration
}

// Tracker holds the members' recent reports and decides who may join. It is safe
// for concurrent use.
type Tracker struct {
	// InheritsStoreShortage, which is set before the first call, means that CheckStoredShares failed on the previous leader.
	InheritsStoreShortage bool

	clock     timing.Clock
	electedAt time.Duration
	mutex     sync.Mutex
	reports   map[wire.ReplicaID]receivedReport
	// candidates is keyed by name.
	candidates map[string]waitingCandidate
	approvals  map[wire.ReplicaID]pendingApproval
}

// NewTracker returns the tracker of a leader that has just been elected.
func NewTracker(clock timing.Clock) *Tracker {
	return &Tracker{
		clock: clock, electedAt: clock.GetMonotonicTime(), reports: map[wire.ReplicaID]receivedReport{},
		candidates: map[string]waitingCandidate{}, approvals: map[wire.ReplicaID]pendingApproval{},
	}
}

// ExpectsFirstReports reports whether the election is so recent that a running member may not have reported yet.
func (t *Tracker) ExpectsFirstReports() bool {
	return t.clock.GetMonotonicTime()-t.electedAt <= reportTimeout
}

// GetHealth returns what member last reported, if it did so recently.
func (t *Tracker) GetHealth(member *state.Member) Health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report, found := t.reports[member.Replica]
	if !found || t.clock.GetMonotonicTime()-report.receivedAt > reportTimeout {
		return Health{}
	}
	shareKeyIndex := slices.Index(report.KeyIDs, member.ShareKeyID)
	isStored := shareKeyIndex >= 0 && !report.HasStoreFailure
	if report.StoreType == member.Signer.SealStore {
		report.StoreType = ""
	}
	return Health{
		IsReachable: true, HasStoredShare: isStored, HasShare: isStored && !member.IsUnconfirmed,
		HasOlderKey: isStored && shareKeyIndex > 0, ActualStoreType: report.StoreType, Problem: report.Problem,
		HasFormerCopy: report.HasFormerCopy, IsCatchingUp: report.IsCatchingUp,
	}
}

func (t *Tracker) countOtherMembers(view *state.View, excluded *state.Member, isCounted func(Health) bool) (count int) {
	for index := range view.Members {
		if member := &view.Members[index]; member != excluded && isCounted(t.GetHealth(member)) {
			count++
		}
	}
	return count
}

// CheckStoredShares fails with wire.ErrUnavailable if so many seal stores are known to be unreadable or lost that
// a crash of the running nodes would lose every key. A member that is down counts as it last reported.
// If it has not reported to this leader, it does not make up for a store that has failed.
func (t *Tracker) CheckStoredShares(view *state.View) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var names []string
	var unreportedNames []string
	for _, member := range view.Members {
		report, hasReported := t.reports[member.Replica]
		if report.HasStoreFailure || t.candidates[member.Signer.Name].receivedAt > report.receivedAt {
			names = append(names, member.Signer.Name)
		} else if !hasReported {
			unreportedNames = append(unreportedNames, member.Signer.Name)
		}
	}
	if t.InheritsStoreShortage || (len(names) > 0 && !t.ExpectsFirstReports()) {
		names = append(names, unreportedNames...)
	}
	if len(view.Members)-len(names) >= view.Majority() {
		return nil
	}
	return fmt.Errorf("changes are %w, because the seal stores of %s cannot be read; restart no running key node, "+
		"and put the stores back or run 'shredstore node confirm'", wire.ErrUnavailable, strings.Join(names, ", "))
}

// ListWallTimes returns the current time on the clock of each member that has reported recently.
func (t *Tracker) ListWallTimes(view *state.View) (times []time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetMonotonicTime()
	times = make([]time.Time, 0, len(view.Members))
	for index := range view.Members {
		if wallTime, isKnown := t.getWallTimeLocked(&view.Members[index], now); isKnown {
			times = append(times, wallTime)
		}
	}
	return times
}

func (t *Tracker) getWallTimeLocked(member *state.Member, now time.Duration) (wallTime time.Time, isKnown bool) {
	report := t.reports[member.Replica]
	age := now - report.receivedAt
	return time.UnixMilli(report.WallTimeMillis).Add(age), report.WallTimeMillis != 0 && age <= reportTimeout
}

// GetClockOffset returns how far the clock of member is ahead of every clock of a majority or, if negative, behind.
// It returns 0 if that is unknown.
func (t *Tracker) GetClockOffset(view *state.View, member *state.Member) time.Duration {
	interval := clustertime.Agree(t.ListWallTimes(view), view.Majority())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wallTime, isKnown := t.getWallTimeLocked(member, t.clock.GetMonotonicTime())
	if interval.IsZero() || !isKnown {
		return 0
	}
	return wallTime.Sub(interval.Clamp(wallTime))
}

// ObserveReport records a report that arrived before the leader confirmed its
// leadership and read view. It returns true if the sender must stop its replica
// and ask to join.
func (t *Tracker) ObserveReport(view *state.View, group GroupStatus, report erasure.Report) (isSuperseded bool) {
	member := view.FindParticipant(report.SigningKey)
	if member == nil {
		// A replaced member votes until its removal, which may need its vote. If its node
		// has a successor, the removal waits for that replica, so this one must stop.
		isLeaving := slices.Contains(view.RetiredKeys, report.SigningKey) && HasDeparted(view, report.Replica.Node()) &&
			slices.Contains(slices.Concat(group.Voters, group.ControllerVoters), report.Replica)
		return group.IsRootOpen && !isLeaving
	}
	if member.Replica != report.Replica {
		return group.IsRootOpen || member.Replica.Generation() > report.Replica.Generation()
	}
	t.mutex.Lock()
	t.reports[report.Replica] = receivedReport{Report: report, receivedAt: t.clock.GetMonotonicTime()}
	t.mutex.Unlock()
	lacksKey := !slices.Contains(report.KeyIDs, member.SealKeyID) && !view.IsOutgoing(member)
	return lacksKey && t.checkReplaceable(view, group, member) == nil
}

// PlanMembership returns the Raft membership to move to from the current voters.
// An incoming member is a learner until it is approved. The voter that it replaces
// stays until the promotion, so that the group tolerates as many faults as before,
// unless that voter is in lagging: then it is removed first, once a successor has caught up.
// An earlier removal would leave the group one voter short even if the lag was brief.
func PlanMembership(view *state.View, currentVoters, lagging []wire.ReplicaID) (voters, learners []wire.ReplicaID) {
	laggingDepartedVoters := slices.DeleteFunc(slices.Clone(currentVoters), func(voter wire.ReplicaID) bool {
		return !HasDeparted(view, voter.Node()) || !slices.Contains(lagging, voter)
	})
	var successors []wire.ReplicaID
	for _, member := range view.ListParticipants() {
		switch {
		case view.IsOutgoing(member) && view.FindMemberByName(member.Signer.Name) != nil:
			// The incoming member runs on the same node, so this replica is gone.
		case view.IsIncoming(member):
			learners = append(learners, member.Replica)
		case len(laggingDepartedVoters) > 0 && !slices.Contains(currentVoters, member.Replica):
			successors = append(successors, member.Replica)
		default:
			voters = append(voters, member.Replica)
		}
	}
	// Nodes are compared, because the group may still have an earlier replica of the successor.
	isCaughtUp := func(successor wire.ReplicaID) bool {
		return !slices.ContainsFunc(lagging, func(replica wire.ReplicaID) bool { return replica.Node() == successor.Node() })
	}
	if len(successors) > 0 && !slices.ContainsFunc(successors, isCaughtUp) {
		voters = append(voters, laggingDepartedVoters...)
	}
	return voters, append(learners, successors...)
}

func hasDepartedVoter(view *state.View, voters []wire.ReplicaID) bool {
	return slices.ContainsFunc(voters, func(voter wire.ReplicaID) bool { return HasDeparted(view, voter.Node()) })
}

// HasDeparted reports whether no participant runs on node.
func HasDeparted(view *state.View, node wire.NodeID) bool {
	return !slices.ContainsFunc(view.ListParticipants(), func(member *state.Member) bool { return member.Node == node })
}
