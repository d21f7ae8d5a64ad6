package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

// Peers are told apart by name and role, not by host name. The server name says
// only which certificates the client can use.
const (
	// version1ServerName is sent by releases that know only generation 0.
	version1ServerName = "node.shredstore.invalid"
	serverName         = "chain.shredstore.invalid"
	// memberServerName is sent by key nodes, which ask for the proof of a signing key.
	memberServerName = "member.shredstore.invalid"
	// keyProofServerName asks for a self-signed certificate, which a node has before it enrolls.
	keyProofServerName = "key.shredstore.invalid"
)

// Identity is what a handshake proved about a peer.
type Identity struct {
	ID   wire.NodeID
	Role wire.Role
	// CertificateKey is the peer's TLS key, which identifies its process.
	CertificateKey [ed25519.PublicKeySize]byte
	// SigningKey is zero unless the peer proved that it has a seal store.
	SigningKey receipt.PublicKey
	// TokenID names the join token with which a candidate obtained its certificate.
	TokenID string
	// HasOutdatedCertificate means that the peer's certificate does not verify. A
	// node of the cluster renews it and connects again.
	HasOutdatedCertificate bool
}

// listCertificates returns the node's certificate, then the authority from
// generation 1 on, and last the proof of its signing key.
func (c *Credentials) listCertificates(includesProof bool) *tls.Certificate {
	leaf := c.certificate.Load()
	if leaf == nil {
		return &tls.Certificate{}
	}
	chain := append([][]byte{leaf.Raw}, c.GetTrust().GetAuthorities()[1:]...)
	if proof := c.proof.Load(); proof != nil && includesProof {
		chain = append(chain, proof.encoded)
	}
	return &tls.Certificate{Certificate: chain, PrivateKey: c.privateKey, Leaf: leaf}
}

// NewServerConfig returns a TLS configuration that accepts every caller;
// IdentifyPeer tells them apart.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequestClientCert,
		SessionTicketsDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			// An old release must complete the handshake to be told why it is refused.
			if leaf := c.bootstrapCertificate.Load(); leaf != nil && hello.ServerName == version1ServerName {
				return &tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: c.privateKey, Leaf: leaf}, nil
			}
			if hello.ServerName == keyProofServerName {
				return c.createSelfSignedCertificate()
			}
			if c.certificate.Load() == nil {
				return nil, fmt.Errorf("node %s has no certificate yet", c.name)
			}
			return c.listCertificates(hello.ServerName == memberServerName), nil
		},
	}
}

// NewClientConfig returns a TLS configuration that accepts only the ID and role of
// expected. A zero ID stands for any node of the role.
func (c *Credentials) NewClientConfig(expected Identity) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: serverName,
		// VerifyConnection replaces the verification against system roots and a host name.
		InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.listCertificates(expected.Role == wire.RoleKey), nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			return c.identifyPeer(state.PeerCertificates, time.Now(), false).Require(expected)
		},
	}
	if c.identity.Role == wire.RoleKey {
		config.ServerName = memberServerName
	}
	return config
}

// Require fails unless i has the role of expected, and its ID unless that is zero.
func (i Identity) Require(expected Identity) error {
	switch {
	case i.Role == wire.RoleUnenrolled:
		return fmt.Errorf("peer has no valid certificate of this cluster, expected %s node %s", expected.Role, expected.ID)
	case i.Role != expected.Role || i.ID != cmp.Or(expected.ID, i.ID):
		return fmt.Errorf("peer is %s node %s, expected %s node %s", i.Role, i.ID, expected.Role, expected.ID)
	}
	return nil
}

// IdentifyPeer returns the identity of the peer that presented certificates in a
// handshake that completed at connectedAt. It first adopts any later generation of the
// authority among them.
func (c *Credentials) IdentifyPeer(certificates []*x509.Certificate, connectedAt time.Time) Identity {
	return c.identifyPeer(certificates, connectedAt, true)
}

// identifyPeer may run before the peer has proved that it has the key of its certificate.
func (c *Credentials) identifyPeer(certificates []*x509.Certificate, connectedAt time.Time, isComplete bool) Identity {
	if len(certificates) == 0 {
		return Identity{Role: wire.RoleUnenrolled}
	}
	trust, leaf, proof := c.GetTrust(), certificates[0], certificates[len(certificates)-1]
	signingKey, isProven := verifyProof(proof, leaf)
	isPinned := isProven && trust.isPinnedMember(proof, signingKey)
	if !trust.awaitsPinnedMember() {
		c.adoptAuthorities(trust.authorities.extend(certificates[1:]))
	} else if isPinned && isComplete {
		c.adoptFromPinnedMember(certificates[1:])
	}
	identity := Identity{ID: wire.NewNodeID(leaf.Subject.CommonName), Role: wire.RoleUnenrolled, SigningKey: signingKey}
	if trust = c.GetTrust(); !trust.awaitsPinnedMember() {
		identity.Role = trust.getRole(leaf, connectedAt)
	}
	if identity.Role == wire.RoleCandidate && slices.Equal(leaf.Subject.OrganizationalUnit, []string{identity.Role.String()}) {
		identity.TokenID = leaf.Subject.SerialNumber
	}
	if isPinned {
		identity.Role = wire.RoleKey
	} else if isProven {
		if role := trust.Membership.getRole(proof, signingKey); role == wire.RoleKey || identity.Role == wire.RoleUnenrolled {
			identity.Role = role
		}
	}
	if identity.Role == wire.RoleUnenrolled {
		return Identity{Role: wire.RoleUnenrolled, HasOutdatedCertificate: true}
	}
	certificateKey, _ := leaf.PublicKey.(ed25519.PublicKey)
	copy(identity.CertificateKey[:], certificateKey)
	return identity
}
