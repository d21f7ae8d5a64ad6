package partition

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const benchmarkPartitionCount = 16

// runOperations calls operation with each number below count from concurrency
// goroutines.
func runOperations(b *testing.B, count, concurrency int, operation func(number int) error) {
	var next atomic.Int64
	var clients sync.WaitGroup
	for range concurrency {
		clients.Go(func() {
			for number := int(next.Add(1)) - 1; number < count; number = int(next.Add(1)) - 1 {
				if err := operation(number); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
}

// measureOperations also reports the processor time of the client and all replicas.
func measureOperations(b *testing.B, concurrency int, operation func(number int) error) {
	b.ReportAllocs()
	before := testutil.GetProcessorTime(b)
	b.ResetTimer()
	runOperations(b, b.N, concurrency, operation)
	b.StopTimer()
	b.ReportMetric(float64((testutil.GetProcessorTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
}

// getNoteName spreads notes over users, eight each.
func getNoteName(number int) (user wire.StorageID, key []byte) {
	const multiplier = 0x9e3779b97f4a7c15
	binary.BigEndian.PutUint64(user[:], uint64(number/8)*multiplier)
	return user, binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(number)*multiplier)[:16]
}

func (c *testCluster) putNote(number int, payload []byte) error {
	user, key := getNoteName(number)
	commit := storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Meta: payload[:100], Value: payload[100:]}}}
	_, err := c.client.Commit(context.Background(), &commit)
	return err
}

func BenchmarkNoteWrites(b *testing.B) {
	c, payload := newTestCluster(b, benchmarkPartitionCount, Config{}), newValue(0, 1150)
	measureOperations(b, 2048, func(number int) error { return c.putNote(rand.N(number/5+1), payload) })
}

func BenchmarkNoteReads(b *testing.B) {
	noteCount := min(b.N, 500_000)
	c, payload := newTestCluster(b, benchmarkPartitionCount, Config{}), newValue(0, 1150)
	runOperations(b, noteCount, 2048, func(number int) error { return c.putNote(number, payload) })
	measureOperations(b, 1024, func(int) error {
		user, key := getNoteName(rand.N(noteCount))
		result, err := c.client.Get(context.Background(), user, key)
		if err == nil && !result.Found {
			return wire.ErrNotFound
		}
		return err
	})
}

func BenchmarkPhotoWrites(b *testing.B) {
	const chunkCount = 2
	c, chunk := newTestCluster(b, benchmarkPartitionCount, Config{}), newValue(0, 1<<20)
	b.SetBytes(chunkCount * int64(len(chunk)))
	measureOperations(b, 32, func(number int) error {
		user, key := getNoteName(number * 8)
		upload, err := c.client.BeginUpload(b.Context(), user, storageapi.BlobID{})
		for index := uint32(0); index < chunkCount && err == nil; index++ {
			err = upload.PutChunk(b.Context(), index, chunk)
		}
		if err == nil {
			commit := newBlobPut(user, key, upload)
			_, err = c.client.Commit(b.Context(), &commit)
		}
		return err
	})
}
