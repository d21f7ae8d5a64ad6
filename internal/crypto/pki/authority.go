package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"math/big"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/receipt"
)

const (
	// CertificateLifetime is how long a node certificate is valid.
	CertificateLifetime = 30 * 24 * time.Hour

	authorityLifetime = 100 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates for peers whose clocks are slow.
	maxClockSkew = 7 * 24 * time.Hour
)

// Authority is one generation of a cluster's certificate authority, with its
// private key. `init` creates generation 0, which bootstraps the cluster. The key
// leader derives the later ones.
type Authority struct {
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
	revokedKeys []receipt.PublicKey
}

// NewAuthority generates generation 0 of a new cluster.
func NewAuthority(clusterID wire.ClusterID) (*Authority, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate authority key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Shredstore cluster " + clusterID.String()},
		NotBefore:             time.Now().Add(-maxClockSkew),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create authority certificate: %w", err)
	}
	return OpenAuthority(encoded, privateKey.Seed())
}

// OpenAuthority fails with wire.ErrDenied unless seed is the private key of the
// DER certificate.
func OpenAuthority(encodedCertificate, seed []byte) (*Authority, error) {
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil {
		return nil, fmt.Errorf("parse authority certificate: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	if !privateKey.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("the key is not that of authority %q: %w", certificate.Subject.CommonName, wire.ErrDenied)
	}
	return &Authority{certificate: certificate, privateKey: privateKey}, nil
}

// Certificate returns the authority's DER certificate.
func (a *Authority) Certificate() []byte { return a.certificate.Raw }

// CertifySuccessor returns the DER certificate of the next generation, whose
// private key is seed.
func (a *Authority) CertifySuccessor(generation int, seed []byte) ([]byte, error) {
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(int64(generation)),
		Subject:               pkix.Name{CommonName: fmt.Sprint("Shredstore authority ", generation)},
		NotBefore:             a.certificate.NotBefore,
		NotAfter:              a.certificate.NotAfter,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	return x509.CreateCertificate(rand.Reader, template, a.certificate, ed25519.NewKeyFromSeed(seed).Public(), a.privateKey)
}

// IssueCertificate returns a DER certificate that binds publicKey to the node
// called name and to role.
func (a *Authority) IssueCertificate(name string, role wire.Role, publicKey ed25519.PublicKey) ([]byte, error) {
	return a.issueWithSerialNumber(name, role, publicKey, "")
}

// IssueCandidateCertificate is IssueCertificate for a key node that is not a member.
// Peers learn tokenID as Identity.TokenID.
func (a *Authority) IssueCandidateCertificate(name, tokenID string, publicKey ed25519.PublicKey) ([]byte, error) {
	return a.issueWithSerialNumber(name, wire.RoleCandidate, publicKey, tokenID)
}

// IssueMemberCertificate is IssueCertificate for the member that has signingKey. Once another
// member has that name, key nodes accept the certificate only for wire.RoleCandidate.
func (a *Authority) IssueMemberCertificate(name string, signingKey receipt.PublicKey, publicKey ed25519.PublicKey) ([]byte, error) {
	return a.issueWithSerialNumber(name, wire.RoleKey, publicKey, hex.EncodeToString(signingKey[:]))
}

// issueWithSerialNumber sets the serial number of the subject, not that of the certificate.
func (a *Authority) issueWithSerialNumber(name string, role wire.Role, publicKey ed25519.PublicKey, serialNumber string) ([]byte, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key has %d bytes, expected %d: %w",
			len(publicKey), ed25519.PublicKeySize, wire.ErrInvalid)
	}
	template := newNodeTemplate(name, role)
	template.Subject.SerialNumber = serialNumber
	template.ExtraExtensions = encodeRevokedKeys(a.revokedKeys)
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for node %q: %w", name, err)
	}
	return encoded, nil
}

func newNodeTemplate(name string, role wire.Role) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role.String()}},
		DNSNames:    []string{version1ServerName},
		NotBefore:   time.Now().Add(-maxClockSkew),
		NotAfter:    time.Now().Add(CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// Certify issues a certificate for credentials and installs it.
func (a *Authority) Certify(credentials *Credentials) error {
	certificate, err := a.IssueCertificate(credentials.name, credentials.identity.Role, credentials.PublicKey())
	if err != nil {
		return err
	}
	return credentials.SetCertificate(certificate)
}
