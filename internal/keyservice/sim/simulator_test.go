package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
)

const (
	tickInterval   = 10 * time.Millisecond
	memberCount    = 5
	partitionCount = 3
	gatewayCount   = 2
	// livenessTimeout is the simulated time within which a wait must end.
	livenessTimeout = 3 * time.Minute
	seedVariable    = "SHREDSTORE_SIM_SEED"
	longRunVariable = "SHREDSTORE_LONG_TESTS"
)

var (
	clusterID = wire.ClusterID{1}
	// treeShape is small, so that users share leaves and ancestors.
	treeShape = keytree.Shape{FanoutBits: 1, Depth: 3}

	errKeyRecovered = errors.New("the key of a user with a receipt is recoverable")
	errDataLost     = errors.New("the key of a live user is lost")
	errStuck        = errors.New("no progress")
	errBroken       = errors.New("a promise is broken")
)

// violation is the panic value that ends a simulation.
type violation struct{ error }

func failSimulation(class error, format string, arguments ...any) {
	panic(violation{fmt.Errorf("%w: %s", class, fmt.Sprintf(format, arguments...))})
}

func requireNoError(err error) {
	if err != nil {
		failSimulation(errBroken, "unexpected error: %v", err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	requireNoError(err)
	return value
}

type simulator struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	isTracing bool
	bug       plantedBug
	// recordsArchive makes leaders propose state.RecordArchive.
	recordsArchive bool
	// comparesHistory leaves a term unverified until its voters or the archive verify it.
	comparesHistory bool
	// mirrors and roundInterval must be set before the first step.
	mirrors       []*mirror
	roundInterval time.Duration

	network        network
	faults         faultInjector
	repository     *memoryRepository
	archive        archive.Archive
	initialMembers []wire.NamedAddress
	nodes          []*node
	gateways       []*gateway
	storage        storageTier
	users          []*user
	oracle         *oracle
	clusterVersion wire.ClusterVersion
	// targetDepth makes leaders deepen the tree until it has that depth.
	targetDepth uint8
	// omitsGrants clears state.ReplaceMember.NeedsGrant.
	omitsGrants bool
	// deadProcesses still have suspended tasks.
	deadProcesses []*process
	// isAdministratorAbsent stops confirmNodes.
	isAdministratorAbsent bool
}

// runSimulation runs scenario on a cluster that has not started, and returns the
// first violation. The seed also determines all cryptographic randomness.
func runSimulation(t *testing.T, seed uint64, bug plantedBug, scenario func(*simulator)) (err error) {
	cryptotest.SetGlobalRandom(t, seed)
	s := &simulator{t: t, random: rand.New(rand.NewPCG(seed, 0)), bug: bug, isTracing: isTracingRun()}
	s.clusterVersion = wire.MaxClusterVersion
	s.repository = &memoryRepository{files: map[string][]byte{}}
	s.archive = archive.Archive{Repository: s.repository, Cluster: clusterID}
	s.storage.fenced = map[wire.StorageID]bool{}
	s.oracle = newOracle(s)
	for index := range memberCount {
		s.initialMembers = append(s.initialMembers, wire.NamedAddress{Name: getNodeName(index)})
	}
	for range memberCount {
		s.addNode()
	}
	for range gatewayCount {
		s.gateways = append(s.gateways, newGateway(s))
	}
	defer func() {
		for _, n := range s.nodes {
			n.killProcess()
		}
		s.stopDeadProcesses()
	}()
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s=%d, at %s: %w", seedVariable, seed, s.now, recovered.error)
		default:
			t.Errorf("%s=%d panicked at %s", seedVariable, seed, s.now)
			panic(recovered)
		}
	}()
	scenario(s)
	return nil
}

func (s *simulator) traceEvent(format string, arguments ...any) {
	if s.isTracing {
		s.t.Logf("%9s %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulator) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func drawElement[Element any](s *simulator, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulator) runStep() {
	s.now += tickInterval
	s.stopDeadProcesses()
	s.deliverMessages()
	for _, n := range s.nodes {
		n.runTick()
	}
	for _, g := range s.gateways {
		g.runTick()
	}
	s.retryUserRequests()
	s.confirmNodes()
	s.oracle.checkGateways()
}

func (s *simulator) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.runStep()
	}
}

func (s *simulator) runUntil(description string, condition func() bool) {
	for deadline := s.now + livenessTimeout; !condition(); s.runStep() {
		if s.now > deadline {
			failSimulation(errStuck, "timeout while waiting until %s; %s", description, s.describeNodes())
		}
	}
}

func (s *simulator) describeNodes() (description string) {
	for _, n := range s.nodes {
		description += fmt.Sprintf("\n%s: replica %s, running %t, last problem: %v", n.name, n.disk.record.Replica, n.replica != nil, n.problem)
	}
	if leader := s.findLeader(); leader != nil {
		_, blocker := leader.logic.DescribeOldestErasure()
		description += fmt.Sprintf("\nleader %s with %v waits for %q", leader.name, leader.listVoters(), blocker)
	}
	return description
}

// findLeader returns the term of the newest leader that has opened the root.
func (s *simulator) findLeader() (newest *term) {
	for _, n := range s.nodes {
		if t := n.getTerm(); t != nil && t.unlocked != nil && (newest == nil || t.logic.Number > newest.logic.Number) {
			newest = t
		}
	}
	return newest
}

func (s *simulator) findNode(id wire.NodeID) *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.id == id })]
}
