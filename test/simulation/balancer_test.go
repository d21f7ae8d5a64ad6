package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// checkInterval is that of deploy/haproxy/haproxy.cfg, which acts on the first answer that differs.
	checkInterval = 500 * time.Millisecond

	// meteredRequestInterval spaces the requests of a latencyMeter.
	meteredRequestInterval = 20 * time.Millisecond
	// One in uncachedRequestDivisor of them is the first of its user, and needs a key lookup.
	uncachedRequestDivisor             = 5
	cachedUserCount, uncachedUserCount = 47, 700
)

// requestSample is the outcome of one request of a latencyMeter.
type requestSample struct {
	sentAt  time.Time
	latency time.Duration
	err     error
}

// latencyMeter sends requests at a fixed rate, without retries, through a model of the shipped load balancer.
type latencyMeter struct {
	cluster   *cluster
	clients   []harness.S3Client
	isRemoved []atomic.Bool
	// removalCount counts how often the load balancer has removed a gateway.
	removalCount atomic.Int64
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	mutex   sync.Mutex
	samples []requestSample
}

func (c *cluster) startLatencyMeter() *latencyMeter {
	var userIDs []string
	for index := range cachedUserCount + uncachedUserCount {
		userIDs = append(userIDs, fmt.Sprint("metered-", index))
	}
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), userIDs...))
	gateways := c.listMachines(wire.RoleGateway)
	ctx, cancel := context.WithCancel(c.t.Context())
	m := &latencyMeter{cluster: c, isRemoved: make([]atomic.Bool, len(gateways)), cancel: cancel}
	for index, gateway := range gateways {
		options := c.newS3Client(index).Options()
		options.Retryer = aws.NopRetryer{}
		m.clients = append(m.clients, harness.S3Client{Client: s3.New(options)})
		m.goroutines.Go(func() { m.checkGateway(ctx, gateway, &m.isRemoved[index]) })
	}
	m.goroutines.Go(func() {
		for number := 0; wait.Sleep(ctx, meteredRequestInterval) == nil; number++ {
			userIndex := number % cachedUserCount
			if number%uncachedRequestDivisor == 0 {
				userIndex = cachedUserCount + number/uncachedRequestDivisor%uncachedUserCount
			}
			m.goroutines.Go(func() { m.sendRequest(m.selectClient(userIndex), userIDs[userIndex], number) })
		}
	})
	return m
}

func (m *latencyMeter) checkGateway(ctx context.Context, gateway *machine, isRemoved *atomic.Bool) {
	for wait.Sleep(ctx, checkInterval) == nil {
		isUnready := m.cluster.checkReadiness(gateway.config.Gateway.S3Address) != nil
		if isRemoved.Swap(isUnready) == isUnready {
			continue
		}
		m.cluster.logEvent("load balancer: %s is removed: %t", gateway, isUnready)
		if isUnready {
			m.removalCount.Add(1)
		}
	}
}

func (m *latencyMeter) selectClient(userIndex int) harness.S3Client {
	for offset := range m.clients {
		if index := (userIndex + offset) % len(m.clients); !m.isRemoved[index].Load() {
			return m.clients[index]
		}
	}
	return m.clients[userIndex%len(m.clients)]
}

func (m *latencyMeter) sendRequest(client harness.S3Client, userID string, number int) {
	sample := requestSample{sentAt: time.Now()}
	if number%2 == 0 {
		sample.err = client.Put(m.cluster.t.Context(), userID, "entry", []byte("text"))
	} else if _, err := client.Get(m.cluster.t.Context(), userID, "entry"); harness.GetErrorCode(err) != "NoSuchKey" {
		sample.err = err
	}
	sample.latency = time.Since(sample.sentAt)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, sample)
}

// stop returns once every request has ended.
func (m *latencyMeter) stop() {
	m.cancel()
	m.goroutines.Wait()
}

// requireService fails the scenario if a request that was sent within duration after start
// has failed, or if the p99 of those requests exceeds maxLatency. The meter must have stopped.
func (m *latencyMeter) requireService(start time.Time, duration, maxLatency time.Duration) {
	m.cluster.t.Helper()
	var latencies []time.Duration
	var failures []requestSample
	for _, sample := range m.samples {
		if sample.sentAt.Before(start) || sample.sentAt.Sub(start) >= duration {
			continue
		}
		if latencies = append(latencies, sample.latency); sample.err != nil {
			failures = append(failures, sample)
		}
	}
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100]
	m.cluster.logEvent("%d requests, %d failed, p99 %s", len(latencies), len(failures), p99)
	if len(failures) > 0 {
		m.cluster.t.Errorf("%d requests failed, such as one sent at %s: %v", len(failures), failures[0].sentAt.UTC(), failures[0].err)
	}
	if p99 > maxLatency {
		m.cluster.t.Errorf("p99 = %s in the %s from %s, expected at most %s", p99, duration, start.UTC(), maxLatency)
	}
}
