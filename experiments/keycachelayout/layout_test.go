package keycachelayout

import (
	"container/list"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

const userCount = 2_000_000

// keyService has a new key for every lookup and never revokes one.
type keyService struct{}

func (keyService) LookupKey(context.Context, string) (keyclient.KeyInfo, error) {
	key := keymem.UserKey{Key: keymem.GenerateKey()}
	return keyclient.KeyInfo{Key: key, StorageID: key.StorageID()}, nil
}

func (keyService) RenewLease(ctx context.Context, _ keyapi.LeaseRequest) (keyapi.LeaseReply, error) {
	time.Sleep(10 * time.Millisecond)
	return keyapi.LeaseReply{Granted: true}, ctx.Err()
}

func (keyService) ReleaseLease(context.Context, keyapi.Session) error { return nil }

// lruCache is the losing design, without its eviction and lease.
type lruCache struct {
	mutex       sync.Mutex
	recency     list.List
	byUserID    map[string]*list.Element
	byStorageID map[wire.StorageID]*list.Element
}

func (c *lruCache) useKey(userID string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element, exists := c.byUserID[userID]; exists {
		c.recency.MoveToFront(element)
		return nil
	}
	info, err := keyService{}.LookupKey(context.Background(), userID)
	element := c.recency.PushFront(&info)
	c.byUserID[userID], c.byStorageID[info.StorageID] = element, element
	return err
}

func BenchmarkPointerFree(b *testing.B) {
	ready := make(chan bool, 2)
	cache := keycache.New(keycache.Config{
		KeyService: keyService{}, Plaintext: listing.NewCache(1 << 20), Capacity: 2 * userCount,
		SetReady: func(isReady bool) { ready <- isReady }, Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	ctx := b.Context()
	running.Go(func() { cache.Run(ctx) })
	b.Cleanup(running.Wait)
	<-ready
	handles := sync.Pool{New: func() any { return new(keycache.Handle) }}
	measureCache(b, func(userID string) error {
		handle := handles.Get().(*keycache.Handle)
		defer handles.Put(handle)
		if err := cache.OpenHandle(ctx, userID, handle); err != nil {
			return err
		}
		defer handle.Close()
		return handle.Check()
	})
}

func BenchmarkLRU(b *testing.B) {
	cache := &lruCache{byUserID: map[string]*list.Element{}, byStorageID: map[wire.StorageID]*list.Element{}}
	measureCache(b, cache.useKey)
}

func measureCache(b *testing.B, useKey func(userID string) error) {
	useUser := func(index uint64) {
		if err := useKey("user-" + strconv.FormatUint(index, 10)); err != nil {
			b.Error(err)
		}
	}
	for index := range uint64(userCount) {
		useUser(index)
	}
	b.Run("collection", func(b *testing.B) {
		samples := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}}
		runtime.GC()
		metrics.Read(samples)
		startSeconds := samples[0].Value.Float64()
		for b.Loop() {
			runtime.GC()
		}
		metrics.Read(samples)
		b.ReportMetric((samples[0].Value.Float64()-startSeconds)*1000/float64(b.N), "cpu-ms/op")
		b.ReportMetric(float64(samples[1].Value.Uint64())/userCount, "heap-bytes/key")
	})
	b.Run("hit", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			users := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, userCount-1)
			for iterations.Next() {
				useUser(users.Uint64())
			}
		})
	})
}
