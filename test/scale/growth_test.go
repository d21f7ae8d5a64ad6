package scale

import (
	"bytes"
	"fmt"
	"math"
	"os/exec"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkGrowth adds storage nodes to a cluster of three under a checked load, and
// reports how far the worst node ends from the mean bytes and load of the records.
// The limit on requests stands for small nodes, so that one machine can outgrow three.
func BenchmarkGrowth(b *testing.B) {
	const finalNodeCount, requestsPerSecond, nodeRequestsPerSecond, duration = 15, 6000, 850, 4 * time.Minute
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3, GatewayCount: 2})
	cluster.RunCLI("policy", "--partition-requests-per-second", fmt.Sprint(nodeRequestsPerSecond), "--partition-bytes", fmt.Sprint(64<<20))
	load := exec.CommandContext(b.Context(), cluster.Executable, "bench", "--rate", fmt.Sprint(requestsPerSecond), "--duration", duration.String(),
		"--users", "50000", "--zipf-exponent", "0.9", "--max-user-rate", "20", "--read-fraction", "0.5", "--erasure-rate", "5")
	var output bytes.Buffer
	load.Env, load.Stdout, load.Stderr = cluster.NewCommand(cluster.Executable).Env, &output, &output
	harness.RequireNoError(b, load.Start())
	for len(cluster.ListNodes(wire.RoleStorage)) < finalNodeCount {
		time.Sleep(duration / 8)
		cluster.StartNodes(cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleStorage), cluster.AddNode(wire.RoleStorage))
	}
	time.Sleep(duration/2 - 10*time.Second)
	partitions, sizes, loads := cluster.ListPartitions(), map[string]float64{}, map[string]float64{}
	for _, partition := range partitions {
		loads[partition.PreferredLeader] += partition.ReadsPerSecond
		for _, node := range partition.Nodes {
			if loads[node] += partition.WritesPerSecond; partition.SizeBytes != nil {
				sizes[node] += float64(*partition.SizeBytes)
			}
		}
	}
	if err := load.Wait(); err != nil {
		b.Errorf("bench: %v", err)
	}
	b.Log(output.String())
	b.ReportMetric(float64(len(partitions)), "partitions")
	b.ReportMetric(float64(len(loads)), "record-nodes")
	b.ReportMetric(measureImbalancePercent(sizes), "%-bytes")
	b.ReportMetric(measureImbalancePercent(loads), "%-load")
}

func measureImbalancePercent(amounts map[string]float64) (percent float64) {
	var total float64
	for _, amount := range amounts {
		total += amount
	}
	for _, amount := range amounts {
		percent = max(percent, 100*math.Abs(amount*float64(len(amounts))/total-1))
	}
	return percent
}
