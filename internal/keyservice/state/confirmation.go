package state

import (
	"slices"

	"github.com/harbornote/shredstore/receipt"
)

// CountConfirmed returns the number of members whose seal stores are confirmed.
func (c *Control) CountConfirmed() (count int) {
	for _, member := range c.Members {
		if !member.IsUnconfirmed {
			count++
		}
	}
	return count
}

// ConfirmMember records an administrator's statement that a member's seal store is
// on its intended medium.
type ConfirmMember struct {
	SigningKey receipt.PublicKey `json:"signing_key"`
}

func (c *ConfirmMember) apply(tx *transaction) (any, error) {
	member, err := tx.editControl().requireParticipant(c.SigningKey)
	if err == nil {
		member.IsUnconfirmed = false
	}
	return nil, err
}

// RecordDestruction records that the seal stores with SigningKeys no longer exist.
type RecordDestruction struct {
	SigningKeys []receipt.PublicKey `json:"signing_keys"`
}

func (c *RecordDestruction) apply(tx *transaction) (any, error) {
	control := tx.editControl()
	for _, key := range c.SigningKeys {
		isKnown := control.FindParticipant(key) != nil || slices.Contains(control.RetiredKeys, key)
		if isKnown && !slices.Contains(control.DestroyedKeys, key) {
			control.DestroyedKeys = append(control.DestroyedKeys, key)
		}
	}
	return nil, nil
}

// ListAbandonedSigners returns the former members whose seal stores may still exist.
// The signing keys of a majority of any past member set can forge a receipt.
func (c *Control) ListAbandonedSigners() (abandoned []receipt.Member) {
	signers := slices.Clone(c.InitialSigners)
	for _, link := range c.SignerChain {
		signers = append(signers, link.Members...)
	}
	if c.Replacement != nil {
		signers = append(signers, c.Replacement.ShareHolders...)
	}
	for _, signer := range signers {
		if slices.Contains(c.RetiredKeys, signer.PublicKey) && !slices.Contains(c.DestroyedKeys, signer.PublicKey) &&
			!slices.Contains(abandoned, signer) {
			abandoned = append(abandoned, signer)
		}
	}
	return abandoned
}
