package pki

import (
	"crypto/x509"
	"time"
)

// GetCreationTime returns when NewAuthority made authorityCertificate.
func GetCreationTime(authorityCertificate []byte) (time.Time, error) {
	certificate, err := x509.ParseCertificate(authorityCertificate)
	if err != nil {
		return time.Time{}, err
	}
	return certificate.NotBefore.Add(maxClockSkew), nil
}
