package simulation

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// After reactionTime no request may fail, and the p99 of the next meteredDuration must be at most maxFaultLatency.
	reactionTime    = 2 * time.Second
	meteredDuration = 10 * time.Second
	maxFaultLatency = 250 * time.Millisecond
	// calmDuration outlasts the verdicts that the start of a cluster may cause.
	calmDuration = 6 * time.Second
)

var grayLayout = layout{gatewayCount: 3, partitionCount: 6}

func newDelayedLink(roundTripTime time.Duration) simnet.Link {
	return simnet.Link{Delay: roundTripTime / 2}
}

func (c *cluster) degradeAllLinks(m *machine, link simnet.Link) {
	c.degradeLinks([]*machine{m}, c.machines, link)
}

func (c *cluster) listNodeStatuses() (statuses []client.NodeStatus) {
	c.waitUntil("the status is known", func() error {
		status, _, err := c.getStatus()
		statuses = status.Nodes
		return err
	})
	return statuses
}

// findBusiestStorageNode returns the node that leads the most partitions.
func (c *cluster) findBusiestStorageNode() *machine {
	return c.getMachine(slices.MaxFunc(c.listNodeStatuses(), func(a, b client.NodeStatus) int { return a.LeaderCount - b.LeaderCount }).Name)
}

func (c *cluster) findKeyLeader() *machine {
	leader, _ := c.findLeaders()
	return leader
}

func (c *cluster) findControllerLeader() *machine {
	_, leader := c.findLeaders()
	return leader
}

// listPartitionMachines returns the replicas of the first partition.
func (c *cluster) listPartitionMachines() (machines []*machine) {
	for _, name := range c.listPartitions()[0].Nodes {
		machines = append(machines, c.getMachine(name))
	}
	return machines
}

func (c *cluster) findFirstGateway() *machine { return c.listMachines(wire.RoleGateway)[0] }

// listZone returns the machines in the zone of member.
func (c *cluster) listZone(member *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.config.Zone != member.config.Zone })
}

func (c *cluster) getLogOffset() int64 { return testutil.RequireValue(c.log.Stat()).Size() }

// requireNoBlame fails the scenario if a node other than culprits has found itself slow or impaired since logOffset.
func (c *cluster) requireNoBlame(logOffset int64, culprits ...*machine) {
	c.t.Helper()
	for line := range strings.Lines(string(testutil.RequireValue(os.ReadFile(c.log.Name()))[logOffset:])) {
		isVerdict := strings.Contains(line, "this node is slow") || strings.Contains(line, "this gateway is impaired")
		if isVerdict && !slices.ContainsFunc(culprits, func(m *machine) bool { return strings.Contains(line, "node="+m.name+" ") }) {
			c.t.Errorf("a healthy node was blamed: %s", line)
		}
	}
}

// measureFault calls inject under metered load, and checks what clients see and that only the returned machines are blamed.
func (c *cluster) measureFault(inject func() (culprits []*machine)) *latencyMeter {
	meter := c.startLatencyMeter()
	time.Sleep(calmDuration)
	logOffset := c.getLogOffset()
	culprits := inject()
	injectedAt := time.Now()
	c.logEvent("the fault of %v has begun", culprits)
	time.Sleep(reactionTime + meteredDuration)
	meter.stop()
	meter.requireService(injectedAt.Add(reactionTime), meteredDuration, maxFaultLatency)
	c.requireNoBlame(logOffset, culprits...)
	return meter
}

// simulateGrayFault checks that the faulty node leads nothing, that `status` names it, and that its verdict ends with the fault.
func simulateGrayFault(t *testing.T, findCulprit func(*cluster) *machine, inject func(*cluster, *machine)) {
	simulate(t, grayLayout, func(c *cluster) {
		var culprit *machine
		c.measureFault(func() []*machine {
			culprit = findCulprit(c)
			inject(c, culprit)
			return []*machine{culprit}
		})
		if keyLeader, controllerLeader := c.findLeaders(); culprit == keyLeader || culprit == controllerLeader {
			c.t.Errorf("%s leads the key service and %s the controller, expected others than %s", keyLeader, controllerLeader, culprit)
		}
		getStatus := func() client.NodeStatus {
			statuses := c.listNodeStatuses()
			return statuses[slices.IndexFunc(statuses, func(node client.NodeStatus) bool { return node.Name == culprit.name })]
		}
		if status := getStatus(); status.Slowness == "" || status.LeaderCount > 0 {
			c.t.Errorf("status = %+v, expected a slow node without leaderships", status)
		}
		c.requireProgress()
		c.endFaults()
		c.waitUntil("the node has recovered", func() error {
			if status := getStatus(); status.Slowness != "" || culprit.role == wire.RoleStorage && status.LeaderCount == 0 {
				return fmt.Errorf("status = %+v", status)
			}
			return nil
		})
	})
}

