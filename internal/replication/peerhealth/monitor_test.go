package peerhealth

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	keyNodeCount = 5
	// Each storage node shares partitions with the others of its block of peerBlockSize nodes.
	peerBlockSize = 21
	linkLatency   = time.Millisecond
	// cutLatency, as the result of a latencyFunc, fails the probe as a ping timeout does.
	cutLatency = 400 * time.Millisecond
)

type testNode struct {
	*Monitor
	index int
	role  wire.Role
	// receivedCount counts probes, and verdictCount the warnings that the node has logged.
	receivedCount, verdictCount atomic.Int64
}

func (n *testNode) Write(line []byte) (int, error) {
	n.verdictCount.Add(1)
	return len(line), nil
}

// latencyFunc returns the round-trip time of one probe.
type latencyFunc func(source, destination *testNode) time.Duration

// testCluster connects monitors directly. Node IDs are the indexes in nodes plus one.
type testCluster struct {
	t                                *testing.T
	nodes                            []*testNode
	keyNodes, storageNodes, gateways []*testNode
	getLatency                       atomic.Pointer[latencyFunc]
}

func listIDs(nodes []*testNode) func() []wire.NodeID {
	var ids []wire.NodeID
	for _, node := range nodes {
		ids = append(ids, node.config.Self)
	}
	return func() []wire.NodeID { return ids }
}

func startTestCluster(t *testing.T, storageNodeCount, gatewayCount int) *testCluster {
	c := &testCluster{t: t}
	c.setLatency(func(_, _ *testNode) time.Duration { return linkLatency })
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	addNodes := func(role wire.Role, count int) (added []*testNode) {
		for index := range count {
			node := &testNode{index: index, role: role}
			node.Monitor = NewMonitor(MonitorConfig{
				Self: wire.NodeID(len(c.nodes) + 1), Role: role,
				Logger:         slog.New(slog.NewTextHandler(node, &slog.HandlerOptions{Level: slog.LevelWarn})),
				StartGoroutine: func(task func(context.Context)) { goroutines.Go(func() { task(t.Context()) }) },
				SendProbe: func(ctx context.Context, id wire.NodeID, payload []byte) ([]byte, error) {
					return c.deliverProbe(ctx, node, c.nodes[id-1], payload)
				},
			})
			c.nodes, added = append(c.nodes, node), append(added, node)
		}
		return added
	}
	c.keyNodes, c.storageNodes, c.gateways = addNodes(wire.RoleKey, keyNodeCount), addNodes(wire.RoleStorage, storageNodeCount), addNodes(wire.RoleGateway, gatewayCount)
	listKeyNodes, listStorageNodes := listIDs(c.keyNodes), listIDs(c.storageNodes)
	for _, node := range c.nodes {
		goroutines.Go(func() {
			time.Sleep(rand.N(idleInterval))
			node.Watch(wire.RoleKey, listKeyNodes)
			if first := node.index / peerBlockSize * peerBlockSize; node.role == wire.RoleStorage {
				node.Watch(wire.RoleStorage, listIDs(c.storageNodes[first:min(first+peerBlockSize, storageNodeCount)]))
			} else if node.role == wire.RoleGateway {
				node.Watch(wire.RoleStorage, listStorageNodes)
			}
			for wait.Sleep(t.Context(), steadyInterval) == nil {
				node.NoteActivity()
			}
		})
	}
	time.Sleep(3 * idleInterval)
	return c
}

func (c *testCluster) setLatency(getLatency latencyFunc) { c.getLatency.Store(&getLatency) }

// degradeLinks gives latency to the links for which isAffected is true, in the order of either direction.
func (c *testCluster) degradeLinks(latency time.Duration, isAffected func(a, b *testNode) bool) {
	c.setLatency(func(source, destination *testNode) time.Duration {
		if isAffected(source, destination) || isAffected(destination, source) {
			return latency
		}
		return linkLatency
	})
}

