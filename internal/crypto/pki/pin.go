package pki

import (
	"crypto/x509"
	"slices"

	"github.com/harbornote/shredstore/receipt"
)

// Whoever has the key token from `init` can start another chain from generation 0.
// A key node that has lost its data directory would accept that chain, and give away
// its share. So it first trusts only the member set that its seal store has pinned,
// and learns the chain from one of those members.

// RequirePinnedMembers makes a node without a Membership wait for a member of the set
// whose hash starts with pin. It forgets the generations after trustedGeneration, and
// does nothing if pin is zero.
func (c *Credentials) RequirePinnedMembers(pin [16]byte, trustedGeneration int) {
	c.updateTrust(func(trust *Trust) bool {
		trust.pin, trust.authorities = pin, trust.authorities[:min(trustedGeneration+1, len(trust.authorities))]
		return trust.awaitsPinnedMember()
	})
}

func (t *Trust) awaitsPinnedMember() bool {
	return t.pin != [16]byte{} && t.Membership.Incarnation == 0 && !t.hasMetPinnedMember
}

// isPinnedMember reports whether the verified proof names the pinned set, and is a member's of that set.
func (t *Trust) isPinnedMember(proof *x509.Certificate, signingKey receipt.PublicKey) bool {
	if t.pin == [16]byte{} || t.Membership.Incarnation != 0 {
		return false
	}
	suffix := decodeChainSuffix(proof)
	sets := []receipt.MemberSet{suffix.InitialMembers}
	for _, link := range suffix.Links {
		sets = append(sets, link.Members)
	}
	return slices.ContainsFunc(sets, func(members receipt.MemberSet) bool {
		hash := members.Hash()
		return [16]byte(hash[:]) == t.pin && containsMember(members, proof.Subject.CommonName, signingKey)
	})
}

// adoptFromPinnedMember takes the chain of a peer whose handshake is complete.
func (c *Credentials) adoptFromPinnedMember(candidates []*x509.Certificate) {
	c.updateTrust(func(trust *Trust) bool {
		wasWaiting := trust.awaitsPinnedMember()
		trust.authorities, trust.hasMetPinnedMember = trust.authorities.extend(candidates), true
		return wasWaiting
	})
}