func delayAllLinks(roundTripTime time.Duration) func(*cluster, *machine) {
	return func(c *cluster, m *machine) { c.degradeAllLinks(m, newDelayedLink(roundTripTime)) }
}

func degradeLinksToRole(role wire.Role, link simnet.Link) func(*cluster, *machine) {
	return func(c *cluster, m *machine) { c.degradeLinks([]*machine{m}, c.listMachines(role), link) }
}

func degradeLinkToFirstGateway(link simnet.Link) func(*cluster, *machine) {
	return func(c *cluster, m *machine) { c.degradeLinks([]*machine{m}, []*machine{c.findFirstGateway()}, link) }
}

func starveNode(c *cluster, m *machine) { c.starve(m, 30*time.Millisecond, 300*time.Millisecond) }

func slowSyncs(_ *cluster, m *machine) { m.setSyncDelay(50 * time.Millisecond) }

// stallSyncs makes the syncs of m wait during the first 400 ms of every 700.
func stallSyncs(_ *cluster, m *machine) {
	const stallDuration, period = 400 * time.Millisecond, 700 * time.Millisecond
	startedAt := time.Now()
	m.disk.UpdateCondition(func(condition *simdisk.Condition) {
		condition.ObserveSync = func(string) { time.Sleep(stallDuration - time.Since(startedAt)%period) }
	})
}

func losePackets(c *cluster, m *machine) { c.degradeAllLinks(m, simnet.Link{LossPercent: 5}) }

func TestDelayedKeyLeaderHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findKeyLeader, delayAllLinks(500*time.Millisecond))
}

func TestStarvedKeyLeaderHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findKeyLeader, starveNode)
}

func TestKeyLeaderWithSlowSyncsHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findKeyLeader, slowSyncs)
}

func TestKeyLeaderThatOneGatewayCannotReachHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findKeyLeader, degradeLinkToFirstGateway(simnet.Link{IsCut: true}))
}

func TestControllerLeaderThatStorageCannotReachHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findControllerLeader, degradeLinksToRole(wire.RoleStorage, simnet.Link{IsCut: true}))
}

func TestControllerLeaderThatOneGatewayCannotReachHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findControllerLeader, degradeLinkToFirstGateway(simnet.Link{IsCut: true}))
}

func TestStarvedStorageNodeHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, starveNode)
}

func TestStorageNodeWithSlowSyncsHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, slowSyncs)
}

func TestStorageNodeWithAStallingDiskHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, stallSyncs)
}

func TestStorageNodeDelayedBy100MillisecondsHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, delayAllLinks(100*time.Millisecond))
}

func TestStorageNodeDelayedBy500MillisecondsHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, delayAllLinks(500*time.Millisecond))
}

func TestLossyStorageNodeHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, losePackets)
}

func TestStorageNodeDelayedOnlyTowardGatewaysHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, degradeLinksToRole(wire.RoleGateway, newDelayedLink(300*time.Millisecond)))
}

func TestStorageNodeDelayedOnlyTowardItsPeersHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, degradeLinksToRole(wire.RoleStorage, newDelayedLink(300*time.Millisecond)))
}

func TestStorageNodeDelayedTowardOneGatewayHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, degradeLinkToFirstGateway(newDelayedLink(300*time.Millisecond)))
}

func TestStorageNodeThatOneGatewayCannotReachHandsOver(t *testing.T) {
	simulateGrayFault(t, (*cluster).findBusiestStorageNode, degradeLinkToFirstGateway(simnet.Link{IsCut: true}))
}

func TestReplicaThatBothGatewaysReachTakesOver(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		c.measureFault(func() []*machine {
			culprits := c.shuffleMachines(wire.RoleStorage)[:2]
			for index, culprit := range culprits {
				c.cutLinks([]*machine{culprit}, c.listMachines(wire.RoleGateway)[index:index+1])
			}
			return culprits
		})
	})
}

// The new replica receives no snapshot, so the move lasts for the whole fault.
func TestLeaderThatOneGatewayCannotReachHandsOverDuringAMove(t *testing.T) {
	simulate(t, layout{storageNodeCount: 4, gatewayCount: 3, partitionCount: 1}, func(c *cluster) {
		replicas, culprit := c.listPartitionMachines(), c.findBusiestStorageNode()
		destination := c.listOthers(wire.RoleStorage, replicas...)[0]
		c.setLinks(replicas, []*machine{destination}, simnet.Link{IsCut: true})
		drained := replicas[slices.IndexFunc(replicas, func(m *machine) bool { return m.config.Zone == destination.config.Zone })]
		testutil.RequireValue(c.admin.DrainNode(c.t.Context(), client.DrainRequest{Node: drained.name}))
		c.measureFault(func() []*machine {
			degradeLinkToFirstGateway(simnet.Link{IsCut: true})(c, culprit)
			return []*machine{culprit, destination}
		})
		if partition := c.listPartitions()[0]; partition.State != "moving" {
			c.t.Errorf("partition state = %q, expected the move to outlast the fault", partition.State)
		}
	})
}

