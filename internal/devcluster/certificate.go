package devcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

const maxIdleConnectionsPerGateway = 256

// CertificateFile returns the path of the gateways' self-signed certificate,
// which exists if Options.HTTPS is set.
func (l *Layout) CertificateFile() string { return filepath.Join(l.Directory, "tls", "gateway.crt") }

func (l *Layout) getPrivateKeyFile() string { return filepath.Join(l.Directory, "tls", "gateway.key") }

func (l *Layout) writeGatewayCertificate() error {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Shredstore dev gateway"},
		DNSNames:              []string{"localhost", "s3.localhost", "*.s3.localhost"},
		NotBefore:             time.Now().Add(-time.Hour),
		NotAfter:              time.Now().AddDate(1, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	for index := range l.GatewayCount {
		address, err := netip.ParseAddrPort(l.GetAddresses(l, wire.RoleGateway, index).S3)
		if err != nil {
			return err
		}
		template.IPAddresses = append(template.IPAddresses, address.Addr().AsSlice())
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return err
	}
	return errors.Join(
		node.WritePrivateFile(l.getPrivateKeyFile(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
		node.WritePrivateFile(l.CertificateFile(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
}

// NewHTTPClient returns a client that trusts the gateways and uses no proxy.
func (l *Layout) NewHTTPClient() (*http.Client, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionsPerGateway, DisableCompression: true}
	if l.HTTPS {
		certificate, err := os.ReadFile(l.CertificateFile())
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	}
	return &http.Client{Transport: transport}, nil
}
