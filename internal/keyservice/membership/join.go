package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// Candidate describes a node that has no usable replica, and its seal store.
type Candidate struct {
	// Member.JoinID names the directory that the replica will use.
	Member state.Member `json:"member"`
	KeyIDs []seal.KeyID `json:"key_ids"`
	// StoreIncarnation is zero if the store has never belonged to a member.
	StoreIncarnation uint64 `json:"store_incarnation"`
	// RecordedKey is NodeRecord.SigningKey, which is zero for an empty data directory.
	RecordedKey receipt.PublicKey `json:"recorded_key"`
	// Replaces names the member to replace if Member's name is not one.
	Replaces string `json:"replaces,omitempty"`
}

// NewCandidate describes the node self. It first gives an empty store a signing
// key and a seal key, which destroys nothing.
func NewCandidate(cluster wire.ClusterID, self wire.NamedAddress, store *seal.Store, joinID string) (Candidate, error) {
	identity, isInitialized := store.Identity()
	if !isInitialized {
		if err := store.Initialize(cluster, 0); err != nil {
			return Candidate{}, err
		}
	}
	if identity.Incarnation == 0 && len(store.ListKeys()) == 0 {
		if _, err := store.GenerateKey(seal.Checkpoint{}); err != nil {
			return Candidate{}, err
		}
	}
	member := state.Member{
		Signer: receipt.Member{Name: self.Name, PublicKey: erasure.GetSigningKey(store), SealStore: store.Type()},
		Node:   self.ID(), Address: self.Address, JoinID: joinID,
	}
	for _, key := range store.ListKeys() {
		member.SealKey, member.SealKeyID = key.PublicKey, key.ID
	}
	return Candidate{Member: member, KeyIDs: erasure.ListKeyIDs(store), StoreIncarnation: identity.Incarnation}, nil
}

// JoinDecision is the leader's answer to a Candidate.
type JoinDecision struct {
	// MustResetStore approves the destruction of the store's contents, which no
	// epoch needs. The node then asks again with a new identity, unless IsRetired.
	MustResetStore bool `json:"must_reset_store,omitempty"`
	// IsRetired means that a node of another name has replaced this one.
	IsRetired bool `json:"is_retired,omitempty"`
	// CopiedWriteCount is state.Control.GetCopiedWriteCount of the candidate's store.
	CopiedWriteCount uint64 `json:"copied_write_count,omitempty"`

	Replica     wire.ReplicaID      `json:"replica"`
	Incarnation uint64              `json:"incarnation"`
	Peers       []wire.NamedAddress `json:"peers"`
}

// ListPeers returns the names and addresses of the participants of control.
func ListPeers(control *state.Control) []wire.NamedAddress {
	var peers []wire.NamedAddress
	for _, member := range control.ListParticipants() {
		if !slices.ContainsFunc(peers, func(peer wire.NamedAddress) bool { return peer.Name == member.Signer.Name }) {
			peers = append(peers, wire.NamedAddress{Name: member.Signer.Name, Address: member.Address})
		}
	}
	return peers
}

// DecideJoin answers a candidate that arrived before the leader confirmed its
// leadership and read view. If it returns a command, the caller proposes it and
// calls DecideJoin again. An error says why the candidate must wait.
func (t *Tracker) DecideJoin(view *state.View, group GroupStatus, candidate Candidate) (JoinDecision, state.Command, error) {
	offered := candidate.Member
	member := view.FindParticipant(offered.Signer.PublicKey)
	switch {
	case candidate.StoreIncarnation > view.Incarnation:
		return JoinDecision{}, nil, fmt.Errorf("the seal store is of incarnation %d, but the leader's is %d: %w",
			candidate.StoreIncarnation, view.Incarnation, wire.ErrStale)
	case member != nil && member.Signer.Name != offered.Signer.Name:
		return JoinDecision{}, nil, fmt.Errorf("the seal store belongs to key node %s: %w", member.Signer.Name, wire.ErrConflict)
	case member == nil || (!slices.Contains(candidate.KeyIDs, member.SealKeyID) && !view.IsOutgoing(member)):
		return t.decideReplacement(view, group, candidate)
	case member.JoinID != offered.JoinID:
		return JoinDecision{}, &state.RejoinMember{
			SigningKey: member.Signer.PublicKey, Previous: member.Replica, JoinID: offered.JoinID, Address: offered.Address,
		}, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.candidates, offered.Signer.Name)
	return JoinDecision{Replica: member.Replica, Incarnation: view.Incarnation, Peers: ListPeers(view.Control)}, nil, nil
}

