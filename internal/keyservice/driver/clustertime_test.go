package driver

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/leases"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const majorityCount = 3

var startTime = time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)

// stoppedScheduler lets no time pass.
type stoppedScheduler struct {
	Scheduler
	wallTime      time.Time
	monotonicTime time.Duration
}

func (s *stoppedScheduler) GetWallTime() time.Time          { return s.wallTime }
func (s *stoppedScheduler) GetMonotonicTime() time.Duration { return s.monotonicTime }

// clockReports are the clocks that a leader knows. Its own is the first of wallTimes.
type clockReports struct{ wallTimes, gatewayTimes []time.Time }

// newReportedTerm returns a term of five members that began an hour ago and has just received reports.
func newReportedTerm(t *testing.T, reports clockReports) *Term {
	current := testutil.RequireValue(state.Open(state.Config{Store: kvtest.NewStore(t)}))
	var bootstrap membership.Bootstrap
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		store := testutil.RequireValue(seal.Open(&sealtest.Device{}))
		candidate := testutil.RequireValue(membership.NewCandidate(wire.ClusterID{}, wire.NamedAddress{Name: name}, store, ""))
		bootstrap.InitialMembers = append(bootstrap.InitialMembers, candidate.Member)
	}
	genesis := testutil.RequireValue(bootstrap.BuildFirstCommand(current, startTime))
	for index, command := range []state.Command{genesis, &state.RaiseVersion{Version: wire.MaxClusterVersion}} {
		testutil.RequireNoError(t, testutil.RequireValue(current.Apply(uint64(index+1), state.Encode(command))).Rejection)
	}
	scheduler := &stoppedScheduler{wallTime: reports.wallTimes[0]}
	term := &Term{
		State: current, replica: &Replica{Environment: Environment{Scheduler: scheduler}},
		Members: membership.NewTracker(scheduler), leaderLease: leases.NewLeaderLease(scheduler),
	}
	scheduler.monotonicTime = time.Hour
	for index, wallTime := range reports.wallTimes {
		member := current.View().Members[index]
		report := erasure.Report{Replica: member.Replica, SigningKey: member.Signer.PublicKey, WallTimeMillis: wallTime.UnixMilli()}
		term.Members.ObserveReport(current.View(), membership.GroupStatus{}, report)
	}
	for index, wallTime := range reports.gatewayTimes {
		term.gatewayClocks.RecordTime(wire.NodeID(index+1), wallTime.UnixMilli(), scheduler.monotonicTime)
	}
	return term
}

func TestOneWrongClockInABareMajorityDatesNoRequest(t *testing.T) {
	nowMillis := startTime.UnixMilli()
	for _, offset := range []time.Duration{480 * time.Hour, -480 * time.Hour} {
		for wrongIndex := range majorityCount {
			wallTimes := slices.Repeat([]time.Time{startTime}, majorityCount)
			wallTimes[wrongIndex] = startTime.Add(offset)
			leader := newReportedTerm(t, clockReports{wallTimes: wallTimes, gatewayTimes: []time.Time{startTime}})
			if actual := testutil.RequireValue(leader.BuildCommand(Request{}, nil)).RequestedAtMillis; actual != nowMillis {
				t.Errorf("RequestedAtMillis = %d with clock %d off by %s, expected %d", actual, wrongIndex, offset, nowMillis)
			}
		}
	}
}

func TestErasureThatNoClockConfirmsIsRefusedInsteadOfBackdated(t *testing.T) {
	slowTime := startTime.Add(-72 * time.Hour)
	bareMajority := slices.Repeat([]time.Time{startTime}, majorityCount)
	bareMajority[0] = slowTime
	ctx := wire.WithRequestIdentity(t.Context(), wire.RequestIdentity{ID: wire.RequestID{1}})
	for name, reports := range map[string]clockReports{
		"no gateway has reported":        {wallTimes: bareMajority},
		"no other key node has reported": {wallTimes: []time.Time{slowTime}, gatewayTimes: []time.Time{startTime}},
	} {
		leader := newReportedTerm(t, reports)
		if err := leader.RequestErasures(ctx, Request{}, nil); !errors.Is(err, wire.ErrUnavailable) {
			t.Errorf("%s: error = %v, expected %v", name, err, wire.ErrUnavailable)
		}
	}
}

func TestOneFastClockInABareMajorityStartsNoDelay(t *testing.T) {
	reports := clockReports{wallTimes: slices.Repeat([]time.Time{startTime}, majorityCount), gatewayTimes: []time.Time{startTime}}
	reports.wallTimes[1] = startTime.Add(time.Hour)
	leader := newReportedTerm(t, reports)
	change := keyapi.UsersChange{Actor: keyapi.Actor{AccessKeyID: "key"}, Users: []string{"halina"}}
	_, submitErr := leader.SubmitErasures(t.Context(), keyapi.ErasureSubmission{UsersChange: change, Delay: time.Hour})
	var reduction keyapi.PolicyChange
	reduction.MinimumDelaySeconds = new(int64(0))
	_, policyErr := leader.UpdatePolicy(t.Context(), reduction)
	if !errors.Is(submitErr, wire.ErrUnavailable) || !errors.Is(policyErr, wire.ErrUnavailable) {
		t.Errorf("SubmitErasures = %v and UpdatePolicy = %v, expected %v", submitErr, policyErr, wire.ErrUnavailable)
	}
}
