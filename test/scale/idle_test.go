// Package scale measures clusters of many storage processes on one machine.
package scale

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/devcluster"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// partitionsPerNode gives each node 90 replicas.
	partitionsPerNode = 30
	basePort          = 21000
	settlingDuration  = 8 * time.Second
	idleDuration      = 10 * time.Second
)

func TestMain(m *testing.M) { harness.Main(m) }

// BenchmarkIdleCluster reports the time until every replica has caught up with a
// leader, after the first start and after all processes were killed, and what
// idle nodes cost. Run it with -benchtime 1x.
func BenchmarkIdleCluster(b *testing.B) {
	executable := harness.GetExecutable(b)
	// With more threads each, 1,000 processes exceed the default kernel.pid_max.
	b.Setenv("GOMAXPROCS", "2")
	for _, nodeCount := range []int{100, 300, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			layout, err := devcluster.Prepare(devcluster.Options{
				Directory: b.TempDir(), SealDirectory: b.TempDir(), Executable: executable, GetAddresses: devcluster.AssignConsecutivePorts(basePort),
				StorageNodeCount: nodeCount, PartitionCount: nodeCount * partitionsPerNode,
			})
			harness.RequireNoError(b, err)
			processes := measureStart(b, layout, "start-s")
			measureIdleCost(b, layout, processes)
			killProcesses(processes)
			measureStart(b, layout, "restart-s")
		})
	}
}

func killProcesses(processes []*devcluster.Process) {
	for _, process := range processes {
		process.Signal(syscall.SIGKILL)
	}
	for _, process := range processes {
		process.Kill()
	}
}

func measureStart(b *testing.B, layout *devcluster.Layout, unit string) (processes []*devcluster.Process) {
	b.Cleanup(func() { killProcesses(processes) })
	startTime := time.Now()
	for _, spec := range layout.ListNodes() {
		process, err := devcluster.StartProcess(spec)
		harness.RequireNoError(b, err)
		processes = append(processes, process)
	}
	waitUntilHealthy(b, layout)
	b.ReportMetric(time.Since(startTime).Seconds(), unit)
	return processes
}

func waitUntilHealthy(b *testing.B, layout *devcluster.Layout) (status client.ClusterStatus) {
	cluster, err := layout.NewClient()
	harness.RequireNoError(b, err)
	defer cluster.Close()
	harness.WaitUntil(b, "every replica is healthy", func() error {
		if status, err = cluster.GetStatus(b.Context()); err == nil && status.Partitions.UnderReplicated > 0 {
			return fmt.Errorf("partitions = %+v", status.Partitions)
		}
		return err
	})
	return status
}

func measureIdleCost(b *testing.B, layout *devcluster.Layout, processes []*devcluster.Process) {
	time.Sleep(settlingDuration)
	leaderName := waitUntilHealthy(b, layout).ControllerLeader
	var leader, storage []*devcluster.Process
	for _, process := range processes {
		if process.Name == leaderName {
			leader = append(leader, process)
		} else if process.Role == wire.RoleStorage.String() {
			storage = append(storage, process)
		}
	}
	leaderBefore, storageBefore := sumUsage(b, leader), sumUsage(b, storage)
	time.Sleep(idleDuration)
	leaderAfter, storageAfter := sumUsage(b, leader), sumUsage(b, storage)
	b.ReportMetric((leaderAfter.centiseconds-leaderBefore.centiseconds)/idleDuration.Seconds(), "controller-cpu-%")
	b.ReportMetric((storageAfter.centiseconds-storageBefore.centiseconds)/idleDuration.Seconds()/float64(len(storage)), "cpu-%/node")
	b.ReportMetric(storageAfter.residentMiB/float64(len(storage)), "MiB/node")
}

type resourceUsage struct{ centiseconds, residentMiB float64 }

func sumUsage(b *testing.B, nodes []*devcluster.Process) (total resourceUsage) {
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