func (c *testCluster) deliverProbe(ctx context.Context, source, destination *testNode, payload []byte) ([]byte, error) {
	latency := (*c.getLatency.Load())(source, destination)
	if latency == cutLatency {
		if !source.GetPeer(destination.config.Self).isSilent() {
			time.Sleep(latency)
		}
		return nil, wire.ErrUnavailable
	}
	time.Sleep(latency / 2)
	destination.receivedCount.Add(1)
	answer, err := destination.AnswerProbe(source.config.Self, source.role, payload)
	if err != nil {
		return nil, err
	}
	return answer, wait.Sleep(ctx, latency/2)
}

// requireBlame waits for timeout, and then requires that culprit, which may be nil, is the only node ever blamed.
func (c *testCluster) requireBlame(culprit *testNode, timeout time.Duration) {
	c.t.Helper()
	isBlamed := func(node *testNode) bool { return node.GetSlowness() != NotSlow || node.GetImpairment() != "" }
	startedAt := time.Now()
	for culprit != nil && !isBlamed(culprit) && time.Since(startedAt) < timeout {
		time.Sleep(10 * time.Millisecond)
	}
	c.t.Logf("waited for %s", time.Since(startedAt))
	time.Sleep(time.Until(startedAt.Add(timeout)))
	for _, node := range c.nodes {
		if node == culprit && !isBlamed(node) || node != culprit && node.verdictCount.Load() > 0 {
			c.t.Errorf("%s node %d: slowness %q, impairment %q, %d verdicts; is the culprit: %t",
				node.role, node.index, node.GetSlowness(), node.GetImpairment(), node.verdictCount.Load(), node == culprit)
		}
	}
}

// testFaults checks that each fault is attributed to its node within timeout, and bounds the probes that a node receives.
func testFaults(t *testing.T, storageNodeCount, gatewayCount int, timeout time.Duration) {
	const delay, maxProbeRate = 300 * time.Millisecond, 600
	selectStorageNode := func(c *testCluster) *testNode { return c.storageNodes[1] }
	selectKeyNode := func(c *testCluster) *testNode { return c.keyNodes[1] }
	selectGateway := func(c *testCluster) *testNode { return c.gateways[1] }
	for _, fault := range []struct {
		name          string
		selectCulprit func(*testCluster) *testNode
		otherRoles    wire.Role
		latency       time.Duration
	}{
		{"delayed storage node", selectStorageNode, wire.AllRoles, delay},
		{"storage node delayed toward gateways", selectStorageNode, wire.RoleGateway, delay},
		{"storage node delayed toward peers", selectStorageNode, wire.RoleStorage, delay},
		{"delayed key node", selectKeyNode, wire.AllRoles, delay},
		{"key node cut from gateways", selectKeyNode, wire.RoleGateway, cutLatency},
		{"delayed gateway", selectGateway, wire.AllRoles, delay},
	} {
		t.Run(fault.name, func(t *testing.T) {
			virtualtime.RunInProcess(t, func(t *testing.T) {
				c := startTestCluster(t, storageNodeCount, gatewayCount)
				for _, node := range c.nodes {
					node.receivedCount.Store(0)
				}
				c.requireBlame(nil, 4*time.Second)
				for _, node := range []*testNode{c.keyNodes[0], c.storageNodes[0]} {
					rate := node.receivedCount.Load() / 4
					if t.Logf("a %s node receives %d probes/s", node.role, rate); rate > maxProbeRate {
						t.Errorf("expected at most %d", maxProbeRate)
					}
				}
				culprit := fault.selectCulprit(c)
				c.degradeLinks(fault.latency, func(a, b *testNode) bool { return a == culprit && b.role&fault.otherRoles != 0 })
				c.requireBlame(culprit, timeout)
			})
		})
	}
}

func TestOnlyTheFaultyNodeIsBlamed(t *testing.T) {
	t.Run("small", func(t *testing.T) { testFaults(t, 3, 2, 2*time.Second) })
	t.Run("large", func(t *testing.T) { testFaults(t, 42, 40, 3*time.Second) })
}

func TestOnlyTheFaultyNodeIsBlamedAmong1805(t *testing.T) {
	if os.Getenv("SHREDSTORE_HEALTH_SCALE") == "" {
		t.Skip("it needs 1 GB and several minutes; set SHREDSTORE_HEALTH_SCALE=1")
	}
	testFaults(t, 600, 1200, 5*time.Second)
}

