// Package scale measures clusters of many storage processes on one machine.
package scale

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// partitionsPerNode gives each node 99 replicas.
	partitionsPerNode = 33
	settlingDuration  = 10 * time.Second
	idleDuration      = 30 * time.Second
	scraperCount      = 16
)

var leaderCountPattern = regexp.MustCompile(`(?m)^shredstore_raft_leaders (\d+)$`)

func TestMain(m *testing.M) { harness.Main(m) }

// BenchmarkIdleCluster reports the time until every partition has a leader,
// after the first start and after all storage nodes were killed, and what an
// idle node costs. Run it with -benchtime 1x.
func BenchmarkIdleCluster(b *testing.B) {
	harness.GetExecutable(b)
	// With more threads each, 1,000 processes exceed the default kernel.pid_max.
	b.Setenv("GOMAXPROCS", "2")
	for _, nodeCount := range []int{100, 300, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			cluster := harness.New(b, harness.Options{StorageNodeCount: nodeCount, PartitionCount: nodeCount * partitionsPerNode})
			keyNodes, storageNodes := cluster.ListNodes(wire.RoleKey), cluster.ListNodes(wire.RoleStorage)
			cluster.StartNodes(keyNodes...)
			b.ReportMetric(measureStart(b, cluster, storageNodes).Seconds(), "start-s")

			time.Sleep(settlingDuration)
			keyBefore, storageBefore := sumUsage(b, keyNodes), sumUsage(b, storageNodes)
			time.Sleep(idleDuration)
			keyAfter, storageAfter := sumUsage(b, keyNodes), sumUsage(b, storageNodes)
			b.ReportMetric((keyAfter.centiseconds-keyBefore.centiseconds)/idleDuration.Seconds(), "key-tier-cpu-%")
			b.ReportMetric((storageAfter.centiseconds-storageBefore.centiseconds)/idleDuration.Seconds()/float64(nodeCount), "cpu-%/node")
			b.ReportMetric(storageAfter.residentMiB/float64(nodeCount), "MiB/node")

			for _, stop := range []func(*harness.Node){(*harness.Node).Pause, (*harness.Node).Kill} {
				for _, node := range storageNodes {
					stop(node)
				}
			}
			b.ReportMetric(measureStart(b, cluster, storageNodes).Seconds(), "restart-s")
		})
	}
}

func measureStart(b *testing.B, cluster *harness.Cluster, nodes []*harness.Node) time.Duration {
	startTime := time.Now()
	cluster.StartNodes(nodes...)
	harness.WaitUntil(b, "every partition has a leader", func() error {
		if actual, expected := countLeaders(nodes), len(nodes)*partitionsPerNode; actual < expected {
			return fmt.Errorf("%d leaders, expected %d", actual, expected)
		}
		return nil
	})
	return time.Since(startTime)
}

func countLeaders(nodes []*harness.Node) int {
	var total atomic.Int64
	var scrapers sync.WaitGroup
	for first := range scraperCount {
		scrapers.Go(func() {
			for index := first; index < len(nodes); index += scraperCount {
				total.Add(scrapeLeaderCount(nodes[index]))
			}
		})
	}
	scrapers.Wait()
	return int(total.Load())
}

// scrapeLeaderCount returns 0 for a node that does not report the metric yet.
func scrapeLeaderCount(node *harness.Node) (count int64) {
	response, err := http.Get(node.MetricsURL + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if match := leaderCountPattern.FindSubmatch(body); match != nil {
		count, _ = strconv.ParseInt(string(match[1]), 10, 64)
	}
	return count
}

type resourceUsage struct{ centiseconds, residentMiB float64 }

func sumUsage(b *testing.B, nodes []*harness.Node) (total resourceUsage) {
	// The field numbers are those of proc_pid_stat(5).
	const userTimeField, systemTimeField, residentPagesField = 14, 15, 24
	for _, node := range nodes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		harness.RequireNoError(b, err)
		getField := func(number int) float64 {
			value, err := strconv.ParseFloat(strings.Fields(string(content))[number-1], 64)
			harness.RequireNoError(b, err)
			return value
		}
		total.centiseconds += getField(userTimeField) + getField(systemTimeField)
		total.residentMiB += getField(residentPagesField) * float64(os.Getpagesize()) / (1 << 20)
	}
	return total
}
