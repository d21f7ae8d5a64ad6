package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	writerCount       = 8
	writesPerPhoto    = 100
	writesPerErasure  = 20
	writesPerProgress = 200
	writeInterval     = 5 * time.Millisecond
)

// workload writes new objects and requests erasures until it is stopped.
type workload struct {
	t        *testing.T
	cluster  *harness.Cluster
	cancel   context.CancelFunc
	writers  sync.WaitGroup
	balancer *loadBalancer

	mu       sync.Mutex
	objects  []object
	erasures []string
	failures []error
}

func startWorkload(t *testing.T, cluster *harness.Cluster) *workload {
	ctx, cancel := context.WithCancel(t.Context())
	w := &workload{t: t, cluster: cluster, cancel: cancel, balancer: startLoadBalancer(t, cluster)}
	t.Cleanup(w.stop)
	for writerIndex := range writerCount {
		userID := fmt.Sprint("writer-", writerIndex)
		cluster.CreateUsers(userID)
		w.writers.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				w.runStep(w.balancer.selectClient(writerIndex), userID, sequence)
				time.Sleep(writeInterval)
			}
		})
	}
	return w
}

func (w *workload) runStep(client harness.S3Client, userID string, sequence int) {
	written := object{userID, fmt.Sprint("object-", sequence), noteBytes}
	if sequence%writesPerPhoto == 1 {
		written.size = photoBytes
	}
	recordOutcome(w, &w.objects, written, written.put(w.t, client))
	if sequence%writesPerErasure == 0 {
		closedID := fmt.Sprint(userID, "-closed-", sequence)
		_, err := w.cluster.Client.CreateUsers(w.t.Context(), closedID)
		if err == nil {
			_, err = w.cluster.Client.RequestErasures(w.t.Context(), closedID)
		}
		recordOutcome(w, &w.erasures, closedID, err)
	}
}

func recordOutcome[T any](w *workload, acknowledged *[]T, item T, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failures = append(w.failures, err)
	} else {
		*acknowledged = append(*acknowledged, item)
	}
}

func (w *workload) countObjects() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.objects)
}

func (w *workload) waitForProgress() {
	w.t.Helper()
	target := w.countObjects() + writesPerProgress
	harness.WaitUntil(w.t, "more writes are acknowledged", func() error {
		if count := w.countObjects(); count < target {
			return fmt.Errorf("%d of %d writes", count, target)
		}
		return nil
	})
}

func (w *workload) stop() {
	w.cancel()
	w.writers.Wait()
}

func (w *workload) assertAcknowledgedSurvived() {
	w.t.Helper()
	client := w.cluster.NewS3Client(0)
	var checks errgroup.Group
	checks.SetLimit(writerCount)
	for _, written := range w.objects {
		checks.Go(func() error { return written.check(w.t, client) })
	}
	harness.RequireNoError(w.t, checks.Wait())
	w.cluster.WaitForReceipts(w.erasures...)
	w.t.Logf("checked %d writes and %d erasures; %d requests failed", len(w.objects), len(w.erasures), len(w.failures))
}

func TestAcknowledgedRequestsSurviveKills(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	keyNodes, storageNodes := cluster.ListNodes(wire.RoleKey), cluster.ListNodes(wire.RoleStorage)
	load := startWorkload(t, cluster)
	for first := range keyNodes {
		for second := range first {
			load.waitForProgress()
			minority := []*harness.Node{keyNodes[first], keyNodes[second], storageNodes[(first+second)%len(storageNodes)]}
			for _, node := range minority {
				node.Kill()
			}
			load.waitForProgress()
			cluster.StartNodes(minority...)
		}
	}
	load.waitForProgress()
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		node.Kill()
	}
	cluster.StartNodes(cluster.ListNodes(wire.AllRoles)...)
	load.waitForProgress()
	load.stop()
	load.assertAcknowledgedSurvived()
}

func (w *workload) stopAndAssertNoFailure() {
	w.waitForProgress()
	w.stop()
	if len(w.failures) > 0 {
		w.t.Errorf("%d requests failed without client retries; the first: %v", len(w.failures), w.failures[0])
	}
	w.assertAcknowledgedSurvived()
}

func (w *workload) stopNodeSafely(node *harness.Node) {
	w.balancer.isRerouting.Store(slices.Contains(w.cluster.ListNodes(wire.RoleGateway), node))
	harness.WaitUntil(w.t, node.Name+" is safe to stop", func() error {
		if result := w.cluster.TryCLI("node", "safe-to-stop", node.Name); result.ExitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	node.Stop()
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--drain-delay", "3s"}}})
	load := startWorkload(t, cluster)
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		load.waitForProgress()
		load.stopNodeSafely(node)
		cluster.StartNodes(node)
	}
	load.stopAndAssertNoFailure()
}
