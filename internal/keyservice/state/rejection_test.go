package state_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

func (f *fixture) buildPublication(name string) *state.PublishSealKey {
	member := f.View().FindMemberByName(name)
	return &state.PublishSealKey{SigningKey: member.Signer.PublicKey, Previous: member.SealKeyID, SealKey: f.newMember("unused").SealKey}
}

// openRound opens a round that the members called names then cosign.
func (f *fixture) openRound(userID string, names ...string) {
	f.requireAccepted(f.buildErasure(userID))
	f.requireAccepted(&state.OpenRound{})
	for _, name := range names {
		f.requireAccepted(f.buildCosign(name))
	}
}

// approveReplacement leaves its round open.
func (f *fixture) approveReplacement(replacement *state.ReplaceMember) {
	f.requireAccepted(replacement)
	f.openRound(replacement.Incoming.Signer.Name, "a", "b", "c")
}

func TestApplyRejectsOutdatedAndUnsafeCommands(t *testing.T) {
	for name, testCase := range map[string]struct {
		build    func(*fixture) state.Command
		expected error
	}{
		"creation with a new root": {func(f *fixture) state.Command { return &state.CreateUsers{Update: f.buildEpoch().Update} }, wire.ErrInvalid},
		"epoch with the old root": {func(f *fixture) state.Command {
			epoch := f.buildEpoch()
			epoch.Update = f.buildCreation("marek").Update
			return epoch
		}, wire.ErrInvalid},
		"share for another node": {func(f *fixture) state.Command {
			epoch := f.buildEpoch()
			epoch.SealedRoot.Shares[0].Member++
			return epoch
		}, wire.ErrStale},
		"second genesis": {func(f *fixture) state.Command {
			return &state.Genesis{Members: f.View().Members, Epoch: state.CommitEpoch{}}
		}, wire.ErrStale},
		"repeated incarnation": {func(*fixture) state.Command { return &state.StartIncarnation{Incarnation: 1} }, wire.ErrStale},
		"third seal key": {func(f *fixture) state.Command {
			f.requireAccepted(f.buildPublication("a"))
			return f.buildPublication("a")
		}, wire.ErrStale},
		"round during a round": {func(f *fixture) state.Command {
			f.openRound("halina")
			f.requireAccepted(f.buildErasure("marek"))
			return &state.OpenRound{}
		}, wire.ErrStale},
		"end of another round": {func(f *fixture) state.Command {
			f.openRound("halina", "a", "b", "c")
			return &state.CloseRound{Size: f.View().Round.Checkpoint.Size - 1}
		}, wire.ErrStale},
		"cosignature for the member set before a replacement": {func(f *fixture) state.Command {
			f.openRound("halina")
			f.requireAccepted(f.buildReplacement("e", "f"))
			return f.buildCosign("a")
		}, wire.ErrStale},
		"rejoin of a superseded replica": {func(f *fixture) state.Command {
			rejoin := &state.RejoinMember{SigningKey: f.View().Members[0].Signer.PublicKey, Previous: f.View().Members[0].Replica}
			f.requireAccepted(rejoin)
			return rejoin
		}, wire.ErrStale},
		"replacement of a former store": {func(f *fixture) state.Command {
			delayed := f.buildReplacement("e", "f")
			f.approveReplacement(f.buildReplacement("e", "e"))
			return delayed
		}, wire.ErrStale},
		"return of a retired signing key": {func(f *fixture) state.Command {
			retired := *f.View().FindMemberByName("e")
			f.approveReplacement(f.buildReplacement("e", "f"))
			return &state.ReplaceMember{Outgoing: f.View().FindMemberByName("f").Signer, Incoming: retired}
		}, wire.ErrConflict},
		"third unconfirmed member": {func(f *fixture) state.Command {
			var replacement *state.ReplaceMember
			for _, name := range []string{"e", "d", "c"} {
				if replacement != nil {
					f.approveReplacement(replacement)
				}
				replacement = f.buildReplacement(name, name+"2")
				replacement.Incoming.IsUnconfirmed = true
			}
			return replacement
		}, wire.ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireRejected(testCase.build(f), testCase.expected)
		})
	}
}

func TestRecoveryReusesNoEpochNumberAndScansTheFences(t *testing.T) {
	const lostEpochCount = 1_000_000_000
	f := newFixture(t)
	f.requireAccepted(&state.StartIncarnation{Incarnation: 2})
	if view := f.View(); view.Epoch <= lostEpochCount || !view.NeedsFenceScan {
		t.Fatalf("Epoch = %d and NeedsFenceScan = %t, expected more than %d and true", view.Epoch, view.NeedsFenceScan, lostEpochCount)
	}
}
