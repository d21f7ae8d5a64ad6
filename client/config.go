package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

// DefaultRegion is the SigV4 region when Config.Region is empty.
const DefaultRegion = "us-east-1"

// Config holds the parameters of New.
type Config struct {
	// Endpoints are gateway URLs such as https://gateway1.example:9000.
	Endpoints       []string
	AccessKeyID     string
	SecretAccessKey string
	// Region defaults to DefaultRegion.
	Region string
	// TLS configures HTTPS endpoints. Nil trusts the system's authorities.
	TLS *tls.Config
	// HTTPClient replaces the built-in client, and TLS with it.
	HTTPClient *http.Client
	// AttemptTimeout bounds one request to one gateway. The default is 15 s.
	AttemptTimeout time.Duration
	// RetryTimeout is the time after which a call starts no further round of
	// attempts over all endpoints. The default is 30 s.
	RetryTimeout time.Duration
}

// LoadEnvironment reads the variables that `shredstore dev` writes to DIR/env:
// SHREDSTORE_ENDPOINTS (or else AWS_ENDPOINT_URL), AWS_ACCESS_KEY_ID,
// AWS_SECRET_ACCESS_KEY and AWS_REGION. AWS_CA_BUNDLE may name a PEM file of
// certificate authorities for HTTPS.
func LoadEnvironment() (Config, error) {
	config := Config{
		AccessKeyID:     os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		Region:          cmp.Or(os.Getenv("AWS_REGION"), DefaultRegion),
	}
	for endpoint := range strings.SplitSeq(cmp.Or(os.Getenv("SHREDSTORE_ENDPOINTS"), os.Getenv("AWS_ENDPOINT_URL")), ",") {
		if endpoint = strings.TrimSpace(endpoint); endpoint != "" {
			config.Endpoints = append(config.Endpoints, endpoint)
		}
	}
	if len(config.Endpoints) == 0 {
		return Config{}, errors.New("neither SHREDSTORE_ENDPOINTS nor AWS_ENDPOINT_URL is set")
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return Config{}, errors.New("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set")
	}
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" {
		bundle, err := os.ReadFile(path)
		if err != nil {
			return Config{}, fmt.Errorf("read AWS_CA_BUNDLE: %w", err)
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		if !config.TLS.RootCAs.AppendCertsFromPEM(bundle) {
			return Config{}, fmt.Errorf("AWS_CA_BUNDLE %s contains no PEM certificate", path)
		}
	}
	return config, nil
}

// ParseEndpoints returns the URLs of c.Endpoints, of which there must be at least one.
func (c Config) ParseEndpoints() ([]url.URL, error) {
	if len(c.Endpoints) == 0 {
		return nil, errors.New("no endpoint is configured")
	}
	endpoints := make([]url.URL, len(c.Endpoints))
	for index, endpoint := range c.Endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("endpoint %q does not have the form http://HOST[:PORT] or https://HOST[:PORT]", endpoint)
		}
		endpoints[index] = url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
	}
	return endpoints, nil
}
