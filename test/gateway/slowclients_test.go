package gateway_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// slowLoad is userCount uploads and as many downloads of photoBytes, which start evenly within rampTime.
type slowLoad struct {
	userCount, photoBytes, bytesPerSecond int
	rampTime                              time.Duration
}

// slowReader takes as long as a link of bytesPerSecond.
type slowReader struct {
	source         io.Reader
	bytesPerSecond int
}

func (r slowReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), r.bytesPerSecond/2)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	return count, err
}

// expectingWriter fails unless it receives a prefix of remaining.
type expectingWriter struct{ remaining []byte }

func (w *expectingWriter) Write(data []byte) (int, error) {
	var isPrefix bool
	if w.remaining, isPrefix = bytes.CutPrefix(w.remaining, data); !isPrefix {
		return 0, fmt.Errorf("unexpected body %.200q", data)
	}
	return len(data), nil
}

// sendRequest sends body to url, and requires expected in return, both at the load's speed.
func (l slowLoad) sendRequest(ctx context.Context, method, url string, body, expected []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, slowReader{bytes.NewReader(body), l.bytesPerSecond})
	if err != nil {
		return err
	}
	request.ContentLength, request.Close = int64(len(body)), true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	count, err := io.Copy(&expectingWriter{expected}, slowReader{response.Body, l.bytesPerSecond})
	if err == nil && (response.StatusCode != http.StatusOK || int(count) != len(expected)) {
		err = fmt.Errorf("%s gave status %d and %d bytes", method, response.StatusCode, count)
	}
	return err
}

// runBesideFastClient requires that all transfers finish. It calls probe every 50 ms meanwhile.
func (l slowLoad) runBesideFastClient(t testing.TB, cluster *harness.Cluster, probe func()) {
	const ownerCount = 100
	var users []string
	for index := range max(l.userCount, ownerCount) {
		users = append(users, fmt.Sprint("slow-", index))
	}
	cluster.CreateUsers(users...)
	client, photo := cluster.NewS3Client(0), generateBody(l.photoBytes)
	for _, owner := range users[:ownerCount] {
		harness.RequireNoError(t, client.Put(t.Context(), owner, "old", photo))
	}
	presigner := s3.NewPresignClient(client.Client)
	transfers, ctx := errgroup.WithContext(t.Context())
	for index := range l.userCount {
		upload, uploadErr := presigner.PresignPutObject(ctx, &s3.PutObjectInput{Bucket: &users[index], Key: new("new")})
		download, downloadErr := presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: &users[index%ownerCount], Key: new("old")})
		harness.RequireNoError(t, cmp.Or(context.Cause(ctx), uploadErr, downloadErr))
		delay := l.rampTime * time.Duration(index) / time.Duration(l.userCount)
		transfers.Go(func() error {
			time.Sleep(delay)
			transfers.Go(func() error { return l.sendRequest(ctx, http.MethodGet, download.URL, nil, photo) })
			return l.sendRequest(ctx, http.MethodPut, upload.URL, photo, nil)
		})
	}
	go func() { _ = transfers.Wait() }() // It ends ctx.
	for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-ticks {
		probe()
	}
	harness.RequireNoError(t, transfers.Wait())
	for _, user := range users[l.userCount-ownerCount:] {
		if stored, err := client.Get(t.Context(), user, "new"); err != nil || !bytes.Equal(stored, photo) {
			t.Fatalf("%s: read %d bytes with error %v, expected the uploaded photo", user, len(stored), err)
		}
	}
}

// newFastClient returns a function that writes and reads a note and a photo without retries, and records the latencies.
func newFastClient(t testing.TB, cluster *harness.Cluster, latencies map[string][]time.Duration) func() {
	cluster.CreateUsers("fast")
	client := cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	bodies := map[string][]byte{"note": generateBody(1 << 10), "photo": generateBody(2 << 20)}
	return func() {
		for name, body := range bodies {
			start := time.Now()
			harness.RequireNoError(t, client.Put(t.Context(), "fast", name, body))
			written := time.Now()
			if stored, err := client.Get(t.Context(), "fast", name); err != nil || !bytes.Equal(stored, body) {
				t.Fatalf("%s: read %d bytes with error %v, expected the %d bytes written", name, len(stored), err, len(body))
			}
			latencies[name+"-put"] = append(latencies[name+"-put"], written.Sub(start))
			latencies[name+"-get"] = append(latencies[name+"-get"], time.Since(written))
		}
	}
}

// With this memory limit only the first few transfers get whole buffers at once.
func TestSlowTransfersFinishInScarceMemory(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "2GiB")
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	load := slowLoad{userCount: 100, photoBytes: 2<<20 + 12345, bytesPerSecond: 400_000, rampTime: 2 * time.Second}
	load.runBesideFastClient(t, cluster, newFastClient(t, cluster, map[string][]time.Duration{}))
	harness.WaitUntil(t, "all memory is released", func() error {
		gateway := cluster.ListNodes(wire.RoleGateway)[0]
		usedBytes, count := gateway.ReadMetric("shredstore_gateway_stream_buffer_bytes"), gateway.ReadMetric("shredstore_s3_transfers_in_flight")
		if usedBytes != 0 || count != 0 {
			return fmt.Errorf("%.0f transfers hold %.0f bytes", count, usedBytes)
		}
		return nil
	})
}

// The two photo sizes need about 9 and 27 GB of disk. All transfers overlap, because each outlasts the ramp.
func BenchmarkSlowClients(b *testing.B) {
	for _, photoKiB := range []int{400, 1200} {
		rampTime := time.Duration(photoKiB) * time.Second / 30
		load := slowLoad{userCount: 4000, photoBytes: photoKiB << 10, bytesPerSecond: 20_000, rampTime: rampTime}
		b.Run(fmt.Sprint(photoKiB, "KiB"), load.measureFastClient)
	}
}

func (l slowLoad) measureFastClient(b *testing.B) {
	cluster := harness.Start(b, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	latencies, peakBytes := map[string][]time.Duration{}, 0.0
	probe := newFastClient(b, cluster, latencies)
	l.runBesideFastClient(b, cluster, func() {
		probe()
		peakBytes = max(peakBytes, cluster.ListNodes(wire.RoleGateway)[0].ReadMetric("process_resident_memory_bytes"))
	})
	b.ReportMetric(peakBytes/(1<<20), "peak-MiB")
	for name, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}
