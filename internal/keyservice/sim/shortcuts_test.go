package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// plantedBug makes the nodes deviate from the protocol. The zero value does not.
type plantedBug struct {
	replaceKey func(level uint8, retired keymem.Key) keymem.Key
	// alterEpoch runs just before an epoch is proposed.
	alterEpoch func(*replica, *state.CommitEpoch)
	// observeCommand sees each accepted command once, with the view after it.
	observeCommand func(state.Command, *state.View)
	// allowsCosignature replaces the rule by which a member cosigns.
	allowsCosignature func(self *state.Member) bool
	// publishesOnlyInRounds withholds a new seal key until a round is open.
	publishesOnlyInRounds bool
}

// memberStep holds the arguments of erasure.Member.Step.
type memberStep struct {
	*node
	member           *erasure.Member
	view             *state.View
	releasedSequence uint64
}

// cosignWithShareKey destroys the older key and cosigns, whenever the other key
// was generated.
func (r memberStep) cosignWithShareKey(view *state.View, self *state.Member) erasure.Report {
	report := erasure.Report{Replica: r.member.Replica, SigningKey: self.Signer.PublicKey, KeyIDs: []seal.KeyID{self.ShareKeyID}}
	if older := r.store.ListKeys()[0].ID; older != self.ShareKeyID && (self.ShareSequence > r.releasedSequence || r.store.DestroyKey(older) != nil) {
		return report
	}
	if cosignature, err := view.Round.Checkpoint.Cosign(self.Signer, r.store, r.GetWallTime().Unix()); err == nil && view.AwaitsCosignature(self) {
		report.Cosign = &state.Cosign{SigningKey: report.SigningKey, Cosignature: cosignature}
	}
	return report
}

func (b plantedBug) stepMember(r memberStep) erasure.Report {
	view := r.view
	if b.allowsCosignature != nil && view.Round.IsOpen && view.Round.Checkpoint == r.oracle.newest.Round.Checkpoint {
		self, keys := view.FindParticipant(erasure.GetSigningKey(r.store)), r.store.ListKeys()
		if keys[len(keys)-1].ID == self.ShareKeyID && b.allowsCosignature(self) {
			return r.cosignWithShareKey(view, self)
		}
	}
	report := r.member.Step(view, r.releasedSequence)
	if b.publishesOnlyInRounds && !view.Round.IsOpen {
		report.Publish = nil
	}
	return report
}

func plantSkippedParentRotation() plantedBug {
	return plantedBug{replaceKey: func(level uint8, retired keymem.Key) keymem.Key {
		if level == treeShape.Depth-1 {
			return retired.Clone()
		}
		return keymem.GenerateKey()
	}}
}

func plantWholeRootOnEveryMember() plantedBug {
	return plantedBug{alterEpoch: func(r *replica, epoch *state.CommitEpoch) {
		root := combineRoot(epoch.SealedRoot, r.openStores())
		if root.IsZero() {
			return // A deposed leader encrypted the epoch to destroyed keys.
		}
		for _, member := range r.state.View().Members {
			key, sealedKey, err := seal.GenerateRoot(clusterID, []seal.Recipient{{Member: member.Node, PublicKey: member.SealKey}})
			requireNoError(err)
			wrapped := key.NewCipher().Wrap(root, keymem.GenerateNonce(), nil)
			r.oracle.wholeRoots = append(r.oracle.wholeRoots, wholeRoot{sealedKey: sealedKey, wrapped: wrapped})
		}
	}}
}

func plantSharesForReachableMembersOnly() plantedBug {
	return plantedBug{alterEpoch: func(r *replica, epoch *state.CommitEpoch) {
		unreachable := slices.DeleteFunc(slices.Clone(epoch.SealedRoot.Shares), func(share seal.SealedShare) bool {
			return r.findNode(share.Member).replica != nil
		})
		// A majority still receives shares, so the loss needs a further fault.
		for _, share := range unreachable[:min(len(unreachable), memberCount/2)] {
			clear(share.Ciphertext)
		}
	}}
}

func plantCosignatureWithoutFreshKey() plantedBug {
	var removalSequence, coveredRemovalSequence uint64
	return plantedBug{
		observeCommand: func(command state.Command, view *state.View) {
			if epoch, isEpoch := command.(*state.CommitEpoch); isEpoch && len(epoch.Update.Removed) > 0 {
				removalSequence = view.Mark.Sequence
			} else if _, isRound := command.(*state.OpenRound); isRound {
				coveredRemovalSequence = removalSequence
			}
		},
		// The member's key opens no committed epoch from before the removals.
		allowsCosignature: func(self *state.Member) bool { return self.ShareSequence >= coveredRemovalSequence },
	}
}

