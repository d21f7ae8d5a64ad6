package httpserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// generateKeyPair returns a certificate and its key in PEM.
func generateKeyPair(t *testing.T, serialNumber int64) []byte {
	t.Helper()
	publicKey, privateKey, generateErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, createErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	encodedKey, marshalErr := x509.MarshalPKCS8PrivateKey(privateKey)
	if err := errors.Join(generateErr, createErr, marshalErr); err != nil {
		t.Fatal(err)
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
}

func TestCertificateIsReloaded(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		file, logger := filepath.Join(t.TempDir(), "gateway.pem"), slog.New(slog.DiscardHandler)
		writeFile := func(content []byte) {
			if err := os.WriteFile(file, content, 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(certificateReloadInterval)
		}
		if _, err := NewTLSConfig(file, file, logger); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("NewTLSConfig() error = %v, expected %v", err, os.ErrNotExist)
		}
		writeFile(generateKeyPair(t, 1))
		config, err := NewTLSConfig(file, file, logger)
		if err != nil {
			t.Fatal(err)
		}
		for index, content := range [][]byte{[]byte("half written"), generateKeyPair(t, 2)} {
			writeFile(content)
			certificate, err := config.GetCertificate(nil)
			if err != nil || certificate.Leaf.SerialNumber.Int64() != int64(index+1) {
				t.Fatalf("serial number = %v, %v, expected %d", certificate.Leaf.SerialNumber, err, index+1)
			}
		}
	})
}
