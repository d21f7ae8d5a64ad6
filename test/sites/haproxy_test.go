package sites

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	gatewayDomain = "s3.localhost"
	balancerPort  = "7443"
)

var (
	serverLinesPattern = regexp.MustCompile(`(?m)(^    server .*\n)+`)
	tlsSettingsPattern = regexp.MustCompile(` ssl crt .*| ssl verify .* verifyhost \S+`)
)

// balancer is HAProxy in front of a cluster. It uses TLS on both sides if the gateways do.
type balancer struct {
	*harness.Cluster
	scheme, address string
}

// startBalancer runs deploy/haproxy/haproxy.cfg with the changes that its header asks
// for. replacements are pairs of further old and new strings.
func startBalancer(t testing.TB, cluster *harness.Cluster, replacements ...string) balancer {
	executable, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("haproxy is not on PATH; `make test` installs it")
	}
	gateways := cluster.ListNodes(wire.RoleGateway)
	scheme, _, _ := strings.Cut(gateways[0].S3URL, "://")
	b := balancer{cluster, scheme, net.JoinHostPort(gateways[0].IP, balancerPort)} // The certificate names this IP.
	directory := t.TempDir()
	certificatePath, configPath := filepath.Join(directory, "s3.pem"), filepath.Join(directory, "haproxy.cfg")
	harness.RequireNoError(t, os.Symlink(cluster.CertificateFile(), certificatePath))
	harness.RequireNoError(t, os.Symlink(strings.TrimSuffix(cluster.CertificateFile(), ".crt")+".key", certificatePath+".key"))
	var serverLines strings.Builder
	for index, gateway := range gateways {
		address := strings.TrimPrefix(gateway.S3URL, scheme+"://")
		fmt.Fprintf(&serverLines, "    server %s %s id %d\n", gateway.Name, address, index+1)
		fmt.Fprintf(&serverLines, "    server fallback-%d %s backup no-check id %d\n", index+1, address, index+10001)
	}
	template, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	harness.RequireNoError(t, err)
	config := serverLinesPattern.ReplaceAllLiteralString(string(template), serverLines.String())
	if !slices.Contains(replacements, "global\n") {
		replacements = append(replacements, "global\n", "global\n    nbthread 2\n")
	}
	replacements = append(replacements, "bind :443", "bind "+b.address, "s3.example.com", gatewayDomain,
		"/etc/haproxy/s3.pem", certificatePath, "/etc/haproxy/gateway-ca.pem", cluster.CertificateFile())
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(config, replacements[index]) {
			t.Fatalf("haproxy.cfg does not contain %q", replacements[index])
		}
		config = strings.ReplaceAll(config, replacements[index], replacements[index+1])
	}
	if scheme == "http" {
		config = strings.Replace(tlsSettingsPattern.ReplaceAllString(config, ""), "timeout check 2s", "timeout check 500ms", 1)
	}
	harness.RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	process := exec.CommandContext(t.Context(), executable, "-db", "-f", configPath)
	process.Stderr = t.Output()
	harness.RequireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	harness.WaitUntil(t, "HAProxy forwards requests", func() error {
		_, err := b.newClient(true).ListBuckets(t.Context(), &s3.ListBucketsInput{})
		return err
	})
	return b
}

// newClient returns a client that never retries, and dials the balancer for every host name.
func (b balancer) newClient(usesPathStyle bool) harness.S3Client {
	return b.NewS3Client(0, func(options *s3.Options) {
		options.BaseEndpoint = aws.String(b.scheme + "://" + net.JoinHostPort(gatewayDomain, balancerPort))
		options.UsePathStyle, options.Retryer = usesPathStyle, aws.NopRetryer{}
		options.HTTPClient.(*http.Client).Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, b.address)
		}
	})
}

// sumMetric adds a series of the gateways, all of which must be running.
func (b balancer) sumMetric(series string) (sum float64) {
	for _, gateway := range b.ListNodes(wire.RoleGateway) {
		sum += gateway.ReadMetric(series)
	}
	return sum
}