// The late answers of each round arrive after the prompt ones of a later round.
func TestDelayOfHalfOfTheNodesIsNotTheGateways(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 3)
		c.degradeLinks(330*time.Millisecond, func(a, b *testNode) bool { return a == c.gateways[0] && slices.Contains(c.storageNodes[:2], b) })
		time.Sleep(10 * time.Second)
		if count := c.gateways[0].verdictCount.Load(); count > 0 {
			t.Errorf("the gateway has %d verdicts, expected none", count)
		}
	})
}

func TestOneDelayedLinkBetweenPeersBlamesNeither(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 2)
		c.degradeLinks(time.Second, func(a, b *testNode) bool { return a == c.storageNodes[0] && b == c.storageNodes[1] })
		c.requireBlame(nil, time.Minute)
	})
}

// The latencies of a saturated process vary widely, in the same way for all nodes.
func TestSaturatedClusterBlamesNoNodeInTenMinutes(t *testing.T) {
	const meanLatency = 10 * time.Millisecond
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 6, 3)
		c.setLatency(func(_, _ *testNode) time.Duration { return time.Duration(rand.ExpFloat64() * float64(meanLatency)) })
		c.requireBlame(nil, 10*time.Minute)
	})
}

// Every node stalls at random, and often enough to answer several probes in a row late.
func TestOversubscribedHostsBlameNoNodeInTenMinutes(t *testing.T) {
	const meanLatency = 30 * time.Millisecond
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 3)
		var isStalled sync.Map
		c.setLatency(func(source, destination *testNode) time.Duration {
			latency := time.Duration(rand.ExpFloat64() * float64(meanLatency))
			for _, node := range []*testNode{source, destination} {
				if _, exists := isStalled.Load(node); exists {
					latency += 250 * time.Millisecond
				}
			}
			return latency
		})
		time.Sleep(3 * time.Second)
		for range 100 {
			node := c.nodes[rand.IntN(len(c.nodes))]
			isStalled.Store(node, true)
			time.Sleep(1500 * time.Millisecond)
			isStalled.Delete(node)
			time.Sleep(4500 * time.Millisecond)
		}
		c.requireBlame(nil, 0)
	})
}

func TestLoadExplainsOnlyAFewComplaintsAboutAKeyNode(t *testing.T) {
	const gatewayCount = 12
	for name, test := range map[string]struct {
		role             wire.Role
		complainantCount int
		expected         bool
	}{
		"one gateway cannot reach a key node":          {wire.RoleKey, 1, true},
		"a quarter of the gateways cannot reach one":   {wire.RoleKey, gatewayCount / widespreadComplaintDivisor, false},
		"one gateway cannot reach a partition replica": {wire.RoleStorage, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunInProcess(t, func(t *testing.T) {
				c := startTestCluster(t, 3, gatewayCount)
				culprit := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.role == test.role })]
				c.degradeLinks(cutLatency, func(a, b *testNode) bool {
					return a == culprit && b.role == wire.RoleGateway && b.index < test.complainantCount
				})
				c.requireBlame(culprit, 3*time.Second)
				if actual := culprit.MayBeSlowFromLoad(); actual != test.expected {
					t.Errorf("MayBeSlowFromLoad = %t, expected %t", actual, test.expected)
				}
			})
		})
	}
}

// The ready gateways share more load than they can carry, and the first of them suffers most.
func TestOverloadRemovesAtMostOneOfThreeGateways(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 3)
		isReady := func(gateway *testNode) bool { return gateway.GetImpairment() == "" }
		c.setLatency(func(source, _ *testNode) time.Duration {
			if index := slices.IndexFunc(c.gateways, isReady); index >= 0 && source == c.gateways[index] {
				return 300 * time.Millisecond
			}
			return linkLatency
		})
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			if unready := slices.DeleteFunc(slices.Clone(c.gateways), isReady); len(unready) > 1 {
				t.Fatalf("%d gateways are unready, expected at most 1", len(unready))
			}
		}
	})
}

