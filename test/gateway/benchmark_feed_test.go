package gateway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// measureProcessorTime returns the CPU time that the nodes with roles use during run, from the scheduler's counters.
func measureProcessorTime(cluster *harness.Cluster, roles wire.Role, run func()) time.Duration {
	readTotal := func() (total time.Duration) {
		for _, node := range cluster.ListNodes(roles) {
			for _, path := range testutil.RequireValue(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", node.PID))) {
				var used time.Duration
				content, _ := os.ReadFile(path) // A thread that has ended counts as zero.
				_, _ = fmt.Sscan(string(content), &used)
				total += used
			}
		}
		return total
	}
	before := readTotal()
	run()
	return readTotal() - before
}

func reportMilliseconds(b *testing.B, name string, duration time.Duration) {
	b.ReportMetric(duration.Seconds()*1000, "ms/"+name)
}

func newFeedClient(cluster *harness.Cluster) *client.Client {
	return testutil.RequireValue(client.New(client.Config{
		Endpoints: cluster.ListEndpoints()[1:], AccessKeyID: cluster.AccessKey.ID, SecretAccessKey: cluster.AccessKey.Secret, AttemptTimeout: 10 * time.Minute,
	}))
}

// BenchmarkFeedOfLargeUser reads 20 changes among 200,000 objects, after a restart of the storage nodes: once through
// each of several new gateways, and then repeatedly. The CPU times include what the nodes do anyway. Run it with -benchtime=1x.
func BenchmarkFeedOfLargeUser(b *testing.B) {
	const objectCount, changeCount, restartCount, requestCount = 200_000, 20, 9, 500
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3})
	t, api, ctx, body := newBucketTest(b, cluster), newFeedClient(cluster), b.Context(), generateBody(1<<10)
	writer := cluster.NewS3Client(0)
	writeNotes := func(count int) {
		t.runConcurrently(count, func(index int) error { return writer.Put(ctx, *t.bucket, fmt.Sprint("notes/", index), body) })
	}
	writeNotes(objectCount)
	device := &harness.Device{UserID: *t.bucket}
	timeOperation(b, "first-sync", 1, func() { t.requireSuccess(device.Synchronize(ctx, api)) })
	writeNotes(changeCount)
	restarted := cluster.ListNodes(wire.RoleStorage)
	for _, node := range restarted {
		node.Stop()
	}
	cluster.StartNodes(restarted...)
	time.Sleep(10 * time.Second) // The first reclamation pass builds the zone maps.
	readChanges := func() {
		if page := testutil.RequireValue(api.ListChanges(ctx, *t.bucket, device.Request)); len(page.Changes) != changeCount || page.HasMore {
			b.Fatalf("the page has %d changes and HasMore = %v, expected all %d", len(page.Changes), page.HasMore, changeCount)
		}
	}
	var gatewayTimes, storageTimes []time.Duration
	for range restartCount {
		gateway := cluster.ListNodes(wire.RoleGateway)[1]
		gateway.Stop()
		cluster.StartNodes(gateway)
		// Other users' requests open the connections, so that the measured one includes no TLS handshake.
		for range 32 {
			t.requireSuccess(api.ListChanges(ctx, *newBucketTest(b, cluster).bucket, client.ChangesRequest{}))
		}
		time.Sleep(time.Second)
		gatewayTimes = append(gatewayTimes, measureProcessorTime(cluster, wire.RoleGateway, func() {
			storageTimes = append(storageTimes, measureProcessorTime(cluster, wire.RoleStorage, readChanges))
		}))
	}
	b.Logf("CPU times of the first requests: gateways %v, storage nodes %v", gatewayTimes, storageTimes)
	var storageTime time.Duration
	gatewayTime := measureProcessorTime(cluster, wire.RoleGateway, func() {
		storageTime = measureProcessorTime(cluster, wire.RoleStorage, func() { timeOperation(b, "request", requestCount, readChanges) })
	})
	reportMilliseconds(b, "gateway-cpu", gatewayTime/requestCount)
	reportMilliseconds(b, "storage-cpu", storageTime/requestCount)
}

// BenchmarkWaitingDevices parks 20,000 long polls on one gateway, one for each user, or as many as
// the limit on open files lets it keep. Run it with -benchtime=1x.
func BenchmarkWaitingDevices(b *testing.B) {
	const wakeCount, idleDuration = 500, 20 * time.Second
	var fileLimit syscall.Rlimit
	harness.RequireNoError(b, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit))
	deviceCount := int(min(20_000, fileLimit.Max*2/3))
	b.ReportMetric(float64(deviceCount), "devices")
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3})
	t, api, users, cursors := newBucketTest(b, cluster), newFeedClient(cluster), make([]string, deviceCount), make([]string, deviceCount)
	for index := range users {
		users[index] = fmt.Sprint("device-", index)
	}
	cluster.CreateUsers(users...)
	t.runConcurrently(deviceCount, func(index int) error {
		page, err := api.ListChanges(b.Context(), users[index], client.ChangesRequest{})
		cursors[index] = page.Cursor
		return err
	})
	reportIdleTime := func(name string) {
		used := measureProcessorTime(cluster, wire.RoleGateway|wire.RoleStorage, func() { time.Sleep(idleDuration) })
		reportMilliseconds(b, name+"-cpu-per-second", used/(idleDuration/time.Second))
	}
	reportIdleTime("no-device")
	ctx, cancel := context.WithCancel(b.Context())
	var devices sync.WaitGroup
	defer devices.Wait()
	defer cancel()
	wakeTimes := make(chan time.Time, deviceCount)
	for index, userID := range users {
		devices.Go(func() {
			if page, err := api.ListChanges(ctx, userID, client.ChangesRequest{Cursor: cursors[index], Wait: 5 * time.Minute}); err == nil && len(page.Changes) == 1 {
				wakeTimes <- time.Now()
			} else if ctx.Err() == nil {
				b.Errorf("the poll of %s = %+v, %v, expected one change", userID, page, err)
			}
		})
		time.Sleep(200 * time.Microsecond)
	}
	time.Sleep(5 * time.Second)
	reportIdleTime("waiting")
	b.ReportMetric(cluster.ListNodes(wire.RoleGateway)[1].ReadMetric("process_resident_memory_bytes")/(1<<20), "gateway-MiB")
	var delays []time.Duration
	for _, userID := range users[:wakeCount] {
		harness.RequireNoError(b, t.gateways[0].Put(ctx, userID, "note", nil))
		acknowledgedAt := time.Now()
		delays = append(delays, (<-wakeTimes).Sub(acknowledgedAt))
	}
	slices.Sort(delays)
	reportMilliseconds(b, "wake-p50", delays[wakeCount/2])
	reportMilliseconds(b, "wake-p99", delays[wakeCount*99/100])
	reportMilliseconds(b, "wake-max", delays[wakeCount-1])
}
