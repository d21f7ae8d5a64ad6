// Package faults injects faults into clusters of real processes under load, records
// every request and reply, and checks the history against docs/design/promises.md.
//
//	go test -timeout 60m ./test/faults
//	SHREDSTORE_LONG_TESTS=1 go test -timeout 3h ./test/faults            # 4 times the faults and clients; over 8 GB of disk
//	SHREDSTORE_FAULT_SEED=123 go test -v -run TestLostDisks ./test/faults
//
// Each test runs five key nodes, three or five storage nodes and three gateways as real processes. Clients on every
// gateway send notes, photos, deletes, listings, conditional writes, copies, multipart uploads, versions, tags,
// presigned URLs and requests for changes, while users are created and erased. No request is retried by the SDK, and
// each is recorded with its reply. At the end every object is read back through restarted gateways.
//
// The tests inject these faults:
//
//   - TestProcessFaults: kill, kill during recovery, pause, overlapping restarts, and a full outage after which only
//     a bare majority returns.
//   - TestNetworkFaults: two-way and one-way partitions of a minority, and changing sets of one-way links.
//   - TestSealStoreFaults: on every key node: seal stores deleted or truncated while it runs, and a flipped bit at
//     rest; a rolling restart with the seal stores unmounted.
//   - TestLostDisks: wiped data directories and seal stores; rollbacks by seconds and by less than a second; a start
//     on empty mounts, then on the original disks.
//   - TestDiskErrors: flipped bits at rest and under a running node; truncated and missing files; failed and torn
//     writes.
//   - TestFullDisks: full disks on a minority, at start, and on all nodes. It is skipped where the kernel forbids
//     user namespaces.
//   - TestMixedFaultsWhileReplicasMove: all but the full disks, while the controller moves replicas; an interrupted
//     drain.
//   - TestBackupsDuringFaults: process faults and lost disks during incremental backups, the last of which is then
//     restored.
//
// A long run has two clusters at a time. To bound its disk usage, it reads back and deletes 15 of 16 prefixes 30 s
// after their last write, and starts a new cluster for each round of backups. SHREDSTORE_UNBOUNDED_DISK=1 does
// neither, which is stricter and can need over 40 GB.
//
// TestLostDisks and TestMixedFaultsWhileReplicasMove run the unmodified binary. The others shrink log segments and
// intervals (testdata/overlay), so that snapshots, compaction and scrubs happen within seconds.
//
// After each fault the cluster must repair itself. During most faults the majority must serve requests, and a bare
// majority must also issue receipts. Package test/faults/history then checks the record:
//
//   - Every body is intact, and every error is one that the API allows.
//   - The operations under each prefix, listings included, are linearizable (porcupine, or an exact search over write
//     orders where that is slow). A lost write breaks this rule. So does a skipped change, because a copy that has
//     caught up with the change feed counts as a listing.
//   - No request that begins after a receipt succeeds, and no live user is reported as missing or erased.
//   - Every accepted erasure stays known and gets a receipt, which verifies and never changes.
//
// TestCheck plants violations of each rule in histories. TestCheckerCatchesMutatedBinary and
// TestCheckerCatchesReadsWithoutQuorum plant seven bugs in the real binary with "go build -overlay".
//
// A failure prints its seed and keeps the history and the logs. The seed fixes the order and parameters of the faults,
// but not elections or the interleaving of requests. Killing a process keeps the page cache, so these tests do not
// check fsync; test/simulation does.
//
// SHREDSTORE_UNBOUNDED_DISK=1 needs at least 18 GB with -parallel 1, and about 30 GB otherwise. On 32 cores
// TestLostDisks then needs over 40 GB, and no such run has finished (journal/independent-check.md).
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
