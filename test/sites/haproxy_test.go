package sites

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const gatewayDomain = "s3.localhost"

// balancer is HAProxy in front of a cluster. It uses TLS on both sides if the gateways do.
type balancer struct {
	*harness.Cluster
	scheme, address string
}

// startBalancer takes the replacements of harness.Cluster.StartHAProxy.
func startBalancer(cluster *harness.Cluster, replacements ...string) balancer {
	scheme, address, _ := strings.Cut(cluster.StartHAProxy(gatewayDomain, replacements...), "://")
	return balancer{cluster, scheme, address}
}

// newClient returns a client that never retries, and dials the balancer for every host name.
func (b balancer) newClient(usesPathStyle bool) harness.S3Client {
	return b.NewS3Client(0, func(options *s3.Options) {
		options.BaseEndpoint = aws.String(b.scheme + "://" + net.JoinHostPort(gatewayDomain, harness.BalancerPort))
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
