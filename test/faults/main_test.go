// Package faults injects faults into clusters of real processes under load, records
// every request and reply, and checks the history against docs/design/promises.md.
package faults

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/faults/workload"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	seedVariable          = "SHREDSTORE_FAULT_SEED"
	maxReportedViolations = 5
)

func TestMain(m *testing.M) { harness.MainWithMounts(m) }

// run is a cluster under load.
type run struct {
	*harness.Cluster
	*workload.Workload
	t    *testing.T
	seed uint64
	// areSplitsPaused is set by waitDuringSplits.
	areSplitsPaused atomic.Bool
}

func getSeed(t *testing.T) uint64 {
	seed := uint64(rand.Uint32())
	if text := os.Getenv(seedVariable); text != "" {
		var err error
		seed, err = strconv.ParseUint(text, 10, 64)
		harness.RequireNoError(t, err)
	}
	t.Logf("%s=%d", seedVariable, seed)
	return seed
}

// startCluster starts every node of a cluster from harness.New, and writes the trust file.
func startCluster(t *testing.T, cluster *harness.Cluster) {
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	harness.WaitUntil(t, "the trust file is written", func() error { return cluster.WriteClientFiles(t.Context()) })
}

// startRun starts 5 key nodes, 3 gateways and the load. It first passes each node
// to prepareNodes.
func startRun(t *testing.T, storageNodeCount int, prepareNodes ...func(*harness.Node)) *run {
	t.Parallel()
	cluster := harness.New(t, harness.Options{StorageNodeCount: storageNodeCount, GatewayCount: 3, PartitionCount: 8, Partitionable: true})
	r := &run{Cluster: cluster, t: t, seed: getSeed(t)}
	for _, node := range r.ListNodes(wire.AllRoles) {
		for _, prepareNode := range prepareNodes {
			prepareNode(node)
		}
	}
	startCluster(t, cluster)
	r.Workload = workload.Start(t, cluster, r.seed)
	r.WaitForProgress()
	return r
}

// requireValidHistory ends the load and checks the history.
func (r *run) requireValidHistory() {
	r.t.Helper()
	violations := r.Finish()
	for _, violation := range violations[:min(len(violations), maxReportedViolations)] {
		r.t.Errorf("one of %d violations with seed %d:\n%s", len(violations), r.seed, violation)
	}
}

func (r *run) listOtherNodes(roles wire.Role, excluded ...*harness.Node) []*harness.Node {
	return slices.DeleteFunc(r.ListNodes(roles), func(node *harness.Node) bool { return slices.Contains(excluded, node) })
}

func listNames(nodes []*harness.Node) (names []string) {
	harness.ApplyToNodes(nodes, func(node *harness.Node) { names = append(names, node.Name) })
	return names
}