func TestFailedProbesAddNoRoundTrips(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 3, 2)
		c.degradeLinks(cutLatency, func(a, b *testNode) bool { return a == c.gateways[0] && b == c.storageNodes[0] })
		time.Sleep(2 * time.Second)
		peer := c.gateways[0].GetPeer(c.storageNodes[0].config.Self)
		if shortest, longest := peer.GetRoundTripTime(time.Now()), peer.ExtendTimeout(0, 1, time.Now()); shortest != linkLatency || longest != linkLatency {
			t.Errorf("round trips = %s to %s, expected %s", shortest, longest, linkLatency)
		}
	})
}

func TestRecurringFaultIsHeldEverLonger(t *testing.T) {
	var v verdict
	now := time.Now()
	for _, expected := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second} {
		v.update(SlowForPeers, now)
		if before, after := v.update(NotSlow, now.Add(expected-1)), v.update(NotSlow, now.Add(expected)); before != SlowForPeers || after != NotSlow {
			t.Errorf("slowness = %q just before %s and %q then, expected the verdict to end there", before, expected, after)
		}
		now = now.Add(expected + time.Second)
	}
	now = now.Add(holdResetDuration)
	if v.update(SlowForPeers, now); v.update(NotSlow, now.Add(minHoldDuration)) != NotSlow {
		t.Errorf("the hold time did not return to %s after %s", minHoldDuration, holdResetDuration)
	}
}

func TestOnlyLastingSlowSyncsCount(t *testing.T) {
	meter, now := syncMeter{typical: syncSummary{mean: 2 * time.Millisecond}}, time.Now()
	for index, step := range []struct {
		count    int
		duration time.Duration
		expected bool
	}{
		{1, 2 * time.Second, false}, {100, 20 * time.Millisecond, false}, {10, 50 * time.Millisecond, false},
		{15, 50 * time.Millisecond, true}, {1, time.Millisecond, false},
		{1, 300 * time.Millisecond, false}, {700, time.Millisecond, false}, {1, 300 * time.Millisecond, true}, {4000, time.Millisecond, false},
	} {
		for range step.count {
			now = now.Add(step.duration)
			meter.recordSync(step.duration, now)
			meter.typicalAt = now
		}
		if _, isSlow := meter.assessSyncs(now); isSlow != step.expected {
			t.Errorf("step %d: isSlow = %t, expected %t", index, isSlow, step.expected)
		}
	}
}

func TestSyncStallsAreNotComparedWithOlderFiguresOfPeers(t *testing.T) {
	var meter syncMeter
	now, peers := time.Now(), []syncSummary{{mean: 2 * time.Millisecond}}
	meter.setPeers(peers, now)
	for range 3 {
		now = now.Add(maxCountedSyncStall)
		meter.recordSync(maxCountedSyncStall, now)
	}
	if _, isSlow := meter.assessSyncs(now); isSlow {
		t.Error("the disk is slow before the peers have been probed again")
	}
	meter.setPeers(peers, now)
	if _, isSlow := meter.assessSyncs(now); !isSlow {
		t.Error("the disk is not slow, although the peers have had no stall")
	}
}

func TestRoundTripTimeIsTheShortestAndTimeoutsFollowTheLongest(t *testing.T) {
	var peer Peer
	now := time.Now()
	for _, roundTripTime := range []time.Duration{time.Minute, 700 * time.Millisecond, 900 * time.Millisecond} {
		if actual := peer.GetRoundTripTime(now); actual != 0 {
			t.Errorf("round-trip time = %s with too few samples, expected 0", actual)
		}
		peer.RecordRoundTrip(roundTripTime, now)
	}
	if actual := peer.GetRoundTripTime(now); actual != 700*time.Millisecond {
		t.Errorf("round-trip time = %s, expected 700ms", actual)
	}
	if actual, expected := peer.ExtendTimeout(time.Second, 2, now), time.Second+2*maxRoundTripTime; actual != expected {
		t.Errorf("timeout = %s, expected %s", actual, expected)
	}
	if actual := peer.ExtendTimeout(time.Second, 2, now.Add(2*roundTripLifetime)); actual != time.Second {
		t.Errorf("timeout = %s after the samples have expired, expected 1s", actual)
	}
}

