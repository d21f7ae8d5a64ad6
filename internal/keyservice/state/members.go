package state

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/receipt"
)

// Member is a key node's identity, which lasts as long as its seal store.
type Member struct {
	Signer  receipt.Member `json:"signer"`
	Node    wire.NodeID    `json:"node"`
	Address string         `json:"address"`
	// Replica changes when the node loses its data directory. JoinID names the
	// request that it was assigned to.
	Replica wire.ReplicaID `json:"replica"`
	JoinID  string         `json:"join_id,omitempty"`
	// SealKey is the newest published seal key.
	SealKey   seal.PublicKey `json:"seal_key"`
	SealKeyID seal.KeyID     `json:"seal_key_id"`
	// ShareKeyID is the key that opens the member's share of the current epoch,
	// and ShareSequence is the HistoryPosition.Sequence of the first epoch encrypted to it.
	ShareKeyID    seal.KeyID `json:"share_key_id"`
	ShareSequence uint64     `json:"share_sequence"`
	// IsUnconfirmed means that the member replaced another without an administrator,
	// so its seal store may be on a wrong mount. It needs wire.ClusterVersion2.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// HasUnusedSealKey reports whether no epoch is encrypted to SealKey yet.
func (m Member) HasUnusedSealKey() bool { return m.SealKeyID != m.ShareKeyID }

// Replacement is a change of members that a majority has not yet approved.
type Replacement struct {
	Outgoing Member `json:"outgoing"`
	// MemberIndex is the index of the incoming member in Control.Members.
	MemberIndex int `json:"member_index"`
	// Sequence is the HistoryPosition.Sequence of the command that added that member, or of its GrantShare.
	Sequence uint64 `json:"sequence"`
	// AwaitsGrant means that no leader may have encrypted a share to that member, even in an
	// epoch that never committed. It and ShareHolders need wire.ClusterVersion4.
	AwaitsGrant bool `json:"awaits_grant,omitempty"`
	// ShareHolders are the earlier incoming members that may hold shares.
	ShareHolders []receipt.Member `json:"share_holders,omitempty"`
	// WasSuperseded stands for such a member that an earlier cluster version did not record.
	WasSuperseded bool `json:"was_superseded"`
}

// hasSupersededShareHolder reports whether the store of an earlier incoming member may hold a share. It would
// complete a threshold with the members who have not rotated, so the outgoing member's approval must not count.
func (c *Control) hasSupersededShareHolder() bool {
	mayExist := func(holder receipt.Member) bool { return !slices.Contains(c.DestroyedKeys, holder.PublicKey) }
	return c.Replacement.WasSuperseded || slices.ContainsFunc(c.Replacement.ShareHolders, mayExist)
}

// GrantShare permits epochs for the incoming member whose Replacement.Sequence is Sequence.
type GrantShare struct {
	Sequence uint64 `json:"sequence"`
}

func (c *GrantShare) apply(tx *transaction) (any, error) {
	replacement := tx.editControl().Replacement
	if replacement == nil || replacement.Sequence != c.Sequence {
		return nil, fmt.Errorf("no replacement of sequence %d is pending: %w", c.Sequence, wire.ErrStale)
	}
	replacement.AwaitsGrant, replacement.Sequence = false, tx.next.Mark.Sequence
	return nil, nil
}

// Majority returns the number of members that open the root or attest a checkpoint.
func (c *Control) Majority() int { return len(c.Members)/2 + 1 }

// ListSigners returns the newest member set.
func (c *Control) ListSigners() receipt.MemberSet {
	signers := make(receipt.MemberSet, len(c.Members))
	for index, member := range c.Members {
		signers[index] = member.Signer
	}
	return signers
}

// ListParticipants returns the members, followed by any outgoing one.
func (c *Control) ListParticipants() []*Member {
	participants := make([]*Member, 0, len(c.Members)+1)
	for index := range c.Members {
		participants = append(participants, &c.Members[index])
	}
	if c.Replacement != nil {
		participants = append(participants, &c.Replacement.Outgoing)
	}
	return participants
}

// FindParticipant returns the member or outgoing member with signingKey, or nil.
func (c *Control) FindParticipant(signingKey receipt.PublicKey) *Member {
	for _, member := range c.ListParticipants() {
		if member.Signer.PublicKey == signingKey {
			return member
		}
	}
	return nil
}

// FindMemberByName returns a member of the newest set, or nil.
func (c *Control) FindMemberByName(name string) *Member {
	if index := c.findMemberIndex(name); index >= 0 {
		return &c.Members[index]
	}
	return nil
}

func (c *Control) findMemberIndex(name string) int {
	return slices.IndexFunc(c.Members, func(member Member) bool { return member.Signer.Name == name })
}

// IsIncoming reports whether member awaits approval.
func (c *Control) IsIncoming(member *Member) bool {
	return c.Replacement != nil && member.Signer == c.Members[c.Replacement.MemberIndex].Signer
}

// IsOutgoing reports whether member is being replaced.
func (c *Control) IsOutgoing(member *Member) bool {
	return c.Replacement != nil && member.Signer == c.Replacement.Outgoing.Signer
}

func (c *Control) requireParticipant(signingKey receipt.PublicKey) (*Member, error) {
	if member := c.FindParticipant(signingKey); member != nil {
		return member, nil
	}
	return nil, fmt.Errorf("signing key %x is not a member's: %w", signingKey, wire.ErrStale)
}

func (c *Control) validateMembers() error {
	if err := c.ListSigners().Validate(); err != nil {
		return fmt.Errorf("%w: %w", err, wire.ErrInvalid)
	}
	for _, member := range c.Members {
		if member.SealKey.Validate() != nil || member.SealKeyID != member.SealKey.ID() ||
			member.Node != wire.NewNodeID(member.Signer.Name) {
			return fmt.Errorf("member %s has a malformed seal key or node ID: %w", member.Signer.Name, wire.ErrInvalid)
		}
	}
	return nil
}

func (c *Control) assignReplica(member *Member) {
	c.LastGeneration++
	member.Replica = wire.NewReplicaID(member.Node, c.LastGeneration)
}

// RejoinMember assigns a new replica ID to a member that lost its data
// directory but not its seal store.
type RejoinMember struct {
	SigningKey receipt.PublicKey `json:"signing_key"`
	// Previous is the replica to supersede.
	Previous wire.ReplicaID `json:"previous"`
	JoinID   string         `json:"join_id"`
	Address  string         `json:"address"`
}

func (c *RejoinMember) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	member, err := control.requireParticipant(c.SigningKey)
	if err != nil {
		return nil, err
	}
	if member.Replica != c.Previous {
		return nil, fmt.Errorf("replica %s is already superseded by %s: %w", c.Previous, member.Replica, wire.ErrStale)
	}
	member.JoinID, member.Address = c.JoinID, c.Address
	control.assignReplica(member)
	return nil, nil
}

