package sites

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/wait"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// executableVariable names another build to measure, and rateVariable replaces the measured rate.
	executableVariable = "SHREDSTORE_GRAY_EXECUTABLE"
	rateVariable       = "SHREDSTORE_GRAY_RATE"
	// The clients open connectionCount connections in advance. Opening one for each waiting request would overload HAProxy with handshakes.
	connectionCount = 1024
	loadPercent     = 70

	// baselineDuration lets the monitors of peer health forget the saturation that measurePeakRate has caused.
	baselineDuration = 8 * time.Second
	reactionTime     = 2 * time.Second
	meteredDuration  = 10 * time.Second
	// One in uncachedRequestDivisor requests is the first of its user, and needs a key lookup.
	uncachedRequestDivisor             = 20
	cachedUserCount, uncachedUserCount = 600, 10_000
)

// grayCluster is a cluster behind HAProxy, with TLS on both sides. Its clients do not retry.
type grayCluster struct {
	balancer
	client               harness.S3Client
	userIDs              []string
	uncachedRequestCount atomic.Int64
	// meteredTime follows the reactionTime of the fault.
	meteredTime time.Duration
}

type requestSample struct {
	// scheduledAt is relative to the start of the fault.
	scheduledAt, latency  time.Duration
	isUncached, hasFailed bool
}

func startGrayCluster(b *testing.B) *grayCluster {
	cluster := harness.Start(b, harness.Options{
		StorageNodeCount: 6, GatewayCount: 3, PartitionCount: 12, Partitionable: true, HTTPS: true, Executable: os.Getenv(executableVariable),
		ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--domain=" + gatewayDomain}},
	})
	c := &grayCluster{meteredTime: meteredDuration}
	c.balancer = startBalancer(cluster, "global\n", "global\n") // It keeps all its threads.
	c.client = c.newClient(true)
	connections := c.client.Options().HTTPClient.(*http.Client).Transport.(*http.Transport)
	connections.MaxConnsPerHost, connections.MaxIdleConnsPerHost, connections.MaxIdleConns = connectionCount, connectionCount, 0
	for index := range cachedUserCount + uncachedUserCount {
		c.userIDs = append(c.userIDs, fmt.Sprint("user-", index))
	}
	for batch := range slices.Chunk(c.userIDs, 1000) {
		c.CreateUsers(batch...)
	}
	c.openConnections(b)
	return c
}

// openConnections adds concurrent clients gradually, because a burst of handshakes fails HAProxy's health checks.
func (c *grayCluster) openConnections(b *testing.B) {
	const rampDuration = 6 * time.Second
	var clients sync.WaitGroup
	deadline := time.Now().Add(rampDuration + time.Second)
	for range connectionCount {
		clients.Go(func() {
			for time.Now().Before(deadline) {
				_ = c.sendRequest(b.Context(), false) // The measurement has not begun.
			}
		})
		time.Sleep(rampDuration / connectionCount)
	}
	clients.Wait()
}

// sendRequest writes or reads a note, with equal probability.
func (c *grayCluster) sendRequest(ctx context.Context, isUncached bool) error {
	userID := c.userIDs[rand.IntN(cachedUserCount)]
	if isUncached {
		userID = c.userIDs[cachedUserCount+int(c.uncachedRequestCount.Add(1))%uncachedUserCount]
	}
	if rand.IntN(2) == 0 {
		return c.client.Put(ctx, userID, "note", make([]byte, noteBytes))
	}
	if _, err := c.client.Get(ctx, userID, "note"); harness.GetErrorCode(err) != "NoSuchKey" {
		return err
	}
	return nil
}

