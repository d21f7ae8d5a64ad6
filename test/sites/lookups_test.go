package sites

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkKeyLookups reports the share of requests that wait for a key lookup, on 16
// gateways. A small cache holds a tenth of the users, as the default does of 40 million.
// Each session has as many requests as in the app workload at 125,000 requests/s.
func BenchmarkKeyLookups(b *testing.B) {
	const (
		setupTimeout = 30 * time.Second
		duration     = 45 * time.Second
		warmup       = 15 * time.Second
		workload     = "bench --workload app --users 20000 --sessions 320 --rate 2000 --erasure-rate 10 --signup-rate 2 " +
			"--photo-rate 0 --photo-read-rate 0 --read-back 1000 --connections 256"
	)
	roundRobin := []string{"balance hash var(txn.bucket)", "balance roundrobin"}
	for _, variant := range []struct {
		name, cacheUsers string
		replacements     []string
	}{
		{"round-robin", "2000", roundRobin},
		{"large-cache", "40000", roundRobin},
		{"by-bucket", "2000", nil},
		{"factor-300", "2000", []string{"hash-balance-factor 150", "hash-balance-factor 300"}},
		{"unbounded", "2000", []string{"hash-balance-factor 150", ""}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			cluster := startBalancer(startRoutedCluster(b, 16, "--key-cache-users="+variant.cacheUsers), variant.replacements...)
			startTime := time.Now().Add(setupTimeout).Truncate(time.Second)
			command := cluster.NewCommand(cluster.Executable,
				append(strings.Fields(workload), "--duration", duration.String(), "--start-at", startTime.Format(time.RFC3339))...)
			command.Env = append(command.Env, "SHREDSTORE_ENDPOINTS=https://"+cluster.address)
			var output bytes.Buffer
			command.Stdout, command.Stderr = &output, &output
			harness.RequireNoError(b, command.Start())
			readCounts := func(at time.Time) (missCount float64, requestCounts []float64) {
				time.Sleep(time.Until(at))
				for _, gateway := range cluster.ListNodes(wire.RoleGateway) {
					gatewayMissCount := gateway.ReadMetric(cacheMissesMetric)
					missCount, requestCounts = missCount+gatewayMissCount, append(requestCounts, gatewayMissCount+gateway.ReadMetric(cacheHitsMetric))
				}
				return missCount, requestCounts
			}
			firstMissCount, firstCounts := readCounts(startTime.Add(warmup))
			lastMissCount, requestCounts := readCounts(startTime.Add(duration - time.Second))
			err := command.Wait()
			b.Log(output.String())
			harness.RequireNoError(b, err)
			var requestCount float64
			for index := range requestCounts {
				requestCounts[index] -= firstCounts[index]
				requestCount += requestCounts[index]
			}
			b.ReportMetric(100*(lastMissCount-firstMissCount)/requestCount, "lookup-percent")
			b.ReportMetric(slices.Max(requestCounts)*float64(len(requestCounts))/requestCount, "busiest/mean")
			b.ReportMetric(requestCount, "requests")
		})
	}
}
