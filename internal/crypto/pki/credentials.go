package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// Credentials are one node's TLS key and certificates, and what it trusts. The
// key exists only in memory. They are safe for concurrent use.
type Credentials struct {
	name       string
	identity   Identity
	privateKey ed25519.PrivateKey

	// trustMutex serializes the writers of trust.
	trustMutex sync.Mutex
	trust      atomic.Pointer[Trust]

	certificate atomic.Pointer[x509.Certificate]
	// bootstrapCertificate is the last certificate from generation 0.
	bootstrapCertificate atomic.Pointer[x509.Certificate]
	proof                atomic.Pointer[memberProof]
}

type memberProof struct {
	encoded    []byte
	signingKey receipt.PublicKey
	// setCount is the number of member sets that the node knew.
	setCount int
}

// Trust is an immutable snapshot of what a node verifies its peers against.
type Trust struct {
	authorities authorities
	// Membership is zero except on a key node that has had a replica.
	Membership Membership
	// revokedSerialNumbers are the subject serial numbers of revoked members' certificates.
	revokedSerialNumbers []string
	// pin is as in RequirePinnedMembers.
	pin                [16]byte
	hasMetPinnedMember bool
	replaced           chan struct{}
}

// GetAuthorities returns the known generations of the authority.
func (t *Trust) GetAuthorities() AuthorityChain { return t.authorities.encode() }

// GetGeneration returns the newest known generation of the authority.
func (t *Trust) GetGeneration() int { return len(t.authorities) - 1 }

// getRole returns the role that leaf alone grants at now, or wire.RoleUnenrolled.
func (t *Trust) getRole(leaf *x509.Certificate, now time.Time) wire.Role {
	role := t.authorities.getRole(leaf, now)
	isRevoked := slices.Contains(t.revokedSerialNumbers, leaf.Subject.SerialNumber)
	if role == wire.RoleKey && (isRevoked || t.Membership.wasIssuedToReplacedMember(leaf)) {
		return wire.RoleCandidate
	}
	return role
}

// Replaced returns a channel that is closed once a newer snapshot is current.
func (t *Trust) Replaced() <-chan struct{} { return t.replaced }

// NewCredentials generates a key pair for the node called name, which trusts
// generation 0 of an authority. Until SetCertificate or ProveSigningKey, peers see
// the node as wire.RoleUnenrolled.
func NewCredentials(authorityCertificate []byte, name string, role wire.Role) (*Credentials, error) {
	trusted, err := authorities(nil).extendEncoded(AuthorityChain{authorityCertificate})
	if err != nil {
		return nil, err
	}
	c := &Credentials{name: name, identity: Identity{ID: wire.NewNodeID(name), Role: role}}
	c.trust.Store(&Trust{authorities: trusted, replaced: make(chan struct{})})
	if _, c.privateKey, err = ed25519.GenerateKey(nil); err != nil {
		return nil, fmt.Errorf("generate node key: %w", err)
	}
	return c, nil
}

// Identity returns the node's ID and role.
func (c *Credentials) Identity() Identity { return c.identity }

// PublicKey returns the key that the node's certificate must carry.
func (c *Credentials) PublicKey() ed25519.PublicKey { return c.privateKey.Public().(ed25519.PublicKey) }

// GetTrust returns the current snapshot.
func (c *Credentials) GetTrust() *Trust { return c.trust.Load() }

// updateTrust publishes a copy of the snapshot if edit reports a change to it.
func (c *Credentials) updateTrust(edit func(*Trust) bool) {
	c.trustMutex.Lock()
	defer c.trustMutex.Unlock()
	previous := c.GetTrust()
	if next := *previous; edit(&next) {
		next.replaced = make(chan struct{})
		c.trust.Store(&next)
		close(previous.replaced)
	}
}

func (c *Credentials) adoptAuthorities(extended authorities) {
	if len(extended) <= len(c.GetTrust().authorities) {
		return
	}
	c.updateTrust(func(trust *Trust) bool {
		knownCount := len(trust.authorities)
		trust.authorities = trust.authorities.extend(extended[1:])
		return len(trust.authorities) > knownCount
	})
}