// simulateImpairedGateway checks that the load balancer removes that gateway once, and no other.
func simulateImpairedGateway(t *testing.T, inject func(*cluster, *machine)) {
	simulateImpairedGatewayIn(t, grayLayout, inject)
}

func simulateImpairedGatewayIn(t *testing.T, layout layout, inject func(*cluster, *machine)) {
	simulate(t, layout, func(c *cluster) {
		meter := c.measureFault(func() []*machine {
			inject(c, c.findFirstGateway())
			return []*machine{c.findFirstGateway()}
		})
		if count := meter.removalCount.Load(); count != 1 || !meter.isRemoved[0].Load() {
			c.t.Errorf("the load balancer removed gateways %d times, expected one lasting removal of the first", count)
		}
		logOffset := c.getLogOffset()
		c.endFaults()
		c.waitForRepair()
		c.requireNoBlame(logOffset)
	})
}

func TestGatewayWithoutStorageIsRemoved(t *testing.T) {
	simulateImpairedGateway(t, degradeLinksToRole(wire.RoleStorage, simnet.Link{IsCut: true}))
}

func TestKnownIssueRequestInACutOffGatewayFailsLate(t *testing.T) {
	const maxDuration = 5 * time.Second
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.load.StopLoad()
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "halina"))
		options := c.newS3Client(0).Options()
		options.Retryer = aws.NopRetryer{}
		s3Client := harness.S3Client{Client: s3.New(options)}
		time.Sleep(calmDuration)
		c.cutLinks([]*machine{c.findFirstGateway()}, c.listMachines(wire.RoleStorage))
		startedAt := time.Now()
		if _, err := s3Client.Get(c.t.Context(), "halina", "note"); harness.GetErrorCode(err) != "ServiceUnavailable" {
			c.t.Fatalf("error = %v, expected ServiceUnavailable", err)
		}
		duration := time.Since(startedAt)
		testutil.ExpectKnownIssue(c.t, "K61", duration > maxDuration, "the request failed after %s, expected at most %s", duration, maxDuration)
	})
}

func TestGatewayWithoutKeyNodesIsRemoved(t *testing.T) {
	simulateImpairedGateway(t, degradeLinksToRole(wire.RoleKey, simnet.Link{IsCut: true}))
}

// In manyNodeLayout, the replicas of one partition are a third of the storage nodes.
var manyNodeLayout = layout{storageNodeCount: 9, gatewayCount: 3, partitionCount: 9}

func TestGatewayWithoutOnePartitionIsRemoved(t *testing.T) {
	simulateImpairedGatewayIn(t, manyNodeLayout, func(c *cluster, gateway *machine) {
		c.cutLinks([]*machine{gateway}, c.listPartitionMachines())
	})
}

func TestGatewaysThatAllLoseOnePartitionStayInService(t *testing.T) {
	simulate(t, layout{storageNodeCount: 12, gatewayCount: 3, partitionCount: 12}, func(c *cluster) {
		meter, replicas := c.startLatencyMeter(), c.listPartitionMachines()
		for _, inject := range []func(){
			func() { c.cutLinks(c.listMachines(wire.RoleGateway), replicas) },
			func() { forEach(replicas, (*machine).losePower) },
		} {
			c.sleepUpTo(time.Second)
			inject()
			time.Sleep(calmDuration)
			c.endFaults()
			c.waitForRepair()
		}
		meter.stop()
		if count := meter.removalCount.Load(); count > 0 {
			c.t.Errorf("the load balancer removed gateways %d times, expected 0", count)
		}
	})
}

func TestDelayedGatewayIsRemoved(t *testing.T) {
	simulateImpairedGateway(t, delayAllLinks(300*time.Millisecond))
}

func TestStarvedGatewayIsRemoved(t *testing.T) { simulateImpairedGateway(t, starveNode) }

func TestLossyGatewayIsRemoved(t *testing.T) { simulateImpairedGateway(t, losePackets) }

func TestGatewayOfAnIsolatedZoneIsRemoved(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		var zone []*machine
		c.measureFault(func() []*machine {
			zone = c.listZone(c.findKeyLeader())
			c.isolate(zone...)
			return zone
		})
		logOffset := c.getLogOffset()
		c.endFaults()
		c.waitForRepair()
		c.requireNoBlame(logOffset, zone...)
	})
}