// measurePeakRate returns the requests per second of a closed loop. It also fills the gateways' key caches.
func (c *grayCluster) measurePeakRate(b *testing.B) float64 {
	const clientCount, duration = 128, 3 * time.Second
	var successCount atomic.Int64
	var clients sync.WaitGroup
	deadline := time.Now().Add(duration)
	for range clientCount {
		clients.Go(func() {
			for time.Now().Before(deadline) {
				if c.sendRequest(b.Context(), false) == nil {
					successCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return float64(successCount.Load()) / duration.Seconds()
}

// runOpenLoop sends rate requests per second from baselineDuration before faultAt until the metered time has ended.
func (c *grayCluster) runOpenLoop(b *testing.B, rate float64, faultAt time.Time) []requestSample {
	const requestTimeout = 15 * time.Second
	samples := make([]requestSample, int(rate*(baselineDuration+reactionTime+c.meteredTime).Seconds()))
	var requests sync.WaitGroup
	for index := range samples {
		sample := &samples[index]
		sample.scheduledAt = time.Duration(float64(index)/rate*float64(time.Second)) - baselineDuration
		sample.isUncached = index%uncachedRequestDivisor == 0
		time.Sleep(time.Until(faultAt.Add(sample.scheduledAt)))
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(b.Context(), requestTimeout)
			defer cancel()
			sample.hasFailed = c.sendRequest(ctx, sample.isUncached) != nil
			sample.latency = time.Since(faultAt) - sample.scheduledAt
		})
	}
	requests.Wait()
	return samples
}

// summarizeSamples covers the requests that were scheduled from start until end.
func summarizeSamples(samples []requestSample, start, end time.Duration) (p99Milliseconds, failureCount float64) {
	var latencies []time.Duration
	for _, sample := range samples {
		if sample.scheduledAt < start || sample.scheduledAt >= end {
			continue
		}
		if latencies = append(latencies, sample.latency); sample.hasFailed {
			failureCount++
		}
	}
	slices.Sort(latencies)
	return float64(latencies[len(latencies)*99/100]) / float64(time.Millisecond), failureCount
}

// logSlowSeconds shows when the slowest requests were scheduled.
func logSlowSeconds(b *testing.B, samples []requestSample) {
	var p99s []int
	for start := -baselineDuration; start < samples[len(samples)-1].scheduledAt; start += time.Second {
		p99, _ := summarizeSamples(samples, start, start+time.Second)
		p99s = append(p99s, int(p99))
	}
	b.Logf("p99 in ms of each second, from %s before the fault: %v", baselineDuration, p99s)
}

// logVerdicts logs when each node has found itself slow or impaired, relative to faultAt.
func (c *grayCluster) logVerdicts(b *testing.B, faultAt time.Time) {
	for _, node := range c.ListNodes(wire.AllRoles) {
		for line := range bytes.Lines(testutil.RequireValue(os.ReadFile(node.LogFile))) {
			var entry struct {
				Time   time.Time `json:"time"`
				Reason string    `json:"reason"`
			}
			isVerdict := bytes.Contains(line, []byte("this node is slow")) || bytes.Contains(line, []byte("this gateway is impaired"))
			if isVerdict && json.Unmarshal(line, &entry) == nil {
				b.Logf("%s after %.2f s: %s", node.Name, entry.Time.Sub(faultAt).Seconds(), entry.Reason)
			}
		}
	}
}

// readElectionCounts returns how often the replicas of each running node have become leaders.
func (c *grayCluster) readElectionCounts() map[*harness.Node]float64 {
	counts := map[*harness.Node]float64{}
	for _, node := range c.ListNodes(wire.RoleKey | wire.RoleStorage) {
		if node.IsRunning() {
			counts[node] = node.ReadMetric("shredstore_raft_elections_won_total")
		}
	}
	return counts
}

// reportSamples reports the worst meteredDuration that follows the reactionTime.
func (c *grayCluster) reportSamples(b *testing.B, samples []requestSample) {
	baselineP99, _ := summarizeSamples(samples, -baselineDuration, -time.Second)
	_, earlyFailureCount := summarizeSamples(samples, 0, reactionTime)
	var worstP99, failureCount, slowestFailure float64
	for start := reactionTime; start < reactionTime+c.meteredTime; start += meteredDuration {
		p99, count := summarizeSamples(samples, start, start+meteredDuration)
		worstP99, failureCount = max(worstP99, p99), failureCount+count
	}
	for _, sample := range samples {
		if sample.hasFailed && sample.scheduledAt >= reactionTime {
			slowestFailure = max(slowestFailure, float64(sample.latency.Milliseconds()))
		}
	}
	cachedSamples := slices.DeleteFunc(slices.Clone(samples), func(sample requestSample) bool { return sample.isUncached })
	cachedP99, cachedFailureCount := summarizeSamples(cachedSamples, reactionTime, reactionTime+c.meteredTime)
	b.ReportMetric(baselineP99, "p99-ms-before")
	b.ReportMetric(cachedP99, "cached-p99-ms-after-2s")
	b.ReportMetric(worstP99, "p99-ms-after-2s")
	b.ReportMetric(earlyFailureCount, "failed-in-2s")
	b.ReportMetric(failureCount, "failed-after-2s")
	b.ReportMetric(cachedFailureCount, "cached-failed-after-2s")
	b.ReportMetric(slowestFailure, "slowest-failure-ms-after-2s")
}

func (c *grayCluster) findStorageLeader() *harness.Node {
	return c.GetNode(c.ListPartitions()[0].PreferredLeader)
}

func (c *grayCluster) findFirstGateway() *harness.Node { return c.ListNodes(wire.RoleGateway)[0] }

// grayFault injects a fault of node, and may block until ctx ends.
type grayFault func(ctx context.Context, c *grayCluster, node *harness.Node)

func degradeLinks(roles wire.Role, degradation harness.Degradation) grayFault {
	return func(_ context.Context, c *grayCluster, node *harness.Node) {
		c.Network.Degrade([]*harness.Node{node}, c.ListNodes(roles), degradation)
	}
}

func delayLinks(roles wire.Role, roundTrip time.Duration) grayFault {
	return degradeLinks(roles, harness.Degradation{RoundTrip: roundTrip})
}

func cutLinks(roles wire.Role) grayFault {
	return func(_ context.Context, c *grayCluster, node *harness.Node) {
		c.Network.Partition([]*harness.Node{node}, c.ListNodes(roles))
	}
}

func isolateZone(_ context.Context, c *grayCluster, node *harness.Node) {
	isInside := func(other *harness.Node) bool { return other.GetZone() == node.GetZone() }
	isOutside := func(other *harness.Node) bool { return !isInside(other) }
	c.Network.Partition(slices.DeleteFunc(c.ListNodes(wire.AllRoles), isOutside), slices.DeleteFunc(c.ListNodes(wire.AllRoles), isInside))
}

// starveNode lets node run for 30 ms of every 330.
func starveNode(ctx context.Context, _ *grayCluster, node *harness.Node) {
	for wait.Sleep(ctx, 30*time.Millisecond) == nil {
		node.Pause()
		time.Sleep(300 * time.Millisecond)
		node.Resume()
	}
}

// pauseNode pauses node until the metered time has ended.
func pauseNode(ctx context.Context, _ *grayCluster, node *harness.Node) {
	node.Pause()
	defer node.Resume()
	_ = wait.Sleep(ctx, reactionTime+meteredDuration)
}

// delaySyncs makes each sync of node take 50 ms longer. Tracing also slows its other system calls.
func delaySyncs(b *testing.B) grayFault {
	return func(ctx context.Context, _ *grayCluster, node *harness.Node) {
		tracer := exec.CommandContext(ctx, "strace", "--follow-forks", "--output=/dev/null", "--attach", strconv.Itoa(node.PID),
			"--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_exit=50ms")
		if output, err := tracer.CombinedOutput(); ctx.Err() == nil {
			b.Errorf("strace ended before the measurement: %v: %s", err, output)
		}
	}
}

// findKeyLeaderUnderLongLease extends the measurement beyond the default lease of 30 s.
func (c *grayCluster) findKeyLeaderUnderLongLease() *harness.Node {
	c.RunCLI("policy", "--gateway-lease", "1m")
	c.meteredTime = 4 * meteredDuration
	return c.FindKeyLeader()
}

func killKeyMajority(_ context.Context, c *grayCluster, leader *harness.Node) {
	followers := slices.DeleteFunc(c.ListNodes(wire.RoleKey), func(node *harness.Node) bool { return node == leader })
	harness.KillNodes(append(followers[:len(followers)/2], leader))
}

func killNode(_ context.Context, _ *grayCluster, node *harness.Node) { node.Kill() }

func healNetwork(_ context.Context, c *grayCluster, _ *harness.Node) { c.Network.Heal() }

// findMemberOfLaggingZone cuts off the first gateway's zone, whose replicas then miss several seconds of writes.
func (c *grayCluster) findMemberOfLaggingZone() *harness.Node {
	const clientCount, duration = 32, 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	isolateZone(ctx, c, c.findFirstGateway())
	time.Sleep(reactionTime)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				_ = c.sendRequest(ctx, false) // Only the writes that succeed matter.
			}
		})
	}
	clients.Wait()
	return c.findFirstGateway()
}

