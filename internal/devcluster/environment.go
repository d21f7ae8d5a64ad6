package devcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

var shellSafePattern = regexp.MustCompile(`^[A-Za-z0-9_@%+=:,./-]+$`)

// ListEndpoints returns the S3 URL of each gateway.
func (l *Layout) ListEndpoints() []string {
	endpoints := make([]string, l.GatewayCount)
	for index := range endpoints {
		endpoints[index] = l.DescribeNode(wire.RoleGateway, index).S3URL
	}
	return endpoints
}

// ListEnvironment returns the NAME=value pairs that clients need.
func (l *Layout) ListEnvironment() []string {
	endpoints := l.ListEndpoints()
	environment := []string{
		"AWS_ACCESS_KEY_ID=" + l.AccessKey.ID,
		"AWS_SECRET_ACCESS_KEY=" + l.AccessKey.Secret,
		"AWS_REGION=" + node.DefaultRegion,
		"AWS_DEFAULT_REGION=" + node.DefaultRegion, // boto3 and the AWS CLI v1 ignore AWS_REGION.
		"AWS_ENDPOINT_URL=" + endpoints[0],
		"SHREDSTORE_ENDPOINTS=" + strings.Join(endpoints, ","),
		"SHREDSTORE_TRUST=" + l.TrustFile(),
	}
	if l.HTTPS {
		environment = append(environment, "AWS_CA_BUNDLE="+l.CertificateFile())
	}
	return environment
}

// NewClient returns a client of all gateways that has every permission.
func (l *Layout) NewClient() (*client.Client, error) {
	httpClient, err := l.NewHTTPClient()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{
		Endpoints: l.ListEndpoints(), HTTPClient: httpClient,
		AccessKeyID: l.AccessKey.ID, SecretAccessKey: l.AccessKey.Secret,
	})
}

// WriteClientFiles fetches the trust file from the running cluster, and writes
// it and the env file.
func (l *Layout) WriteClientFiles(ctx context.Context) error {
	adminClient, err := l.NewClient()
	if err != nil {
		return err
	}
	defer adminClient.Close()
	trust, err := adminClient.GetTrust(ctx)
	if err != nil {
		return fmt.Errorf("fetch the trust file: %w", err)
	}
	var script []byte
	for _, variable := range l.ListEnvironment() {
		name, value, _ := strings.Cut(variable, "=")
		script = fmt.Appendf(script, "export %s=%s\n", name, quoteForShell(value))
	}
	return errors.Join(
		node.WritePrivateFile(l.TrustFile(), append(trust, '\n')),
		node.WritePrivateFile(l.getEnvironmentFile(), script))
}

func (l *Layout) getEnvironmentFile() string { return filepath.Join(l.Directory, "env") }

func quoteForShell(text string) string {
	if shellSafePattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
