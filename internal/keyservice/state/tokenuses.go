package state

import (
	"crypto/ed25519"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const tokenUsePrefix = 0x72 // Key: node ID. Value: TokenUse in JSON.

// NodeProcess identifies one process of a node.
type NodeProcess struct {
	Address        string            `json:"address"`
	CertificateKey ed25519.PublicKey `json:"certificate_key"`
}

// TokenUse records that a node last enrolled with a token that has a limited number of uses.
type TokenUse struct {
	TokenID string `json:"token_id"`
	// Sequence is the HistoryPosition.Sequence of the node's first enrollment with that token.
	Sequence uint64 `json:"sequence"`
	// Process is the last process that enrolled, and the only one that the use covers.
	Process NodeProcess `json:"process"`
}

// IsTokenLimited reports whether the token with id is valid for a limited number of uses.
func (c *Credentials) IsTokenLimited(id string) bool {
	index := c.findToken(id)
	return index >= 0 && c.Tokens[index].MaxUses > 0
}

// GetTokenUse returns false unless node last enrolled with a limited token.
func (s *State) GetTokenUse(node wire.NodeID) (use TokenUse, found bool, err error) {
	return readJSON[TokenUse](s.store, encodeIndexKey(tokenUsePrefix, uint64(node)))
}

func (tx *transaction) recordTokenUse(enrollment *EnrollNode) error {
	if tx.next.Version < wire.ClusterVersion3 || enrollment.TokenID == "" {
		return nil
	}
	node := wire.NewNodeID(enrollment.Name)
	key := encodeIndexKey(tokenUsePrefix, uint64(node))
	if !tx.next.Credentials.IsTokenLimited(enrollment.TokenID) {
		tx.deleteRecord(key)
		return nil
	}
	use, _, err := tx.GetTokenUse(node)
	if err != nil {
		return err
	}
	if use.TokenID != enrollment.TokenID {
		use = TokenUse{TokenID: enrollment.TokenID, Sequence: tx.next.Mark.Sequence}
	}
	use.Process = enrollment.Process
	return tx.setJSON(key, use)
}
