package state_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/lookup"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var startTime = time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)

// fixture is one replica after genesis, with the root and every seal store.
type fixture struct {
	*state.State
	t         testing.TB
	config    state.Config
	stores    map[string]*seal.Store
	unlocked  *lookup.Unlocked
	sequencer *erasure.Sequencer
}

func newFixture(t testing.TB) *fixture {
	// Two leaves, so that users share them.
	return newFixtureWithConfig(t, state.Config{Store: kvtest.NewStore(t), Tree: keytree.Config{Shape: keytree.Shape{FanoutBits: 1, Depth: 1}}})
}

func newFixtureWithConfig(t testing.TB, config state.Config) *fixture {
	f := &fixture{t: t, config: config, stores: map[string]*seal.Store{}}
	f.State = testutil.RequireValue(state.Open(f.config))
	var bootstrap membership.Bootstrap
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		bootstrap.InitialMembers = append(bootstrap.InitialMembers, f.newMember(name))
	}
	f.requireAccepted(testutil.RequireValue(bootstrap.BuildFirstCommand(f.State, time.Time{})))
	f.reopenState()
	return f
}

func (f *fixture) reopenState() {
	f.State = testutil.RequireValue(state.Open(f.config))
	var shares []seal.Share
	for _, member := range f.View().Members {
		shares = append(shares, testutil.RequireValue(f.stores[member.Signer.Name].OpenShare(f.View().SealedRoot)))
	}
	f.unlocked = testutil.RequireValue(lookup.Unlock(f.State, shares))
	f.sequencer = erasure.NewSequencer(f.State, f.unlocked.Keyring())
}

func (f *fixture) newMember(name string) state.Member {
	f.stores[name] = testutil.RequireValue(seal.Open(&sealtest.Device{}))
	return testutil.RequireValue(membership.NewCandidate(wire.ClusterID{}, wire.NamedAddress{Name: name}, f.stores[name], "")).Member
}

func (f *fixture) applyCommand(command state.Command) state.Result {
	return testutil.RequireValue(f.Apply(f.View().AppliedIndex+1, state.Encode(command)))
}

func (f *fixture) requireAccepted(command state.Command) any {
	f.t.Helper()
	result := f.applyCommand(command)
	if result.Rejection != nil {
		f.t.Fatalf("%T was rejected: %v", command, result.Rejection)
	}
	return result.Value
}

func (f *fixture) requireRejected(command state.Command, expected error) {
	f.t.Helper()
	before, rootVersion := *f.View(), f.Tree().RootVersion()
	if rejection := f.applyCommand(command).Rejection; !errors.Is(rejection, expected) {
		f.t.Fatalf("rejection of %T = %v, expected %v", command, rejection, expected)
	}
	before.AppliedIndex, before.Mark = f.View().AppliedIndex, f.View().Mark
	if *f.View() != before || f.Tree().RootVersion() != rootVersion {
		f.t.Fatalf("the rejected %T changed the state", command)
	}
}

func (f *fixture) buildCreation(userIDs ...string) *state.CreateUsers {
	return testutil.RequireValue(f.unlocked.BuildCreation(userIDs, f.unlocked.DeriveSubjects(userIDs), startTime)).Command
}

func (f *fixture) buildErasure(userIDs ...string) *state.RequestErasures {
	command := &state.RequestErasures{RequestedAtMillis: startTime.UnixMilli()}
	if f.View().Version >= wire.ClusterVersion2 {
		command.Terms = &state.RequestTerms{}
	}
	for _, subject := range f.unlocked.DeriveSubjects(userIDs) {
		if user := testutil.RequireValue(f.unlocked.DescribeUser(subject)); user.State != keyapi.UserErased {
			command.Targets = append(command.Targets, state.ErasureTarget{Subject: subject, StorageID: user.StorageID})
		}
	}
	return command
}

// buildEpoch leaves no epoch in flight, so each one is built on the applied state.
func (f *fixture) buildEpoch() *state.CommitEpoch {
	defer f.sequencer.FinishUpdate(false)
	return testutil.RequireValue(f.sequencer.BuildEpoch(f.View(), math.MaxUint16))
}

func (f *fixture) buildCosign(name string) *state.Cosign {
	member := f.View().FindParticipant(erasure.GetSigningKey(f.stores[name]))
	cosignature := testutil.RequireValue(f.View().Round.Checkpoint.Cosign(member.Signer, f.stores[name], startTime.Unix()))
	return &state.Cosign{SigningKey: member.Signer.PublicKey, Cosignature: cosignature}
}

func (f *fixture) buildReplacement(outgoing, incoming string) *state.ReplaceMember {
	return &state.ReplaceMember{Outgoing: f.View().FindMemberByName(outgoing).Signer, Incoming: f.newMember(incoming)}
}

// generateUserIDs returns enough IDs to put several in each leaf.
func generateUserIDs(prefix string) (userIDs []string) {
	for index := range 64 {
		userIDs = append(userIDs, fmt.Sprint(prefix, index))
	}
	return userIDs
}
