package state_test

import (
	"errors"
	"testing"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/accesskeys"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestApplyRejectsFaultyEpochs(t *testing.T) {
	cases := []struct {
		name     string
		damage   func(*fixture, *state.CommitEpoch)
		expected error
	}{
		{"superseded parent", func(f *fixture, _ *state.CommitEpoch) { f.requireAccepted(f.buildEpoch()) }, wire.ErrStale},
		{"later creation", func(f *fixture, _ *state.CommitEpoch) {
			f.requireAccepted(f.buildCreation(generateUserIDs("later-")...))
		}, wire.ErrStale},
		{"later replacement", func(f *fixture, _ *state.CommitEpoch) { f.requireAccepted(f.buildReplacement("e", "f")) }, wire.ErrStale},
		{"dropped user", func(_ *fixture, e *state.CommitEpoch) { e.Update.Users = e.Update.Users[1:] }, wire.ErrStale},
		{"removal without a request", func(_ *fixture, e *state.CommitEpoch) { e.Update.Removed[0] = e.Update.Users[0].Subject }, wire.ErrInvalid},
		{"missing shares", func(_ *fixture, e *state.CommitEpoch) { e.SealedRoot.Shares = e.SealedRoot.Shares[:3] }, wire.ErrInvalid},
		{"unpublished seal key", func(_ *fixture, e *state.CommitEpoch) { e.SealedRoot.Shares[0].KeyID[0]++ }, wire.ErrStale},
	}
	for _, faulty := range cases {
		t.Run(faulty.name, func(t *testing.T) {
			f := newFixture(t)
			f.requireAccepted(f.buildCreation(generateUserIDs("user-")...))
			f.requireAccepted(f.buildErasure("user-0"))
			epoch := f.buildEpoch()
			faulty.damage(f, epoch)
			f.requireRejected(epoch, faulty.expected)
		})
	}
}

func TestCreationAndErasureBuiltConcurrently(t *testing.T) {
	f := newFixture(t)
	creation, early, late := f.buildCreation("early", "late"), f.buildErasure("early"), f.buildErasure("late")
	f.requireAccepted(early)
	if refused := f.requireAccepted(creation).([]wire.Subject); len(refused) != 1 || refused[0] != early.Targets[0].Subject {
		t.Fatalf("refused subjects = %x, expected the erased one", refused)
	}
	// This request lacks the storage ID to fence.
	if skipped := f.requireAccepted(late).([]wire.Subject); len(skipped) != 1 || f.View().RequestCount != 1 || f.View().UserCount != 1 {
		t.Fatalf("skipped subjects = %x with %+v, expected that the created user has no tombstone", skipped, f.View().Progress)
	}
}

func TestKeyAwaitingRemovalIsRefusedAfterRestart(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(f.buildCreation("halina"))
	erasure := f.buildErasure("halina")
	f.requireAccepted(erasure)
	f.reopenState()
	subject := erasure.Targets[0].Subject
	if info := testutil.RequireValue(f.unlocked.DescribeUser(subject)); info.State != keyapi.UserErased {
		t.Fatalf("user state = %s, expected erased", info.State)
	}
	f.requireAccepted(&state.LogRemovals{Sequences: []uint64{0}})
	if f.View().LoggedCount != 0 {
		t.Fatal("a removal was logged before its epoch")
	}
	f.requireAccepted(f.buildEpoch())
	for range 2 {
		f.requireAccepted(&state.LogRemovals{Sequences: []uint64{0, 0}})
	}
	if _, isUnremoved := f.FindUnremoved(subject); f.View().LoggedCount != 1 || isUnremoved {
		t.Fatalf("progress = %+v, expected one logged removal", f.View().Progress)
	}
}

func TestDelayedPublicationCannotRestoreAnOldSealKey(t *testing.T) {
	f := newFixture(t)
	var publications []*state.PublishSealKey
	for range 2 {
		member := f.View().Members[0]
		key := testutil.RequireValue(f.stores["a"].GenerateKey(seal.Checkpoint{}))
		publication := &state.PublishSealKey{SigningKey: member.Signer.PublicKey, Previous: member.SealKeyID, SealKey: key.PublicKey}
		inFlight := f.buildEpoch()
		f.requireAccepted(publication)
		f.requireAccepted(inFlight)
		if !f.View().Members[0].HasUnusedSealKey() {
			t.Fatal("an epoch that was built earlier counts as using the new key")
		}
		f.requireAccepted(f.buildEpoch())
		testutil.RequireValue(0, f.stores["a"].DestroyKey(member.SealKeyID))
		publications = append(publications, publication)
	}
	f.requireRejected(publications[0], wire.ErrStale)
}

func TestOutgoingMemberApprovesButAttestsNoErasure(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(f.buildReplacement("e", "f"))
	f.requireRejected(f.buildReplacement("d", "g"), wire.ErrConflict)
	f.requireAccepted(&state.OpenRound{})
	f.requireRejected(f.buildCosign("f"), wire.ErrStale)
	forged := f.buildCosign("a")
	forged.Cosignature.UnixSeconds++
	f.requireRejected(forged, wire.ErrStale)
	for _, name := range []string{"a", "b", "e"} {
		f.requireAccepted(f.buildCosign(name))
	}
	f.requireRejected(f.buildCosign("a"), wire.ErrStale)
	f.requireRejected(&state.CloseRound{Size: 1}, wire.ErrStale)
	f.requireAccepted(f.buildCosign("f"))
	f.requireAccepted(&state.CloseRound{Size: 1})
}

func TestOutgoingMemberCannotApproveASupersededReplacement(t *testing.T) {
	f := newFixture(t)
	first := f.buildReplacement("e", "f")
	f.requireAccepted(first)
	f.requireAccepted(f.buildReplacement("f", "g"))
	f.requireRejected(first, wire.ErrStale)
	f.requireAccepted(&state.OpenRound{})
	f.requireRejected(f.buildCosign("e"), wire.ErrStale)
}

func TestQuotaRestartsOnlyOnALaterDay(t *testing.T) {
	f := newFixture(t)
	key := wire.GenerateAccessKey(wire.PermissionErase)
	key.DailyErasureQuota = 1
	f.requireAccepted(testutil.RequireValue(accesskeys.BuildCreation(f.unlocked.SubjectKey(), key, startTime)))
	buildErasure := func(userID string, dayOffset int) state.Command {
		command := f.buildErasure(userID)
		command.AccessKeyID, command.RequestedAtMillis = key.ID, startTime.AddDate(0, 0, dayOffset).UnixMilli()
		return command
	}
	f.requireAccepted(buildErasure("first", 0))
	f.requireRejected(buildErasure("second", 0), wire.ErrQuota)
	f.requireRejected(buildErasure("second", -1), wire.ErrQuota)
	f.requireAccepted(buildErasure("second", 1))
}

func FuzzDecode(f *testing.F) {
	seeded := newFixture(f)
	for _, command := range []state.Command{
		seeded.buildCreation("halina"), seeded.buildErasure("halina"), seeded.buildEpoch(),
		seeded.buildReplacement("e", "f"), &state.LogRemovals{Sequences: []uint64{1}},
	} {
		f.Add(state.Encode(command))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		command, err := state.Decode(data)
		if err == nil {
			_, err = state.Decode(state.Encode(command))
		} else if errors.Is(err, wire.ErrInvalid) {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}