// ReplaceMember starts a replacement, or supersedes the pending one if Outgoing
// is its incoming member. It abandons an open round, which names the old set.
type ReplaceMember struct {
	Outgoing          receipt.Member `json:"outgoing"`
	Incoming          Member         `json:"incoming"`
	RequestedAtMillis int64          `json:"requested_at_millis"`
	// NeedsGrant is set from wire.ClusterVersion4 on.
	NeedsGrant bool `json:"needs_grant,omitempty"`
}

// recordSupersession records whether c.Outgoing, the incoming member of replacement, may hold a share.
func (c *ReplaceMember) recordSupersession(replacement *Replacement) {
	if !c.NeedsGrant {
		replacement.WasSuperseded = true
	} else if !replacement.AwaitsGrant {
		replacement.ShareHolders = append(slices.Clip(replacement.ShareHolders), c.Outgoing)
	}
}

func (c *ReplaceMember) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	index, incomingKey := control.findMemberIndex(c.Outgoing.Name), c.Incoming.Signer.PublicKey
	switch {
	case index < 0 || control.Members[index].Signer != c.Outgoing:
		return nil, fmt.Errorf("outgoing node %s is not a member: %w", c.Outgoing.Name, wire.ErrStale)
	case control.FindParticipant(incomingKey) != nil || slices.Contains(control.RetiredKeys, incomingKey):
		return nil, fmt.Errorf("signing key %x was already used: %w", incomingKey, wire.ErrConflict)
	case control.Replacement == nil:
		control.Replacement = &Replacement{Outgoing: control.Members[index], MemberIndex: index}
	case control.Replacement.MemberIndex == index:
		c.recordSupersession(control.Replacement)
		control.RetiredKeys = append(control.RetiredKeys, c.Outgoing.PublicKey)
	default:
		return nil, fmt.Errorf("the replacement of %s is not yet approved: %w",
			control.Replacement.Outgoing.Signer.Name, wire.ErrConflict)
	}
	control.Members[index] = c.Incoming
	control.assignReplica(&control.Members[index])
	if err := control.validateMembers(); err != nil {
		return nil, err
	}
	if count := control.CountConfirmed(); count < control.Majority() {
		return nil, fmt.Errorf("%d seal stores would be confirmed, expected %d: %w", count, control.Majority(), wire.ErrConflict)
	}
	control.Replacement.Sequence, control.Replacement.AwaitsGrant = tx.next.Mark.Sequence, c.NeedsGrant
	control.Round.IsOpen = false
	tx.appendLogEntry(receipt.Entry{
		Kind: receipt.KindMembership, Subject: control.ListSigners().Hash(), RequestedAtMillis: c.RequestedAtMillis,
	})
	return nil, nil
}
