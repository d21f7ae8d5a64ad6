package pki

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// AcceptedGenerationCount is how many of the newest generations are accepted, so
	// that nodes have the time between two generations to renew their certificates.
	AcceptedGenerationCount = 2
	// MaxGeneration keeps the chain within a TLS handshake.
	MaxGeneration = 256
)

// AuthorityChain holds the DER certificate of each generation of the authority,
// from generation 0. Each is signed by its predecessor, so a node can accept later
// generations from anybody.
type AuthorityChain [][]byte

// GetGeneration returns the newest generation.
func (c AuthorityChain) GetGeneration() int { return len(c) - 1 }

// authorities is a verified AuthorityChain. It is never modified.
type authorities []*x509.Certificate

func (a authorities) encode() (chain AuthorityChain) {
	for _, certificate := range a {
		chain = append(chain, certificate.Raw)
	}
	return chain
}

// extend returns a with those of candidates that continue it. candidates[i] is
// of generation i+1.
func (a authorities) extend(candidates []*x509.Certificate) authorities {
	for len(a) <= min(len(candidates), MaxGeneration) {
		next := candidates[len(a)-1]
		if !next.IsCA || next.CheckSignatureFrom(a[len(a)-1]) != nil {
			break
		}
		a = append(slices.Clip(a), next)
	}
	return a
}

// extendEncoded fails unless chain has the same generation 0 as a.
func (a authorities) extendEncoded(chain AuthorityChain) (authorities, error) {
	parsed, err := x509.ParseCertificates(bytes.Join(chain, nil))
	if err != nil || len(parsed) == 0 {
		return nil, fmt.Errorf("authority chain of %d certificates is malformed: %w", len(chain), wire.ErrInvalid)
	}
	if len(a) == 0 {
		a = parsed[:1]
	}
	if !a[0].Equal(parsed[0]) {
		return nil, fmt.Errorf("the authority is that of %q, expected %q: %w", parsed[0].Subject.CommonName, a[0].Subject.CommonName, wire.ErrConflict)
	}
	return a.extend(parsed[1:]), nil
}

// findIssuer returns the accepted generation that signed leaf, or -1.
func (a authorities) findIssuer(leaf *x509.Certificate) int {
	for generation := len(a) - 1; generation >= max(len(a)-AcceptedGenerationCount, 0); generation-- {
		if leaf.CheckSignatureFrom(a[generation]) == nil {
			return generation
		}
	}
	return -1
}

// getRole returns the role that leaf grants at now, or wire.RoleUnenrolled.
func (a authorities) getRole(leaf *x509.Certificate, now time.Time) wire.Role {
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) || a.findIssuer(leaf) < 0 {
		return wire.RoleUnenrolled
	}
	for _, role := range []wire.Role{wire.RoleKey, wire.RoleStorage, wire.RoleGateway, wire.RoleCandidate} {
		if slices.Equal(leaf.Subject.OrganizationalUnit, []string{role.String()}) {
			return role
		}
	}
	return wire.RoleUnenrolled
}
