package membership

import (
	"errors"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

// joinFixture is the leader of five members, each of which has just reported its share.
type joinFixture struct {
	*Tracker
	t     *testing.T
	clock timingtest.Clock
	view  *state.View
	group GroupStatus
	// candidate starts as the first member's node with two empty disks.
	candidate Candidate
}

func newMember(name string, signingKey byte) state.Member {
	node, keyID := wire.NewNodeID(name), seal.KeyID{signingKey}
	return state.Member{
		Signer: receipt.Member{Name: name, PublicKey: receipt.PublicKey{signingKey}}, Node: node, Replica: wire.NewReplicaID(node, 0),
		SealKeyID: keyID, ShareKeyID: keyID,
	}
}

func newJoinFixture(t *testing.T) *joinFixture {
	f := &joinFixture{t: t, view: &state.View{Control: &state.Control{Version: wire.MaxClusterVersion, Incarnation: 1}}}
	f.Tracker, f.group.IsRootOpen = NewTracker(&f.clock), true
	for index, name := range []string{"a", "b", "c", "d", "e"} {
		f.view.Members = append(f.view.Members, newMember(name, byte(index+1)))
	}
	f.reportShares(1, 2, 3, 4)
	f.candidate = Candidate{Member: newMember("a", 9), KeyIDs: []seal.KeyID{{9}}}
	f.candidate.Member.JoinID = "first start"
	return f
}

func (f *joinFixture) newReport(index int) erasure.Report {
	member := f.view.Members[index]
	return erasure.Report{Replica: member.Replica, SigningKey: member.Signer.PublicKey, KeyIDs: []seal.KeyID{member.ShareKeyID}}
}

// reportShares lets every earlier report expire.
func (f *joinFixture) reportShares(indexes ...int) {
	f.clock.Now += reportTimeout + 1
	for _, index := range indexes {
		f.ObserveReport(f.view, f.group, f.newReport(index))
	}
}

func (f *joinFixture) confirmCandidate() {
	_, _, _ = f.DecideJoin(f.view, f.group, f.candidate)
	_, err := f.ConfirmNode(f.view, f.candidate.Member.Signer.Name, f.clock.Now)
	testutil.RequireError(f.t, err, wire.ErrUnavailable)
}

func (f *joinFixture) offerStoreOf(index int) {
	member := f.view.Members[index]
	f.candidate.Member.Signer.PublicKey, f.candidate.KeyIDs, f.candidate.StoreIncarnation = member.Signer.PublicKey, []seal.KeyID{member.SealKeyID}, 1
}

func (f *joinFixture) describeDecision() string {
	decision, command, err := f.DecideJoin(f.view, f.group, f.candidate)
	switch replacement, isReplacement := command.(*state.ReplaceMember); {
	case errors.Is(err, wire.ErrDenied):
		return "awaits confirmation"
	case err != nil:
		return "refused"
	case decision.MustResetStore:
		return "reset"
	case !isReplacement:
		return "rejoins"
	case replacement.Incoming.IsUnconfirmed:
		return "unconfirmed"
	}
	return "confirmed"
}

func TestDecisionsAboutACandidate(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare  func(*joinFixture)
		expected string
	}{
		"both disks lost":       {func(*joinFixture) {}, "unconfirmed"},
		"data directory intact": {func(f *joinFixture) { f.candidate.RecordedKey = f.view.Members[0].Signer.PublicKey }, "awaits confirmation"},
		"two others unconfirmed": {func(f *joinFixture) {
			f.view.Members[1].IsUnconfirmed, f.view.Members[2].IsUnconfirmed = true, true
		}, "awaits confirmation"},
		"two others silent": {func(f *joinFixture) { f.reportShares(1, 2) }, "awaits confirmation"},
		"another store fails and one is silent": {func(f *joinFixture) {
			f.reportShares(1, 2)
			report := f.newReport(3)
			report.HasStoreFailure = true
			f.ObserveReport(f.view, f.group, report)
		}, "awaits confirmation"},
		"another store lacks its share and one is silent": {func(f *joinFixture) {
			f.reportShares(1, 2, 3)
			f.view.Members[3].ShareKeyID = seal.KeyID{8}
		}, "awaits confirmation"},
		"confirmed":                    {(*joinFixture).confirmCandidate, "confirmed"},
		"restarted after confirmation": {func(f *joinFixture) { f.confirmCandidate(); f.candidate.Member.JoinID = "second start" }, "unconfirmed"},
		"confirmed without a majority": {func(f *joinFixture) { f.reportShares(1, 2); f.confirmCandidate() }, "refused"},
		"root not open":                {func(f *joinFixture) { f.group.IsRootOpen = false }, "refused"},
		"member still reports":         {func(f *joinFixture) { f.reportShares(0, 1, 2, 3, 4) }, "refused"},
		"another replacement pending": {func(f *joinFixture) {
			f.view.Replacement = &state.Replacement{Outgoing: newMember("x", 8), MemberIndex: 1}
		}, "refused"},
		"a departed voter remains": {func(f *joinFixture) {
			f.group.Voters = []wire.ReplicaID{f.view.Members[0].Replica, newMember("x", 8).Replica}
		}, "refused"},
		"another name":              {func(f *joinFixture) { f.candidate.Member, f.candidate.Replaces = newMember("f", 9), "a" }, "confirmed"},
		"own store":                 {func(f *joinFixture) { f.offerStoreOf(0) }, "rejoins"},
		"own store without its key": {func(f *joinFixture) { f.offerStoreOf(0); f.candidate.KeyIDs = nil }, "reset"},
		"another member's store":    {func(f *joinFixture) { f.offerStoreOf(1) }, "refused"},
		"store of a later recovery": {func(f *joinFixture) { f.candidate.StoreIncarnation = 2 }, "refused"},
		"used store of no member":   {func(f *joinFixture) { f.candidate.StoreIncarnation = 1 }, "reset"},
		"store with a second key":   {func(f *joinFixture) { f.candidate.KeyIDs = []seal.KeyID{{8}, {9}} }, "reset"},
		"retired store, root not open": {func(f *joinFixture) {
			f.candidate.Member, f.view.RetiredKeys, f.group.IsRootOpen = newMember("x", 9), []receipt.PublicKey{{9}}, false
		}, "refused"},
	} {
		f := newJoinFixture(t)
		if testCase.prepare(f); f.describeDecision() != testCase.expected {
			t.Errorf("%s: decision = %s, expected %s", name, f.describeDecision(), testCase.expected)
		}
	}
}