func plantKeyDestructionAtProposal() plantedBug {
	return plantedBug{alterEpoch: func(r *replica, epoch *state.CommitEpoch) {
		for _, share := range epoch.SealedRoot.Shares {
			n := r.findNode(share.Member)
			if n.store == nil {
				continue
			}
			if keys := n.store.ListKeys(); len(keys) == 2 && keys[1].ID == share.KeyID {
				n.runUntilCrash(func() { n.problem = n.store.DestroyKey(keys[0].ID) })
			}
		}
	}}
}

func plantCosignatureByPublicationOrder() plantedBug {
	publishedInRound := map[seal.KeyID]bool{}
	return plantedBug{
		publishesOnlyInRounds: true,
		observeCommand: func(command state.Command, _ *state.View) {
			switch command := command.(type) {
			case *state.OpenRound, *state.StartIncarnation:
				clear(publishedInRound)
			case *state.PublishSealKey:
				publishedInRound[command.SealKey.ID()] = true
			}
		},
		allowsCosignature: func(self *state.Member) bool { return publishedInRound[self.SealKeyID] },
	}
}

// deposeLeaderDuringRound leaves an uncommitted epoch that is encrypted to the new
// seal keys of one round, and that still holds the user of the next round.
func deposeLeaderDuringRound(s *simulator) {
	s.startWithUsers().isErasureRequested = true
	s.runUntil("a round is open", func() bool { return s.oracle.newest.Round.IsOpen })
	leader := s.findLeader()
	s.faults.deposeProbability = 1
	s.runFor(s.drawDuration(5 * tickInterval))
	s.users[1].isErasureRequested = true
	s.runUntil("the leader is cut off", func() bool { return leader.sendBlockedUntil > 0 })
	s.faults.deposeProbability = 0
	s.waitUntilSettled()
}

// recoverDuringRound loses a round whose new seal keys were already used.
func recoverDuringRound(s *simulator) {
	s.startWithUsers().isErasureRequested = true
	s.faults.archiveDownUntil = s.now + 3*time.Second
	s.runFor(2 * time.Second)
	s.recoverFromArchive()
	s.users[1].isErasureRequested = true
	s.waitUntilSettled()
}

// TestSimulationDetectsPlantedBugs covers the shortcuts of journal/seal-rounds.md.
// Each scenario has only the faults that its counterexample needs.
func TestSimulationDetectsPlantedBugs(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	const maxSeedCount = 100
	cases := []struct {
		name     string
		plant    func() plantedBug
		scenario func(*simulator)
		expected error
	}{
		{"skipped parent rotation", plantSkippedParentRotation, faultMix{}.runScenario, errKeyRecovered},
		{"skipped rotation of the former leaves' level", plantSkippedFormerLeafRotation, eraseAfterDeepening, errKeyRecovered},
		{"whole root on every member", plantWholeRootOnEveryMember, faultMix{transientFault: time.Second}.runScenario, errKeyRecovered},
		{"shares for reachable members only", plantSharesForReachableMembersOnly,
			faultMix{transientFault: time.Second, permanentFault: time.Second}.runScenario, errDataLost},
		{"cosignature without a fresh key", plantCosignatureWithoutFreshKey, deposeLeaderDuringRound, errKeyRecovered},
		{"key destruction at proposal", plantKeyDestructionAtProposal, deposeLeaderDuringRound, errDataLost},
		{"cosignature by publication order", plantCosignatureByPublicationOrder, recoverDuringRound, errKeyRecovered},
	}
	for _, planted := range cases {
		t.Run(planted.name, func(t *testing.T) {
			for seed := range uint64(maxSeedCount) {
				err := runSimulation(t, seed, planted.plant(), planted.scenario)
				if !errors.Is(err, planted.expected) {
					continue
				}
				t.Logf("detected: %v", err)
				if err := runSimulation(t, seed, plantedBug{}, planted.scenario); err != nil {
					t.Fatalf("the seed also fails without the bug: %v", err)
				}
				return
			}
			t.Fatalf("none of %d seeds ended with %q", maxSeedCount, planted.expected)
		})
	}
}