func TestDiskStateIsExchangedWithRelease050(t *testing.T) {
	const encodedLow = 2
	decoded, err := decodeMessage(append(wire.AppendUvarint(nil, uint64(time.Millisecond)), encodedLow))
	if err != nil || decoded.Report != (Report{Disk: DiskLow}) || decoded.voteLifetime != 0 {
		t.Errorf("message = %+v, %v, expected only a low disk", decoded, err)
	}
	decoder := wire.NewDecoder(decoded.encode())
	if latency, code := decoder.Uvarint(), decoder.Byte(); latency != 0 || code != encodedLow {
		t.Errorf("latency = %d and disk code = %d, expected 0 and %d", latency, code, encodedLow)
	}
}

// A leader of that release returns a partition to its preferred leader unless that reports a higher latency than its own.
func TestSlowNodeReportsALatencyToRelease050(t *testing.T) {
	probe := message{Report: Report{Slowness: SlowSyncs}}
	if latency := time.Duration(wire.NewDecoder(probe.encode()).Uvarint()); latency < maxRoundTripTime {
		t.Errorf("latency = %s, expected at least %s", latency, maxRoundTripTime)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add((&message{opinion: opinionSlow, voteLifetime: time.Second, unreachableNodes: []wire.NodeID{1, 2}, hasConnectivity: true}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeMessage(payload)
		if err != nil {
			return
		}
		if again, err := decodeMessage(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("%+v was encoded and decoded as %+v, %v", decoded, again, err)
		}
	})
}

func TestOnlyALastingComplaintOfOneCallerIsDecisive(t *testing.T) {
	const callerCount = 12
	for _, role := range []wire.Role{wire.RoleGateway, wire.RoleStorage} {
		t.Run(role.String(), func(t *testing.T) {
			virtualtime.RunInProcess(t, func(t *testing.T) {
				c := startTestCluster(t, callerCount, callerCount)
				culprit := c.keyNodes[0]
				cutCaller := func(index int) {
					c.degradeLinks(cutLatency, func(a, b *testNode) bool { return a == culprit && b.role == role && b.index == index })
				}
				// Some caller complains most of the time, but none of them for lastingComplaintDuration.
				for index := range callerCount {
					cutCaller(index)
					for deadline := time.Now().Add(lastingComplaintDuration - roundDuration); time.Now().Before(deadline); time.Sleep(roundDuration) {
						if culprit.GetSlowness() != NotSlow && !culprit.MayBeSlowFromLoad() {
							t.Fatalf("MayBeSlowFromLoad = false during short cut %d, expected true", index)
						}
					}
				}
				cutCaller(0)
				// A storage node needs two idle rounds and then several quick ones to complain about a node that is already slow.
				time.Sleep(lastingComplaintDuration + 4*idleInterval)
				if slowness, mayBeLoad := culprit.GetSlowness(), culprit.MayBeSlowFromLoad(); !slowness.IsUnreachable() || mayBeLoad {
					t.Errorf("slowness = %q and MayBeSlowFromLoad = %t during a lasting cut, expected an unreachable node and false", slowness, mayBeLoad)
				}
			})
		})
	}
}

func TestCallerThatWasCutOffComplainsOnlyAfterItsReconnectionTimeout(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		c := startTestCluster(t, 6, 3)
		caller, lastReached := c.storageNodes[0], c.keyNodes[0]
		c.degradeLinks(cutLatency, func(a, _ *testNode) bool { return a == caller })
		time.Sleep(30 * time.Second)
		c.degradeLinks(cutLatency, func(a, b *testNode) bool { return a == caller && b == lastReached })
		if time.Sleep(reconnectionTimeout); lastReached.verdictCount.Load() != 0 {
			t.Errorf("the key node was blamed within %s after the caller's outage", reconnectionTimeout)
		}
		if time.Sleep(4 * idleInterval); lastReached.GetSlowness() != UnreachableFromStorage {
			t.Errorf("slowness = %q during a lasting cut, expected %q", lastReached.GetSlowness(), UnreachableFromStorage)
		}
	})
}
