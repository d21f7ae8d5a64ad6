package leaderchunks

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/storage/partition"
)

const (
	partitionCount = 16
	chunkBytes     = 1 << 20
	// Notes are written in an open loop at 20,000 per second.
	notesPerTick = 20
	tickInterval = time.Millisecond
)

type design struct {
	name     string
	putPhoto func(context.Context, *storageclient.Client, wire.StorageID, []byte, [][]byte) error
	getChunk func(context.Context, *storageclient.Client, wire.StorageID, []byte, int) ([]byte, error)
}

func putPhotoDirectly(ctx context.Context, client *storageclient.Client, user wire.StorageID, key []byte, chunks [][]byte) error {
	upload, err := client.BeginUpload(ctx, user, storageapi.BlobID(key))
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = upload.PutChunk(ctx, uint32(index), chunks[index])
	}
	if err == nil {
		manifest := storageapi.Mutation{Key: key, Blobs: []storageapi.BlobRef{upload.Finish()}}
		_, err = client.Commit(ctx, &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{manifest}, Uploads: []storageapi.Upload{upload}})
	}
	return err
}

func getChunkDirectly(ctx context.Context, client *storageclient.Client, user wire.StorageID, key []byte, index int) ([]byte, error) {
	result, err := client.Get(ctx, user, key)
	if err != nil || !result.Found {
		return nil, err
	}
	return client.GetChunk(ctx, user, result.Record.Blobs[0], uint32(index))
}

func startCluster(b *testing.B) *storageclient.Client {
	network, watcher, names := transporttest.NewNetwork(b), placement.NewStaticWatcher(partitionCount), []string{"a", "b", "c"}
	var voters []wire.ReplicaID
	for _, name := range names {
		voters = append(voters, wire.NewReplicaID(wire.NewNodeID(name), 1))
	}
	for index, name := range names {
		server, err := partition.Open(partition.Config{InitialPartitionCount: partitionCount, Directory: b.TempDir(), Endpoint: network.AddEndpoint(name, wire.RoleStorage)})
		for id := wire.PartitionID(0); id < partitionCount && err == nil; id++ {
			leader := voters[int(id)%len(voters)].Node()
			watcher.SetAssignments(placement.Assignment{Partition: id, Target: voters, PreferredLeader: leader})
			err = server.StartReplica(partition.ReplicaConfig{Partition: id, Replica: voters[index], InitialVoters: voters, PreferredLeader: leader})
		}
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = server.Close() })
	}
	return storageclient.New(network.AddEndpoint("gateway", wire.RoleGateway), watcher)
}

func getName(kind string, number int) (wire.StorageID, []byte) {
	digest := sha256.Sum256(fmt.Append(nil, kind, number))
	return wire.StorageID(digest[:]), digest[16:]
}

type latencyRecorder struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (r *latencyRecorder) recordResult(b *testing.B, scheduled time.Time, err error) {
	if err != nil {
		b.Error(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies = append(r.latencies, time.Since(scheduled))
}

func (r *latencyRecorder) reportPercentiles(b *testing.B, kind string) {
	slices.Sort(r.latencies)
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(r.latencies[len(r.latencies)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", kind, percentile))
	}
}

// writeNotes writes at a fixed rate until ctx ends.
func writeNotes(ctx context.Context, b *testing.B, client *storageclient.Client, value []byte) *latencyRecorder {
	var notes latencyRecorder
	var writers sync.WaitGroup
	for number, scheduled := 0, time.Now(); number == 0 || ctx.Err() == nil; scheduled = scheduled.Add(tickInterval) {
		time.Sleep(time.Until(scheduled))
		for range notesPerTick {
			number++
			user, key := getName("note", number)
			writers.Go(func() {
				_, err := client.Commit(b.Context(), &storageapi.Commit{User: user, Mutations: []storageapi.Mutation{{Key: key, Value: value}}})
				notes.recordResult(b, scheduled, err)
			})
		}
	}
	writers.Wait()
	return &notes
}

func measureDesign(b *testing.B, candidate design, uploaderCount int) {
	client, noise := startCluster(b), make([]byte, 2*chunkBytes+b.N)
	_, _ = rand.Read(noise)
	getChunks := func(number int) [][]byte {
		return slices.Collect(slices.Chunk(noise[number:][:2*chunkBytes], chunkBytes))
	}
	warmup, cancelWarmup := context.WithTimeout(b.Context(), 100*time.Millisecond)
	defer cancelWarmup()
	writeNotes(warmup, b, client, noise[:1150])

	b.ResetTimer()
	var photos latencyRecorder
	var uploaders sync.WaitGroup
	var startedCount atomic.Int64
	for range uploaderCount {
		uploaders.Go(func() {
			for number := int(startedCount.Add(1)); number <= b.N; number = int(startedCount.Add(1)) {
				user, key := getName("photo", number)
				photos.recordResult(b, time.Now(), candidate.putPhoto(b.Context(), client, user, key, getChunks(number)))
			}
		})
	}
	uploading, finishUploading := context.WithCancel(b.Context())
	go func() {
		uploaders.Wait()
		finishUploading()
	}()
	writeNotes(uploading, b, client, noise[:1150]).reportPercentiles(b, "note")
	b.StopTimer()
	photos.reportPercentiles(b, "photo")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "photos/s")

	for number := 1; number <= b.N; number++ {
		user, key := getName("photo", number)
		for index, expected := range getChunks(number) {
			if chunk, err := candidate.getChunk(b.Context(), client, user, key, index); err != nil || !bytes.Equal(chunk, expected) {
				b.Fatalf("chunk %d of photo %d is wrong, error = %v", index, number, err)
			}
		}
	}
}

// BenchmarkPhotosBesideNotes uploads 2 MiB photos in a closed loop.
func BenchmarkPhotosBesideNotes(b *testing.B) {
	for _, uploaderCount := range []int{1, 32} {
		for _, candidate := range []design{{"direct", putPhotoDirectly, getChunkDirectly}, {"leader", PutPhoto, GetChunk}} {
			b.Run(fmt.Sprintf("%s/uploaders=%d", candidate.name, uploaderCount), func(b *testing.B) { measureDesign(b, candidate, uploaderCount) })
		}
	}
}
