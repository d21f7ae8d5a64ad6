package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simdisk"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	// A disk of limitedBytesPerSecond takes about diskCapacity writes of overloadNoteBytes a second.
	overloadNoteBytes, limitedBytesPerSecond, diskCapacity = 4 << 10, 2 << 20, 400
	writerUserCount                                        = 100
	// settlingTime is the time in which an overload must be under control.
	settlingTime = 5 * time.Second
)

// One gateway reaches the number of pending requests at which admission starts with the least load.
var overloadLayout = layout{keyNodeCount: 3, gatewayCount: 1, partitionCount: 3}

// openLoopWriter writes notes without retries, and on as many connections as that needs.
type openLoopWriter struct {
	cluster  *cluster
	client   harness.S3Client
	userIDs  []string
	requests sync.WaitGroup

	mutex   sync.Mutex
	samples []requestSample
}

func (c *cluster) newOpenLoopWriter(prefix string, userCount int) *openLoopWriter {
	const maxIdleConnectionCount = 4096
	w := &openLoopWriter{cluster: c}
	for index := range userCount {
		w.userIDs = append(w.userIDs, fmt.Sprint(prefix, "-", index))
	}
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), w.userIDs...))
	options, httpClient := c.newS3Client(0).Options(), c.newHTTPClient()
	httpClient.Transport.(*http.Transport).MaxIdleConnsPerHost = maxIdleConnectionCount
	options.Retryer, options.HTTPClient = aws.NopRetryer{}, httpClient
	w.client = harness.S3Client{Client: s3.New(options)}
	return w
}

