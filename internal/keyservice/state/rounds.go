package state

import (
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/events"
	"github.com/harbornote/shredstore/receipt"
)

// Round is the latest seal round.
type Round struct {
	Checkpoint     receipt.Checkpoint `json:"checkpoint"`
	IsOpen         bool               `json:"is_open"`
	OpenedAtMillis int64              `json:"opened_at_millis"`
	// OldestRequestMillis is the earliest request time among the removals that
	// the checkpoint covers and that have no receipt, or zero.
	OldestRequestMillis int64 `json:"oldest_request_millis"`
	// LoggedCount is the number of removals that the checkpoint covers.
	LoggedCount  uint64   `json:"logged_count"`
	Cosignatures []Cosign `json:"cosignatures,omitempty"`
}

// ListCosignatures returns the round's cosignatures by members of signers.
func (r *Round) ListCosignatures(signers ...receipt.Member) []receipt.Cosignature {
	var cosignatures []receipt.Cosignature
	for _, signer := range signers {
		for _, cosign := range r.Cosignatures {
			if cosign.SigningKey == signer.PublicKey {
				cosignatures = append(cosignatures, cosign.Cosignature)
			}
		}
	}
	return cosignatures
}

// AwaitsCosignature reports whether the open round accepts a cosignature of member.
func (c *Control) AwaitsCosignature(member *Member) bool {
	if c.IsIncoming(member) || (c.IsOutgoing(member) && c.hasSupersededShareHolder()) {
		return false
	}
	return c.Round.IsOpen && len(c.Round.ListCosignatures(member.Signer)) == 0
}

// CanCloseRound reports whether a majority of the newest member set, which is
// approved, has cosigned the open round.
func (c *Control) CanCloseRound() bool {
	return c.Round.IsOpen && c.Replacement == nil && len(c.Round.ListCosignatures(c.ListSigners()...)) >= c.Majority()
}

// OpenRound makes a checkpoint of the receipt log as each replica computed it.
type OpenRound struct {
	OpenedAtMillis int64 `json:"opened_at_millis"`
}

func (c *OpenRound) apply(tx *transaction) (any, error) {
	if last := &tx.next.Round; last.IsOpen || last.Checkpoint.Size == tx.next.LogSize {
		return nil, fmt.Errorf("the round of log size %d is open or current: %w", last.Checkpoint.Size, wire.ErrStale)
	}
	control := tx.editControl()
	control.Round = Round{
		Checkpoint: receipt.Checkpoint{
			Cluster:     receipt.ClusterID(tx.cluster),
			Size:        tx.log.Size(),
			RootHash:    tx.log.RootHash(),
			MembersHash: control.ListSigners().Hash(),
		},
		IsOpen:              true,
		OpenedAtMillis:      c.OpenedAtMillis,
		OldestRequestMillis: tx.next.OldestUnsealedMillis(),
		LoggedCount:         tx.next.LoggedCount,
	}
	tx.next.OldestLoggedMillis = 0
	return nil, nil
}

// PublishSealKey announces the successor of a member's seal key.
type PublishSealKey struct {
	SigningKey receipt.PublicKey `json:"signing_key"`
	// Previous keeps a delayed duplicate from publishing a destroyed key.
	Previous seal.KeyID     `json:"previous"`
	SealKey  seal.PublicKey `json:"seal_key"`
	// Signature is from Sign. It is required from wire.ClusterVersion2 on.
	Signature []byte `json:"signature,omitempty"`
}

const publicationPurpose = "seal key publication"

func (c *PublishSealKey) encodeStatement() []byte {
	return slices.Concat(c.Previous[:], c.SealKey)
}

// Sign proves that store, and not whoever relays the command, chose the key.
func (c *PublishSealKey) Sign(store *seal.Store) (err error) {
	c.Signature, err = store.SignStatement(publicationPurpose, c.encodeStatement())
	return err
}

