package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// createSelfSignedCertificate returns a certificate that names no node, and that no peer accepts as an identity.
func (c *Credentials) createSelfSignedCertificate() (*tls.Certificate, error) {
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, c.PublicKey(), c.privateKey)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: c.privateKey}, err
}

// NewKeyProofConfig returns a client's TLS configuration whose handshake succeeds only with the
// process whose Credentials.PublicKey is expected. That process need not have enrolled.
func NewKeyProofConfig(expected ed25519.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: keyProofServerName,
		// VerifyConnection replaces the verification against system roots and a host name.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := state.PeerCertificates[0].PublicKey; !expected.Equal(actual) {
				return fmt.Errorf("peer has public key %x, expected %x", actual, expected)
			}
			return nil
		},
	}
}