// sendWrites sends rate writes a second for duration, and returns its start. It does not wait for the responses.
func (w *openLoopWriter) sendWrites(rate int, duration time.Duration) (startedAt time.Time) {
	startedAt = time.Now()
	for number := 0; time.Since(startedAt) < duration; number++ {
		w.requests.Go(func() {
			sample := requestSample{sentAt: time.Now()}
			sample.err = w.client.Put(context.Background(), w.userIDs[number%len(w.userIDs)], "note", make([]byte, overloadNoteBytes))
			sample.latency = time.Since(sample.sentAt)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.samples = append(w.samples, sample)
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	return startedAt
}

// summarizeWrites covers the writes that were sent within duration after start. Any error but a refusal fails the scenario.
func (w *openLoopWriter) summarizeWrites(start time.Time, duration time.Duration) (servedCount, refusedCount int, p99 time.Duration) {
	w.requests.Wait()
	var latencies []time.Duration
	for _, sample := range w.samples {
		switch {
		case sample.sentAt.Before(start) || sample.sentAt.Sub(start) >= duration:
		case sample.err == nil:
			latencies = append(latencies, sample.latency)
		case harness.GetErrorCode(sample.err) == "SlowDown":
			refusedCount++
		default:
			w.cluster.t.Fatalf("a write sent at %s failed: %v", sample.sentAt.UTC(), sample.err)
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		p99 = latencies[len(latencies)*99/100]
	}
	w.cluster.logEvent("%d writes were served at a p99 of %s, and %d refused", len(latencies), p99, refusedCount)
	return len(latencies), refusedCount, p99
}

func (w *openLoopWriter) requireNoRefusal(start time.Time, duration, maxLatency time.Duration) {
	w.cluster.t.Helper()
	if _, refusedCount, p99 := w.summarizeWrites(start, duration); refusedCount > 0 || p99 > maxLatency {
		w.cluster.t.Errorf("refused %d writes, and served the others at a p99 of %s; expected no refusal and at most %s", refusedCount, p99, maxLatency)
	}
}

func (c *cluster) setStorageDisks(condition simdisk.Condition) {
	for _, m := range c.listMachines(wire.RoleStorage) {
		m.disk.UpdateCondition(func(current *simdisk.Condition) { *current = condition })
	}
}

func TestTwiceTheCapacityOfDisksIsServedAtLowLatency(t *testing.T) {
	const duration, maxReceiptTime, normalLatency = 6 * time.Second, 3 * time.Second, 100 * time.Millisecond
	simulate(t, overloadLayout, func(c *cluster) {
		writer := c.newOpenLoopWriter("writer", writerUserCount)
		c.setStorageDisks(simdisk.Condition{BytesPerSecond: limitedBytesPerSecond})
		writer.sendWrites(diskCapacity/2, 2*time.Second)
		writer.sendWrites(2*diskCapacity, settlingTime)
		var erasure sync.WaitGroup
		erasure.Go(func() {
			startedAt := time.Now()
			if c.load.ProbeErasure(func() {}); time.Since(startedAt) > maxReceiptTime {
				c.t.Errorf("an erasure took %s, expected at most %s", time.Since(startedAt), maxReceiptTime)
			}
		})
		settledAt := writer.sendWrites(2*diskCapacity, duration)
		writer.sendWrites(diskCapacity/2, reactionTime)
		writer.requireNoRefusal(writer.sendWrites(diskCapacity/2, time.Second), time.Second, normalLatency)
		erasure.Wait()
		minCount := int(duration.Seconds() * diskCapacity * 0.9)
		if servedCount, _, p99 := writer.summarizeWrites(settledAt, duration); servedCount < minCount || p99 > maxFaultLatency {
			c.t.Errorf("served %d writes at a p99 of %s, expected at least %d at %s", servedCount, p99, minCount, maxFaultLatency)
		}
	})
}

func TestFloodOfOneUserCausesNoRefusalOfOthers(t *testing.T) {
	const duration = 4 * time.Second
	simulate(t, overloadLayout, func(c *cluster) {
		others, abusive := c.newOpenLoopWriter("writer", writerUserCount), c.newOpenLoopWriter("abusive", 1)
		c.setStorageDisks(simdisk.Condition{BytesPerSecond: limitedBytesPerSecond})
		others.sendWrites(diskCapacity/4, 2*time.Second)
		var flood sync.WaitGroup
		flood.Go(func() { abusive.sendWrites(2*diskCapacity, settlingTime+duration) })
		others.sendWrites(diskCapacity/4, settlingTime)
		settledAt := others.sendWrites(diskCapacity/4, duration)
		flood.Wait()
		others.requireNoRefusal(settledAt, duration, maxFaultLatency)
		if servedCount, refusedCount, _ := abusive.summarizeWrites(settledAt, duration); servedCount == 0 || refusedCount == 0 {
			c.t.Errorf("served %d writes of the flood and refused %d, expected some of both", servedCount, refusedCount)
		}
	})
}

func TestStallOfAllDisksCostsOnlyLatency(t *testing.T) {
	const rate, stallDuration, catchUpTime = 500, 3 * time.Second, 4 * time.Second
	simulate(t, overloadLayout, func(c *cluster) {
		writer := c.newOpenLoopWriter("writer", writerUserCount)
		writer.sendWrites(rate, 2*time.Second)
		c.setStorageDisks(simdisk.Condition{SyncDelay: time.Hour})
		stalledAt := writer.sendWrites(rate, stallDuration)
		c.setStorageDisks(simdisk.Condition{BytesPerSecond: 4 * limitedBytesPerSecond})
		writer.sendWrites(rate, catchUpTime)
		writer.requireNoRefusal(stalledAt, stallDuration+catchUpTime, stallDuration+time.Second)
	})
}

// Each sync takes longer, however little it writes, so the capacity stays the same (LOAD-7).
func TestRisingLatencyOfAllDisksRefusesNothing(t *testing.T) {
	const rate, stepCount, delayPerStep = 600, 36, 20 * time.Millisecond
	simulate(t, overloadLayout, func(c *cluster) {
		writer := c.newOpenLoopWriter("writer", writerUserCount)
		startedAt := writer.sendWrites(rate, time.Second)
		for step := range stepCount {
			c.setStorageDisks(simdisk.Condition{SyncDelay: time.Duration(step) * delayPerStep})
			writer.sendWrites(rate, time.Second)
		}
		writer.requireNoRefusal(startedAt, time.Since(startedAt), 10*time.Second)
	})
}
