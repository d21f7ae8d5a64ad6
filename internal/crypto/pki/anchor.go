package pki

import (
	"crypto/sha256"
)

// Anchor is a hash of the key of generation 1. Whoever has the key token from `init`
// can start another chain from generation 0, but not one with the same anchor.
type Anchor = [16]byte

func (a authorities) computeAnchor() Anchor {
	digest := sha256.Sum256(a[1].RawSubjectPublicKeyInfo)
	return Anchor(digest[:])
}

// GetAnchor returns zero while generation 0 is accepted.
func (t *Trust) GetAnchor() Anchor {
	if t.GetGeneration() < AcceptedGenerationCount {
		return Anchor{}
	}
	return t.authorities.computeAnchor()
}

// isAnchored reports whether candidate may be trusted.
func (t *Trust) isAnchored(candidate authorities) bool {
	return t.requiredAnchor == Anchor{} || (len(candidate) > AcceptedGenerationCount && candidate.computeAnchor() == t.requiredAnchor)
}

// RequireAnchor makes the node accept only a chain that has anchor and that no longer
// accepts generation 0. It does nothing if anchor is zero.
func (c *Credentials) RequireAnchor(anchor Anchor) {
	c.updateTrust(func(trust *Trust) bool {
		if trust.requiredAnchor = anchor; !trust.isAnchored(trust.authorities) {
			trust.authorities = trust.authorities[:1]
		}
		return anchor != Anchor{}
	})
}
