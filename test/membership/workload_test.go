// Package membership tests joins, drains, removals and lost disks on real
// processes, under load.
package membership

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	writerCount    = 4
	usersPerWriter = 24
	// One user in photoUserInterval has an object that is stored in chunks.
	photoUserInterval = 8
)

func TestMain(m *testing.M) { harness.Main(m) }

// object is the only object of a user, with one writer.
type object struct {
	userID    string
	sizeBytes int
	// A read returns the last acknowledged version, or a version
	// whose write has an unknown outcome.
	acknowledgedVersion uint64
	uncertainVersions   []uint64
}

func (o *object) generateBody(version uint64) []byte {
	body := make([]byte, o.sizeBytes)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(version, o.userID))
	_, _ = rand.NewChaCha8(seed).Read(body)
	return body
}

// workload overwrites and reads objects in every partition, and checks each answer.
type workload struct {
	t            *testing.T
	s3           harness.S3Client
	objects      []*object
	stopWriters  func()
	failureCount atomic.Int64
	writeCount   atomic.Int64
}

func startWorkload(t *testing.T, cluster *harness.Cluster) *workload {
	w := &workload{t: t, s3: cluster.NewS3Client(0, func(options *s3.Options) { options.RetryMaxAttempts = 1 })}
	for index := range writerCount * usersPerWriter {
		o := &object{userID: fmt.Sprint("user-", index), sizeBytes: 1000}
		if index%photoUserInterval == 0 {
			o.sizeBytes = 100_000
		}
		cluster.CreateUsers(o.userID)
		harness.RequireNoError(t, w.s3.Put(t.Context(), o.userID, "object", o.generateBody(0)))
		w.objects = append(w.objects, o)
	}
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() {
			for version := uint64(1); !isStopped.Load(); version++ {
				w.readAndOverwrite(w.objects[writerIndex*usersPerWriter+int(version%usersPerWriter)], version)
			}
		})
	}
	w.stopWriters = func() {
		isStopped.Store(true)
		writers.Wait()
	}
	t.Cleanup(w.stopWriters)
	return w
}

// startReaders adds up to 250 requests/s, because the rate of the writers depends on the duration of a sync.
func (w *workload) startReaders() (stop func()) {
	const readerCount, readInterval = 16, 4 * time.Millisecond
	ticks := time.Tick(readInterval)
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	for readerIndex := range readerCount {
		readers.Go(func() {
			for index := readerIndex; !isStopped.Load(); index += readerCount {
				<-ticks
				if _, err := w.s3.Get(context.Background(), w.objects[index%len(w.objects)].userID, "object"); err != nil && w.failureCount.Add(1) == 1 {
					w.t.Logf("first failure at %s: read: %v", time.Now().Format(time.StampMilli), err)
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		readers.Wait()
	}
}

func (w *workload) readAndOverwrite(o *object, version uint64) {
	readErr := w.checkObject(o)
	writeErr := w.s3.Put(context.Background(), o.userID, "object", o.generateBody(version))
	if writeErr == nil {
		o.acknowledgedVersion = version
		w.writeCount.Add(1)
	} else {
		o.uncertainVersions = append(o.uncertainVersions, version)
	}
	if (readErr != nil || writeErr != nil) && w.failureCount.Add(1) == 1 {
		w.t.Logf("first failure at %s: read: %v; write: %v", time.Now().Format(time.StampMilli), readErr, writeErr)
	}
}

// waitForWrites returns once count more writes have been acknowledged.
func (w *workload) waitForWrites(count int64) {
	w.t.Helper()
	expected := w.writeCount.Load() + count
	harness.WaitUntil(w.t, "writes are acknowledged", func() error {
		if actual := w.writeCount.Load(); actual < expected {
			return fmt.Errorf("%d writes, expected %d", actual, expected)
		}
		return nil
	})
}

// checkObject fails the test on a wrong answer, and returns an error for no answer.
func (w *workload) checkObject(o *object) error {
	body, err := w.s3.Get(context.Background(), o.userID, "object")
	if err != nil && harness.GetErrorCode(err) != "NoSuchKey" {
		return err
	}
	for _, version := range append([]uint64{o.acknowledgedVersion}, o.uncertainVersions...) {
		if bytes.Equal(body, o.generateBody(version)) {
			return nil
		}
	}
	w.t.Errorf("%s: read %d bytes (error %v) that are not version %d", o.userID, len(body), err, o.acknowledgedVersion)
	return nil
}

// finish stops the writers and requires every object to be readable and current.
func (w *workload) finish() {
	w.stopWriters()
	for _, o := range w.objects {
		harness.WaitUntil(w.t, o.userID+" is readable", func() error { return w.checkObject(o) })
	}
}

// finishWithoutFailures is finish for tests in which every request must succeed.
func (w *workload) finishWithoutFailures() {
	if w.finish(); w.failureCount.Load() > 0 {
		w.t.Errorf("%d requests failed", w.failureCount.Load())
	}
}

// waitUntilReplicated waits until every partition has all its replicas, and each
// node in replicaCounts holds that many.
func waitUntilReplicated(t *testing.T, cluster *harness.Cluster, replicaCounts map[string]int) {
	t.Helper()
	harness.WaitUntil(t, "every partition is fully replicated", func() error {
		status, err := cluster.Client.GetStatus(t.Context())
		if err == nil && status.Partitions != (client.PartitionCounts{Total: status.Partitions.Total}) {
			return fmt.Errorf("partitions = %+v", status.Partitions)
		}
		for _, node := range status.Nodes {
			if expected, isListed := replicaCounts[node.Name]; isListed && node.ReplicaCount != expected {
				return fmt.Errorf("%s holds %d replicas, expected %d", node.Name, node.ReplicaCount, expected)
			}
		}
		return err
	})
}
