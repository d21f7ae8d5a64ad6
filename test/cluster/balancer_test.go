package cluster

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/harness"
)

const healthCheckInterval = 100 * time.Millisecond

// loadBalancer routes by each gateway's /readyz while isRerouting is set. At other
// times it must not hide the failures of a gateway. Its clients never retry.
type loadBalancer struct {
	clients     []harness.S3Client
	isReady     []atomic.Bool
	isRerouting atomic.Bool
}

func startLoadBalancer(t *testing.T, cluster *harness.Cluster) *loadBalancer {
	balancer := &loadBalancer{isReady: make([]atomic.Bool, cluster.GatewayCount)}
	var healthChecks sync.WaitGroup
	t.Cleanup(healthChecks.Wait)
	for index := range cluster.GatewayCount {
		balancer.clients = append(balancer.clients, cluster.NewS3Client(index, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }))
		gateway := cluster.DescribeNode(wire.RoleGateway, index)
		healthChecks.Go(func() {
			for wait.Sleep(t.Context(), healthCheckInterval) == nil {
				balancer.isReady[index].Store(gateway.IsReady(t.Context()))
			}
		})
	}
	return balancer
}

// selectClient returns the client of the first ready gateway from preferredIndex on.
func (b *loadBalancer) selectClient(preferredIndex int) harness.S3Client {
	for offset := range b.clients {
		if index := (preferredIndex + offset) % len(b.clients); b.isRerouting.Load() && b.isReady[index].Load() {
			return b.clients[index]
		}
	}
	return b.clients[preferredIndex%len(b.clients)]
}