// BenchmarkGrayFaults reports what clients see during each fault, at 70% of the rate of a closed loop. docs/operations/health.md has the results.
func BenchmarkGrayFaults(b *testing.B) {
	keyLeader, storageLeader, gateway := (*grayCluster).FindKeyLeader, (*grayCluster).findStorageLeader, (*grayCluster).findFirstGateway
	loseEveryTwentiethWrite := degradeLinks(wire.AllRoles, harness.Degradation{LossPercent: 5})
	for _, fault := range []struct {
		name     string
		findNode func(*grayCluster) *harness.Node
		inject   grayFault
	}{
		{"none", gateway, func(context.Context, *grayCluster, *harness.Node) {}},
		{"gateway-without-storage", gateway, cutLinks(wire.RoleStorage)},
		{"gateway-delayed", gateway, delayLinks(wire.AllRoles, 300*time.Millisecond)},
		{"gateway-starved", gateway, starveNode},
		{"gateway-paused", gateway, pauseNode},
		{"gateway-killed", gateway, killNode},
		{"gateway-lossy", gateway, loseEveryTwentiethWrite},
		{"zone-isolated", keyLeader, isolateZone},
		{"zone-returns", (*grayCluster).findMemberOfLaggingZone, healNetwork},
		{"key-leader-killed", keyLeader, killNode},
		{"key-leader-paused", keyLeader, pauseNode},
		{"key-leader-delayed", keyLeader, delayLinks(wire.AllRoles, 500*time.Millisecond)},
		{"key-leader-starved", keyLeader, starveNode},
		{"key-leader-slow-syncs", keyLeader, delaySyncs(b)},
		{"no-key-majority", (*grayCluster).findKeyLeaderUnderLongLease, killKeyMajority},
		{"key-leader-cut-from-gateways", keyLeader, cutLinks(wire.RoleGateway)},
		{"storage-killed", storageLeader, killNode},
		{"storage-paused", storageLeader, pauseNode},
		{"storage-starved", storageLeader, starveNode},
		{"storage-delayed-100", storageLeader, delayLinks(wire.AllRoles, 100*time.Millisecond)},
		{"storage-delayed-500", storageLeader, delayLinks(wire.AllRoles, 500*time.Millisecond)},
		{"storage-lossy", storageLeader, loseEveryTwentiethWrite},
		{"storage-delayed-toward-gateways", storageLeader, delayLinks(wire.RoleGateway, 300*time.Millisecond)},
		{"storage-cut-from-gateways", storageLeader, cutLinks(wire.RoleGateway)},
	} {
		b.Run(fault.name, func(b *testing.B) {
			c := startGrayCluster(b)
			rate := c.measurePeakRate(b) * loadPercent / 100
			rate = cmp.Or(testutil.RequireValue(strconv.ParseFloat(cmp.Or(os.Getenv(rateVariable), "0"), 64)), rate)
			node := fault.findNode(c)
			initialElectionCounts := c.readElectionCounts()
			faultAt := time.Now().Add(baselineDuration)
			ctx, endFault := context.WithCancel(b.Context())
			var injector sync.WaitGroup
			injector.Go(func() {
				time.Sleep(time.Until(faultAt))
				fault.inject(ctx, c, node)
			})
			samples := c.runOpenLoop(b, rate, faultAt)
			endFault()
			injector.Wait()
			var electionCount float64
			for member, count := range c.readElectionCounts() {
				electionCount += count - initialElectionCounts[member]
			}
			c.logVerdicts(b, faultAt)
			logSlowSeconds(b, samples)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(rate, "requests/s")
			b.ReportMetric(electionCount, "leader-changes")
			c.reportSamples(b, samples)
		})
	}
}
