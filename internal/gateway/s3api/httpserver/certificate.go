package httpserver

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// NewTLSConfig returns a configuration that serves the certificate in the given
// PEM files. A handshake reads them again if they were last read over a second
// ago. While they are invalid, as in the middle of a renewal, the previous
// certificate stays in use.
func NewTLSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	source := &certificateSource{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	if err := source.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"http/1.1"},
		GetCertificate: source.getCertificate,
		// A response then takes one record and one system call from the start.
		DynamicRecordSizingDisabled: true,
	}, nil
}

type certificateSource struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) >= certificateReloadInterval {
		if err := s.loadCertificate(); err != nil {
			s.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return s.certificate, nil
}

func (s *certificateSource) loadCertificate() error {
	s.loadedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(s.certificateFile, s.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate %s with key %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.certificate = &certificate
	return nil
}