func (c *PublishSealKey) apply(tx *transaction) (any, error) {
	member, err := tx.editControl().requireParticipant(c.SigningKey)
	if err != nil {
		return nil, err
	}
	if member.HasUnusedSealKey() || member.SealKeyID != c.Previous {
		return nil, fmt.Errorf("seal key %x of %s has a successor or no share: %w", c.Previous, member.Signer.Name, wire.ErrStale)
	}
	if tx.next.Version >= wire.ClusterVersion2 && !seal.VerifyStatement(c.SigningKey, publicationPurpose, c.encodeStatement(), c.Signature) {
		return nil, fmt.Errorf("the successor of seal key %x is not signed by %s: %w", c.Previous, member.Signer.Name, wire.ErrDenied)
	}
	member.SealKey, member.SealKeyID = c.SealKey, c.SealKey.ID()
	return nil, c.SealKey.Validate()
}

// Cosign adds a cosignature to the open round. The one that completes a
// majority of the last approved member set approves a pending replacement.
type Cosign struct {
	SigningKey  receipt.PublicKey   `json:"signing_key"`
	Cosignature receipt.Cosignature `json:"cosignature"`
}

func (c *Cosign) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	member, err := control.requireParticipant(c.SigningKey)
	if err != nil {
		return nil, err
	}
	if !control.AwaitsCosignature(member) {
		return nil, fmt.Errorf("no round awaits a cosignature of %s: %w", member.Signer.Name, wire.ErrStale)
	}
	if err := control.Round.Checkpoint.VerifyCosignature(member.Signer, c.Cosignature); err != nil {
		return nil, fmt.Errorf("%w: %w", err, wire.ErrStale)
	}
	control.Round.Cosignatures = append(control.Round.Cosignatures, *c)
	if replacement := control.Replacement; replacement != nil {
		if control.countApprovals(); control.Replacement == nil {
			tx.appendEvents(&events.Batch{
				Type: adminapi.EventKeyNodeReplaced, AtMillis: getMajorityMillis([]receipt.Cosignature{c.Cosignature}, 1),
				Details: map[string]string{"node": control.Members[replacement.MemberIndex].Signer.Name, "replaces": replacement.Outgoing.Signer.Name},
			})
		}
	}
	return nil, nil
}

// getMajorityMillis returns the time of the cosignature that made a majority.
func getMajorityMillis(cosignatures []receipt.Cosignature, majority int) int64 {
	timestamps := make([]int64, len(cosignatures))
	for index, cosignature := range cosignatures {
		timestamps[index] = cosignature.UnixSeconds * 1000
	}
	slices.Sort(timestamps)
	return timestamps[majority-1]
}

func (c *Control) countApprovals() {
	approvedSigners := c.ListSigners()
	approvedSigners[c.Replacement.MemberIndex] = c.Replacement.Outgoing.Signer
	approvals := c.Round.ListCosignatures(approvedSigners...)
	if len(approvals) < c.Majority() {
		return
	}
	c.SignerChain = append(c.SignerChain, receipt.Link{
		Members:    c.ListSigners(),
		Checkpoint: receipt.SignedCheckpoint{Checkpoint: c.Round.Checkpoint, Cosignatures: approvals},
	})
	c.RetiredKeys = append(c.RetiredKeys, c.Replacement.Outgoing.Signer.PublicKey)
	c.Replacement = nil
}

// CloseRound fixes the cosignatures of the open round, which issues the receipts
// of every removal that its checkpoint covers.
type CloseRound struct {
	Size uint64 `json:"size"`
}

func (c *CloseRound) apply(tx *transaction) (any, error) {
	if !tx.next.CanCloseRound() || tx.next.Round.Checkpoint.Size != c.Size {
		return nil, fmt.Errorf("the round of log size %d is not open with a majority: %w", c.Size, wire.ErrStale)
	}
	control := tx.editControl()
	round := &control.Round
	signed := receipt.SignedCheckpoint{Checkpoint: round.Checkpoint, Cosignatures: round.ListCosignatures(control.ListSigners()...)}
	note, err := signed.MarshalText()
	if err != nil {
		return nil, err
	}
	tx.setRecord(encodeIndexKey(checkpointPrefix, c.Size), note)
	if round.LoggedCount > control.ReceiptCount {
		tx.appendEvents(&events.Batch{
			Type: adminapi.EventReceiptIssued, AtMillis: getMajorityMillis(signed.Cosignatures, control.Majority()),
			LogStart: control.CosignedLogSize, LogEnd: c.Size,
		})
	}
	control.CosignedLogSize, control.ReceiptCount = c.Size, round.LoggedCount
	round.IsOpen, round.OldestRequestMillis, round.Cosignatures = false, 0, nil
	return nil, nil
}
