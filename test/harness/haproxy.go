package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// BalancerPort is the port of HAProxy, on the IP address of the first gateway.
const BalancerPort = "7443"

var (
	serverLinesPattern = regexp.MustCompile(`(?m)(^    server .*\n)+`)
	tlsSettingsPattern = regexp.MustCompile(` ssl crt .*| ssl verify .* verifyhost \S+`)
)

// StartHAProxy runs deploy/haproxy/haproxy.cfg with the changes that its header asks for, and returns its URL. It uses
// TLS on both sides if the gateways do. domain is their --domain. replacements are pairs of further old and new strings.
func (c *Cluster) StartHAProxy(domain string, replacements ...string) (url string) {
	t := c.t
	executable, err := exec.LookPath("haproxy")
	if err != nil {
		testutil.SkipOutsideCI(t, "haproxy is not on PATH; `make test` installs it")
	}
	gateways := c.ListNodes(wire.RoleGateway)
	scheme, _, _ := strings.Cut(gateways[0].S3URL, "://")
	balancerAddress := net.JoinHostPort(gateways[0].IP, BalancerPort) // The certificate names this IP.
	directory := t.TempDir()
	certificatePath, configPath := filepath.Join(directory, "s3.pem"), filepath.Join(directory, "haproxy.cfg")
	RequireNoError(t, os.Symlink(c.CertificateFile(), certificatePath))
	RequireNoError(t, os.Symlink(strings.TrimSuffix(c.CertificateFile(), ".crt")+".key", certificatePath+".key"))
	var serverLines strings.Builder
	for index, gateway := range gateways {
		address := strings.TrimPrefix(gateway.S3URL, scheme+"://")
		fmt.Fprintf(&serverLines, "    server %s %s id %d\n", gateway.Name, address, index+1)
		fmt.Fprintf(&serverLines, "    server fallback-%d %s backup no-check id %d\n", index+1, address, index+10001)
	}
	template, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	RequireNoError(t, err)
	config := serverLinesPattern.ReplaceAllLiteralString(string(template), serverLines.String())
	if !slices.Contains(replacements, "global\n") {
		replacements = append(replacements, "global\n", "global\n    nbthread 2\n")
	}
	replacements = append(replacements, "bind :443", "bind "+balancerAddress, "s3.example.com", domain,
		"/etc/haproxy/s3.pem", certificatePath, "/etc/haproxy/gateway-ca.pem", c.CertificateFile())
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(config, replacements[index]) {
			t.Fatalf("haproxy.cfg does not contain %q", replacements[index])
		}
		config = strings.ReplaceAll(config, replacements[index], replacements[index+1])
	}
	if scheme == "http" {
		config = strings.Replace(tlsSettingsPattern.ReplaceAllString(config, ""), "timeout check 2s", "timeout check 500ms", 1)
	}
	RequireNoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	process := exec.CommandContext(t.Context(), executable, "-db", "-f", configPath)
	process.Stderr = t.Output()
	RequireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	url = scheme + "://" + balancerAddress
	client := c.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = &url })
	WaitUntil(t, "HAProxy forwards requests", func() error {
		_, err := client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
		return err
	})
	return url
}