// ExtendAuthorities adopts the generations of chain that continue the known ones.
// It fails with wire.ErrConflict if chain is another cluster's.
func (c *Credentials) ExtendAuthorities(chain AuthorityChain) error {
	if len(chain) == 0 {
		return nil
	}
	extended, err := c.GetTrust().authorities.extendEncoded(chain)
	c.adoptAuthorities(extended)
	return err
}

// SetMembership adopts membership unless it is older than the current one.
func (c *Credentials) SetMembership(membership Membership) {
	c.updateTrust(func(trust *Trust) bool {
		previous := trust.Membership
		if membership.isBehind(&previous) {
			return false
		}
		trust.Membership, previous.Sequence = membership, membership.Sequence
		return !reflect.DeepEqual(previous, membership)
	})
}

// SetCertificate installs a DER certificate for later handshakes. It fails with
// wire.ErrStale unless an accepted generation issued it.
func (c *Credentials) SetCertificate(encoded []byte) error {
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return fmt.Errorf("parse node certificate: %w", err)
	}
	known := c.GetTrust().authorities
	if leaf.CheckSignatureFrom(known[0]) == nil {
		c.bootstrapCertificate.Store(leaf)
	} else if known.findIssuer(leaf) < 0 {
		return fmt.Errorf("the certificate is from %q, which this node does not accept: %w", leaf.Issuer.CommonName, wire.ErrStale)
	}
	c.adoptRevokedKeys(leaf)
	c.certificate.Store(leaf)
	return nil
}

// CertificateStatus describes a node's own certificate.
type CertificateStatus struct {
	// Role is wire.RoleUnenrolled unless the certificate is valid.
	Role wire.Role
	// IsCurrent means that the newest known generation issued it.
	IsCurrent bool
	ExpiresAt time.Time
}

// GetCertificateStatus checks the node's certificate as a peer would.
func (c *Credentials) GetCertificateStatus() CertificateStatus {
	leaf, trust := c.certificate.Load(), c.GetTrust()
	if leaf == nil {
		return CertificateStatus{Role: wire.RoleUnenrolled}
	}
	// A member's certificate is for one seal store. Peers may know before this node does that
	// the previous store was retired, and then demand a certificate that names a token.
	if proof := c.proof.Load(); proof != nil && leaf.Subject.SerialNumber != "" && trust.authorities.getRole(leaf, time.Now()) == wire.RoleKey &&
		leaf.Subject.SerialNumber != hex.EncodeToString(proof.signingKey[:]) {
		return CertificateStatus{Role: wire.RoleUnenrolled}
	}
	isCurrent := trust.authorities.findIssuer(leaf) == trust.GetGeneration()
	return CertificateStatus{Role: trust.getRole(leaf, time.Now()), IsCurrent: isCurrent, ExpiresAt: leaf.NotAfter}
}

// ProveSigningKey makes later handshakes with key nodes prove that this node has
// the seal store signer, whose key is signingKey. It reports whether that key is new.
func (c *Credentials) ProveSigningKey(signer CertificateSigner, signingKey ed25519.PublicKey) (isNew bool, err error) {
	membership, previous := &c.GetTrust().Membership, c.proof.Load()
	next := &memberProof{signingKey: receipt.PublicKey(signingKey), setCount: min(len(membership.Trust.Members), 1) + len(membership.SignerChain)}
	if isNew = previous == nil || previous.signingKey != next.signingKey; !isNew && previous.setCount == next.setCount {
		return false, nil
	}
	if next.encoded, err = createProof(storeSigner{signer, signingKey}, c.name, c.PublicKey(), membership); err != nil {
		return false, err
	}
	if c.certificate.Load() == nil { // TLS needs a certificate to carry the key.
		template := newNodeTemplate(c.name, wire.RoleUnenrolled)
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, c.PublicKey(), c.privateKey)
		if err != nil {
			return false, err
		}
		leaf, err := x509.ParseCertificate(encoded)
		if err != nil {
			return false, err
		}
		c.certificate.CompareAndSwap(nil, leaf)
	}
	c.proof.Store(next)
	return isNew, nil
}

// IsMember reports whether the proven signing key is a member's.
func (c *Credentials) IsMember() bool {
	proof := c.proof.Load()
	return proof != nil && containsMember(c.GetTrust().Membership.Members, c.name, proof.signingKey)
}