func (t *Tracker) decideReplacement(view *state.View, group GroupStatus, candidate Candidate) (JoinDecision, state.Command, error) {
	signer := candidate.Member.Signer
	sameName := view.FindMemberByName(signer.Name)
	isRetiredKey := slices.Contains(view.RetiredKeys, signer.PublicKey)
	if isRetiredKey && sameName == nil && group.IsRootOpen {
		return JoinDecision{MustResetStore: true, IsRetired: true}, nil, nil
	}
	outgoing := cmp.Or(sameName, view.FindMemberByName(candidate.Replaces))
	if outgoing == nil {
		return JoinDecision{}, nil, fmt.Errorf("key node %s is not a member, and --replaces %q names none: %w",
			signer.Name, candidate.Replaces, wire.ErrNotFound)
	}
	if sameName != nil && sameName.Signer.PublicKey != signer.PublicKey && t.GetHealth(sameName).HasStoredShare {
		return JoinDecision{}, nil, fmt.Errorf("key node %s reported another seal store moments ago: %w", signer.Name, wire.ErrConflict)
	}
	// An administrator who passes --replaces confirms the new store with it.
	if sameName != nil {
		isConfirmed, err := t.awaitConfirmation(candidate, t.checkAutomaticReplacement(view, candidate, outgoing))
		if err != nil {
			return JoinDecision{}, nil, err
		}
		candidate.Member.IsUnconfirmed = !isConfirmed
	}
	if err := t.checkReplaceable(view, group, outgoing); err != nil {
		return JoinDecision{}, nil, err
	}
	if isRetiredKey || outgoing.Signer.PublicKey == signer.PublicKey || candidate.StoreIncarnation != 0 || len(candidate.KeyIDs) != 1 {
		return JoinDecision{MustResetStore: true}, nil, nil
	}
	return JoinDecision{}, &state.ReplaceMember{
		Outgoing: outgoing.Signer, Incoming: candidate.Member, RequestedAtMillis: t.clock.GetWallTime().UnixMilli(),
		NeedsGrant: true,
	}, nil
}

// checkReplaceable fails unless the cluster can do without the seal store of outgoing.
func (t *Tracker) checkReplaceable(view *state.View, group GroupStatus, outgoing *state.Member) error {
	if !group.IsRootOpen {
		return fmt.Errorf("the leader has not opened the root of epoch %d: %w", view.Epoch, wire.ErrConflict)
	}
	// A group keeps a departed voter for as long as a learner is stuck, so a learner may be replaced.
	mustAwaitRemoval := func(voters []wire.ReplicaID) bool {
		return hasDepartedVoter(view, voters) && slices.Contains(voters, outgoing.Replica)
	}
	if (view.Replacement != nil && !view.IsIncoming(outgoing)) || mustAwaitRemoval(group.Voters) || mustAwaitRemoval(group.ControllerVoters) {
		return fmt.Errorf("another key node is being replaced: %w", wire.ErrConflict)
	}
	shareCount := t.countOtherMembers(view, outgoing, func(health Health) bool { return health.HasStoredShare })
	if shareCount < view.Majority() {
		return fmt.Errorf("%d members other than %s are reachable with their shares, expected %d: %w",
			shareCount, outgoing.Signer.Name, view.Majority(), wire.ErrConflict)
	}
	return nil
}
