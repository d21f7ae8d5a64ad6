// Package pki issues and checks the certificates with which nodes
// authenticate each other, and the join tokens that obtain them.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// CertificateLifetime is how long a node certificate is valid.
	CertificateLifetime = 30 * 24 * time.Hour

	authorityLifetime = 100 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates for peers whose clocks are slow.
	maxClockSkew = 7 * 24 * time.Hour
	// serverName is in every node certificate. Peers are told apart by name
	// and role, not by host name.
	serverName = "node.shredstore.invalid"
)

// Identity is what a certificate says about its holder.
type Identity struct {
	ID   wire.NodeID
	Role wire.Role
}

// Authority is a cluster's certificate authority. Only key nodes hold it.
type Authority struct {
	certificate *x509.Certificate
	privateKey  ed25519.PrivateKey
}

// NewAuthority generates the authority of a new cluster.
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
		MaxPathLenZero:        true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create authority certificate: %w", err)
	}
	return parseAuthority(encoded, privateKey.Seed())
}

func parseAuthority(encodedCertificate, seed []byte) (*Authority, error) {
	certificate, err := x509.ParseCertificate(encodedCertificate)
	if err != nil {
		return nil, fmt.Errorf("parse authority certificate: %w", err)
	}
	return &Authority{certificate: certificate, privateKey: ed25519.NewKeyFromSeed(seed)}, nil
}

// Certificate returns the authority's DER certificate.
func (a *Authority) Certificate() []byte { return a.certificate.Raw }

// IssueCertificate returns a DER certificate that binds publicKey to the node
// called name and to role.
func (a *Authority) IssueCertificate(name string, role wire.Role, publicKey ed25519.PublicKey) ([]byte, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key has %d bytes, expected %d: %w",
			len(publicKey), ed25519.PublicKeySize, wire.ErrInvalid)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role.String()}},
		DNSNames:    []string{serverName},
		NotBefore:   time.Now().Add(-maxClockSkew),
		NotAfter:    time.Now().Add(CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for node %q: %w", name, err)
	}
	return encoded, nil
}

// Certify issues a certificate for credentials and installs it.
func (a *Authority) Certify(credentials *Credentials) error {
	certificate, err := a.IssueCertificate(credentials.name, credentials.identity.Role, credentials.PublicKey())
	if err != nil {
		return err
	}
	return credentials.SetCertificate(certificate)
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 {
		return Identity{}, fmt.Errorf("certificate has %d roles, expected 1: %w", len(units), wire.ErrDenied)
	}
	role, err := wire.ParseRole(units[0])
	return Identity{ID: wire.NewNodeID(certificate.Subject.CommonName), Role: role}, err
}
