package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Credentials are one node's private key and current certificate. They exist
// only in memory, so no data directory or backup contains a private key.
type Credentials struct {
	name        string
	identity    Identity
	roots       *x509.CertPool
	publicKey   ed25519.PublicKey
	privateKey  ed25519.PrivateKey
	certificate atomic.Pointer[tls.Certificate]
}

// NewCredentials generates a key pair for the node called name. Until
// SetCertificate, peers see the node as wire.RoleUnenrolled.
func NewCredentials(authorityCertificate []byte, name string, role wire.Role) (*Credentials, error) {
	root, err := x509.ParseCertificate(authorityCertificate)
	if err != nil {
		return nil, fmt.Errorf("parse authority certificate: %w", err)
	}
	c := &Credentials{name: name, identity: Identity{ID: wire.NewNodeID(name), Role: role}, roots: x509.NewCertPool()}
	c.roots.AddCert(root)
	if c.publicKey, c.privateKey, err = ed25519.GenerateKey(nil); err != nil {
		return nil, fmt.Errorf("generate node key: %w", err)
	}
	c.certificate.Store(&tls.Certificate{})
	return c, nil
}

// Identity returns the node's ID and role.
func (c *Credentials) Identity() Identity { return c.identity }

// PublicKey returns the key that the node's certificate must carry.
func (c *Credentials) PublicKey() ed25519.PublicKey { return c.publicKey }

// SetCertificate installs a DER certificate for later handshakes.
func (c *Credentials) SetCertificate(encoded []byte) error {
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return fmt.Errorf("parse node certificate: %w", err)
	}
	c.certificate.Store(&tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: c.privateKey, Leaf: leaf})
	return nil
}

// Expiry returns when the current certificate expires, or the zero time.
func (c *Credentials) Expiry() time.Time {
	if leaf := c.certificate.Load().Leaf; leaf != nil {
		return leaf.NotAfter
	}
	return time.Time{}
}

// NewServerConfig returns a TLS configuration that accepts the cluster's nodes
// and callers without a certificate; IdentifyPeer tells them apart.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientCAs:              c.roots,
		ClientAuth:             tls.VerifyClientCertIfGiven,
		SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return c.certificate.Load(), nil
		},
	}
}

// NewClientConfig returns a TLS configuration that accepts only expected. A
// zero ID stands for any node of the role.
func (c *Credentials) NewClientConfig(expected Identity) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    c.roots,
		ServerName: serverName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.certificate.Load(), nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := IdentifyPeer(state)
			if err == nil && actual != (Identity{ID: cmp.Or(expected.ID, actual.ID), Role: expected.Role}) {
				err = fmt.Errorf("peer is %s node %s, expected %s node %s",
					actual.Role, actual.ID, expected.Role, expected.ID)
			}
			return err
		},
	}
}

// IdentifyPeer returns the identity that a completed handshake proved.
func IdentifyPeer(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{Role: wire.RoleUnenrolled}, nil
	}
	return parseIdentity(state.VerifiedChains[0][0])
}
