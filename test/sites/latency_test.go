package sites

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/harness"
)

// BenchmarkThreeZones reports median latencies with 20 ms between zones, from a
// client and a gateway in zone 1 that has the users' keys cached.
func BenchmarkThreeZones(b *testing.B) {
	options := harness.Options{GatewayCount: 1, PartitionCount: 12, Partitionable: true, ZoneRoundTrip: 20 * time.Millisecond}
	b.Run("previous", func(b *testing.B) { measureLatencies(b, harness.Version4Release.Start(b, options)) })
	b.Run("current", func(b *testing.B) { measureLatencies(b, harness.Start(b, options)) })
	b.Run("preferred", func(b *testing.B) {
		cluster := harness.Start(b, options)
		cluster.RunCLI("policy", "--preferred-zone", "zone-1")
		waitForLeadersInZone(b, cluster, "zone-1")
		measureLatencies(b, cluster)
	})
}

func measureLatencies(b *testing.B, cluster *harness.Cluster) {
	ctx, client, userIDs := b.Context(), cluster.NewS3Client(0), createUsers(cluster, 200)
	note, photo := generateBody(noteBytes), generateBody(photoBytes)
	var writers sync.WaitGroup
	for _, userID := range userIDs {
		writers.Go(func() {
			if err := client.Put(ctx, userID, "note", note); err != nil {
				b.Error(err)
			}
		})
	}
	writers.Wait()
	writeNote := func(ctx context.Context, userID string) error { return client.Put(ctx, userID, "note", note) }
	readNote := func(ctx context.Context, userID string) error { return checkObject(ctx, client, userID, "note", note) }
	writePhoto := func(ctx context.Context, userID string) error { return client.Put(ctx, userID, "photo", photo) }
	for _, phase := range []struct {
		name              string
		requestsPerSecond int
		send              func(context.Context, string) error
	}{{"write", 20, writeNote}, {"write", 2000, writeNote}, {"read", 20, readNote}, {"read", 2000, readNote}, {"photo", 8, writePhoto}} {
		const phaseSeconds = 4
		latencies, sendAt := make([]time.Duration, phaseSeconds*phase.requestsPerSecond), time.Now()
		var requests sync.WaitGroup
		for index := range latencies {
			sendAt = sendAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(phase.requestsPerSecond)))
			time.Sleep(time.Until(sendAt))
			scheduledAt := sendAt
			requests.Go(func() {
				if err := phase.send(ctx, userIDs[index%len(userIDs)]); err != nil {
					b.Error(err)
				}
				latencies[index] = time.Since(scheduledAt)
			})
		}
		requests.Wait()
		slices.Sort(latencies)
		b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), fmt.Sprintf("ms/%s@%d", phase.name, phase.requestsPerSecond))
	}
}