func TestConfirmationNeedsAReportAfterTheRequest(t *testing.T) {
	f := newJoinFixture(t)
	f.view.Members[0].IsUnconfirmed = true
	f.describeDecision()
	f.reportShares(0, 1, 2, 3, 4)
	f.clock.Now++
	command, err := f.ConfirmNode(f.view, "a", f.clock.Now)
	testutil.RequireError(t, err, wire.ErrUnavailable)
	if f.reportShares(1, 2, 3, 4); command != nil || f.describeDecision() != "unconfirmed" || f.TakeApproval(f.view.Members[0].Replica).MayRelocate {
		t.Fatal("a store that was reported before the request is confirmed")
	}
}

func TestLeaderThatCannotOpenTheRootSupersedesNobody(t *testing.T) {
	f := newJoinFixture(t)
	unknown, otherReplica := erasure.Report{SigningKey: receipt.PublicKey{9}}, f.newReport(1)
	otherReplica.Replica = wire.NewReplicaID(otherReplica.Replica.Node(), 1)
	for _, f.group.IsRootOpen = range []bool{false, true} {
		for _, report := range []erasure.Report{unknown, otherReplica} {
			if actual := f.ObserveReport(f.view, f.group, report); actual != f.group.IsRootOpen {
				t.Errorf("isSuperseded = %t for %+v with IsRootOpen = %t", actual, report, f.group.IsRootOpen)
			}
		}
	}
}

func TestIncomingMemberIsALearner(t *testing.T) {
	f := newJoinFixture(t)
	f.view.Replacement = &state.Replacement{Outgoing: newMember("x", 8)}
	if _, learners := PlanMembership(f.view, nil, nil); !slices.Equal(learners, []wire.ReplicaID{f.view.Members[0].Replica}) {
		t.Fatalf("learners = %v, expected the incoming member", learners)
	}
}
