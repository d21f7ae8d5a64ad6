package s3api

import (
	"crypto/tls"
	"crypto/x509"
)

// getCertificateExpiry returns the earliest expiry, as Unix time, in the chain that
// config presents now. It returns 0 if config is nil.
func getCertificateExpiry(config *tls.Config) (expiry int64) {
	if config == nil {
		return 0
	}
	chain, err := config.GetCertificate(&tls.ClientHelloInfo{})
	if err != nil {
		return 0
	}
	for _, encoded := range chain.Certificate {
		if parsed, err := x509.ParseCertificate(encoded); err == nil && (expiry == 0 || parsed.NotAfter.Unix() < expiry) {
			expiry = parsed.NotAfter.Unix()
		}
	}
	return expiry
}
