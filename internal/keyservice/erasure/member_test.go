package erasure

import (
	"math"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing/timingtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/receipt"
)

// memberFixture is the first of three members during an open round. Its store holds one
// seal key from before the round.
type memberFixture struct {
	Member
	t      *testing.T
	clock  timingtest.Clock
	device *sealtest.Device
	view   *state.View
	self   *state.Member
}

func newMemberFixture(t *testing.T) *memberFixture {
	f := &memberFixture{t: t, view: &state.View{Control: &state.Control{Incarnation: 1}}}
	for _, name := range []string{"c", "b", "a"} {
		f.device = &sealtest.Device{}
		f.Store = testutil.RequireValue(seal.Open(f.device))
		testutil.RequireNoError(t, f.Store.Initialize(wire.ClusterID{}, 1))
		key := testutil.RequireValue(f.Store.GenerateKey(seal.Checkpoint{}))
		f.view.Members = slices.Insert(f.view.Members, 0, state.Member{
			Signer: receipt.Member{Name: name, PublicKey: GetSigningKey(f.Store)}, Node: wire.NewNodeID(name), SealKey: key.PublicKey, SealKeyID: key.ID,
		})
	}
	f.self, f.Clock, f.RecordCheckpoint = &f.view.Members[0], &f.clock, func(uint64) error { return nil }
	f.commitEpoch()
	f.Step(f.view, 0)
	f.view.Round = state.Round{Checkpoint: receipt.Checkpoint{Size: 2}, IsOpen: true}
	return f
}

func (f *memberFixture) commitEpoch() {
	root, sealed, err := GenerateRoot(wire.ClusterID{}, f.view.Members)
	testutil.RequireNoError(f.t, err)
	root.Destroy()
	f.view.SealedRoot = sealed
	f.view.Mark.Sequence++
	for index := range f.view.Members {
		member := &f.view.Members[index]
		member.ShareKeyID, member.ShareSequence = member.SealKeyID, f.view.Mark.Sequence
	}
}

func (f *memberFixture) publishKey() {
	published := f.Step(f.view, math.MaxUint64).Publish
	f.self.SealKey, f.self.SealKeyID = published.SealKey, published.SealKey.ID()
}

// requireStep requires that a step proposes nothing and leaves expectedKeyCount keys.
func (f *memberFixture) requireStep(situation string, releasedSequence uint64, expectedKeyCount int) Report {
	f.t.Helper()
	report := f.Step(f.view, releasedSequence)
	if report.GetCommand() != nil || len(report.KeyIDs) != expectedKeyCount {
		f.t.Fatalf("%s: command = %T with %d keys, expected none with %d", situation, report.GetCommand(), len(report.KeyIDs), expectedKeyCount)
	}
	return report
}

func (f *memberFixture) requireCosignature(expectedKeyCount int) {
	f.t.Helper()
	if report := f.Step(f.view, math.MaxUint64); report.Cosign == nil || len(report.KeyIDs) != expectedKeyCount || f.Store.HasDamagedSlot() {
		f.t.Fatalf("report = %+v, expected a cosignature with %d keys and no damaged slot", report, expectedKeyCount)
	}
}

func (f *memberFixture) damageSlot(index int) {
	const seedOffset = 50
	f.device.InvertBits(index, seedOffset, 0xff)
	f.Store = testutil.RequireValue(seal.Open(f.device))
}

func TestMemberDestroysItsOlderKeyOnlyWithEvidence(t *testing.T) {
	f := newMemberFixture(t)
	f.publishKey()
	f.requireStep("before an epoch uses the new key", math.MaxUint64, 2)
	f.commitEpoch()
	f.requireStep("before the archive has that epoch", f.self.ShareSequence-1, 2)
	f.view.SealedRoot.Shares[0].Ciphertext[0] ^= 1
	f.requireStep("with a share that does not open", math.MaxUint64, 2)
	f.view.SealedRoot.Shares[0].Ciphertext[0] ^= 1
	f.device.SetDetached(true)
	f.requireStep("with a detached store", math.MaxUint64, 2)
	f.device.SetDetached(false)
	f.requireCosignature(1)
}

func TestMemberPublishesAndCosignsOnlyWhatItHasReadBack(t *testing.T) {
	f := newMemberFixture(t)
	f.device.SetDetached(true)
	f.requireStep("after generating a key in a detached store", math.MaxUint64, 2)
	f.requireStep("in the next step", math.MaxUint64, 2)
	f.device.SetDetached(false)
	f.publishKey()
	f.commitEpoch()
	f.requireCosignature(1)
	f.device.SetDetached(true)
	f.requireStep("when the cosignature is due again", math.MaxUint64, 1)
}

func TestIdleMemberReportsADetachedStore(t *testing.T) {
	f := newMemberFixture(t)
	f.view.Round = state.Round{}
	f.device.SetDetached(true)
	if f.clock.Now += ReportInterval; !f.requireStep("without a round", 0, 1).HasStoreFailure {
		t.Fatal("HasStoreFailure = false after ReportInterval")
	}
}

func TestMemberGeneratesNoKeyForAnotherIncarnationOrAnUnrecordedCheckpoint(t *testing.T) {
	f := newMemberFixture(t)
	f.view.Incarnation++
	f.requireStep("in another incarnation", math.MaxUint64, 1)
	f.view.Incarnation--
	f.RecordCheckpoint = func(uint64) error { return wire.ErrUnavailable }
	f.requireStep("when the data directory fails", math.MaxUint64, 1)
}

func TestMemberErasesADamagedSlotOnlyWhileItHoldsItsShare(t *testing.T) {
	const olderSlot, newerSlot = 2, 3
	for _, slot := range []int{olderSlot, newerSlot} {
		f := newMemberFixture(t)
		f.publishKey()
		f.commitEpoch()
		if f.damageSlot(slot); slot == olderSlot {
			f.requireCosignature(1)
		} else if f.requireStep("without the key to its share", math.MaxUint64, 1); !f.Store.HasDamagedSlot() {
			t.Fatal("the damaged key to the current share was erased")
		}
	}
}

func TestOutgoingMemberDestroysEveryKeyAfterTheArchiveHasItsSuccessor(t *testing.T) {
	f := newMemberFixture(t)
	f.view.Replacement = &state.Replacement{Outgoing: *f.self}
	f.view.Members[0] = state.Member{Signer: receipt.Member{Name: "d"}}
	f.damageSlot(1)
	f.requireStep("before the successor has a share", math.MaxUint64, 1)
	f.view.Members[0].ShareSequence = 9
	f.requireStep("before the archive has that share", 8, 1)
	f.requireCosignature(0)
}

func TestShareIsReleasedOnlyToTheFollowedLeaderForTheLatestEpoch(t *testing.T) {
	f := newMemberFixture(t)
	for request, expected := range map[ShareRequest]error{
		{Leader: 1, Term: 5}: nil, {Leader: 2, Term: 5}: wire.ErrStale, {Leader: 1, Term: 4}: wire.ErrStale, {Leader: 1, Term: 5, Epoch: 1}: wire.ErrStale,
	} {
		_, err := ReleaseShare(f.Store, f.view, 1, 5, request)
		testutil.RequireError(t, err, expected)
	}
}