// The zone has half of the storage nodes, so to its own gateway the other half seems slow.
func TestZoneThatReturnsDelaysNoRequest(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		zone := c.listZone(c.findKeyLeader())
		c.isolate(zone...)
		time.Sleep(meteredDuration)
		meter := c.startLatencyMeter()
		time.Sleep(calmDuration)
		c.endFaults()
		returnedAt := time.Now()
		time.Sleep(2 * meteredDuration)
		meter.stop()
		meter.requireService(returnedAt, 2*meteredDuration, maxFaultLatency)
		if err := c.checkReady(zone); err != nil {
			c.t.Errorf("%s after its return, the zone is not ready: %v", 2*meteredDuration, err)
		}
	})
}

func TestDelayedZoneBlamesNoOtherZone(t *testing.T) {
	simulate(t, layout{storageNodeCount: 4, gatewayCount: 3, partitionCount: 8}, func(c *cluster) {
		c.measureFault(func() []*machine {
			zone := c.listZone(c.findFirstGateway())
			c.degradeLinks(zone, c.listOthers(wire.AllRoles, zone...), newDelayedLink(300*time.Millisecond))
			return zone
		})
	})
}

func TestStarvedNodeAmongManyHandsOver(t *testing.T) {
	simulate(t, layout{storageNodeCount: 12, gatewayCount: 3, partitionCount: 12}, func(c *cluster) {
		c.measureFault(func() []*machine {
			culprit := c.findBusiestStorageNode()
			starveNode(c, culprit)
			return []*machine{culprit}
		})
	})
}

func TestNodeAmongManyThatOneGatewayCannotReachHandsOver(t *testing.T) {
	simulate(t, layout{storageNodeCount: 12, gatewayCount: 3, partitionCount: 12}, func(c *cluster) {
		c.measureFault(func() []*machine {
			culprit := c.findBusiestStorageNode()
			degradeLinkToFirstGateway(simnet.Link{IsCut: true})(c, culprit)
			return []*machine{culprit}
		})
	})
}

func TestGatewaysThatSufferAlikeStayInService(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		meter := c.startLatencyMeter()
		storageNodes, gateways := c.listMachines(wire.RoleStorage), c.listMachines(wire.RoleGateway)
		for index, inject := range []func(){
			func() { forEach(storageNodes[:2], (*machine).kill) },
			func() { forEach(storageNodes, (*machine).losePower) },
			func() { forEach(c.listMachines(wire.RoleKey)[:3], (*machine).losePower) },
			func() { c.cutLinks(gateways, storageNodes) },
			func() { c.degradeLinks(gateways, c.machines, newDelayedLink(400*time.Millisecond)) },
		} {
			c.sleepUpTo(time.Second)
			c.logEvent("fault %d begins", index)
			inject()
			time.Sleep(calmDuration)
			c.logEvent("fault %d ends", index)
			c.endFaults()
			c.waitForRepair()
		}
		meter.stop()
		if count := meter.removalCount.Load(); count > 0 {
			c.t.Errorf("the load balancer removed gateways %d times, expected 0", count)
		}
	})
}

func TestShortPausesAndDistantZonesBlameNoNode(t *testing.T) {
	simulate(t, grayLayout, func(c *cluster) {
		time.Sleep(calmDuration)
		logOffset := c.getLogOffset()
		for _, m := range c.machines {
			c.setLinks([]*machine{m}, c.listOthers(wire.AllRoles, c.listZone(m)...), newDelayedLink(60*time.Millisecond))
		}
		for _, m := range c.shuffleMachines(wire.AllRoles) {
			time.Sleep(2 * time.Second)
			m.pause(250 * time.Millisecond)
		}
		time.Sleep(reactionTime)
		c.requireNoBlame(logOffset)
	})
}

// The round trip exceeds every initial timeout of pings, elections and the key leader's lease.
func TestDelayOfAllLinksDegradesServiceWithoutStoppingIt(t *testing.T) {
	const roundTripTime, adaptationTime = 800 * time.Millisecond, 15 * time.Second
	simulate(t, grayLayout, func(c *cluster) {
		meter := c.startLatencyMeter()
		leader := c.findKeyLeader()
		c.degradeLinks(c.machines, c.machines, newDelayedLink(roundTripTime))
		time.Sleep(adaptationTime)
		adaptedAt := time.Now()
		time.Sleep(meteredDuration)
		meter.stop()
		meter.requireService(adaptedAt, meteredDuration, 10*roundTripTime)
		leader.losePower()
		c.listMachines(wire.RoleStorage)[0].losePower()
		c.requireProgress()
	})
}
