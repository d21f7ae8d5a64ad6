package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/blobclient"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/keyclient"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/chunkcache"
	"github.com/harbornote/shredstore/internal/gateway/cluster"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/sweeper"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/heap"

	"github.com/harbornote/shredstore/internal/gateway/admin"
	"github.com/harbornote/shredstore/internal/gateway/buckets"
	"github.com/harbornote/shredstore/internal/gateway/objects"
)

// The defaults of Config.
const (
	DefaultKeyCacheUsers     = 4_000_000
	DefaultListingCacheBytes = 1 << 30
	DefaultChunkCacheBytes   = 1 << 30
	DefaultUploadExpiry      = 7 * 24 * time.Hour
)

// Config configures Run. A zero limit selects its default.
type Config struct {
	Endpoint  *transport.Endpoint
	Placement *placement.Watcher
	Volumes   *blobclient.Client
	Settings  wire.ClusterSettings
	// PeerAddress is the address that Endpoint has bound. It must stay bound until
	// Run returns; see keyapi.NewSession.
	PeerAddress string

	// Listener accepts S3 clients. Run closes it.
	Listener net.Listener
	// TLSCertificateFile, TLSKeyFile, Domains, TrustedProxies and DrainDelay are as in s3api.Config.
	TLSCertificateFile, TLSKeyFile string
	Domains                        []string
	TrustedProxies                 []netip.Prefix
	DrainDelay                     time.Duration

	// KeyCacheUsers bounds the number of cached user keys.
	KeyCacheUsers int
	// ListingCacheBytes bounds the decrypted names that are kept for listings.
	ListingCacheBytes int
	// ChunkCacheBytes bounds the ciphertext that is kept for repeated downloads.
	ChunkCacheBytes int
	// UploadExpiry is the lifetime of a multipart upload that no lifecycle rule covers.
	UploadExpiry time.Duration

	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// SetReady is told whether the gateway holds a key lease.
	SetReady func(bool)
}

// backend is the model.Backend that package s3api calls.
type backend struct {
	objects.Service
	model.BucketBackend
}

// Run serves clients until ctx is canceled. It then finishes the requests in
// flight, wipes its keys and releases its lease, for which Endpoint and Placement
// must keep working until it returns.
func Run(ctx context.Context, config Config) error {
	b := newBackend(config)
	watchStorageNodes(config)
	if config.Metrics != nil {
		b.registerMetrics(config.Metrics)
	}

	leaseContext, endLease := context.WithCancel(context.WithoutCancel(ctx))
	var leaseHolder sync.WaitGroup
	leaseHolder.Go(func() { b.KeyCache.Run(leaseContext) })
	defer leaseHolder.Wait()
	defer endLease()
	traces := b.newTraceRecorder(config)
	collector := tracing.NewCollector(traces, b.Endpoint, b.Controller)
	leaseHolder.Go(func() { traces.Run(leaseContext) })
	b.waitForFirstLease(ctx)
	sweepContext, endSweep := context.WithCancel(userdata.ExemptFromRestrictions(ctx))
	defer endSweep()
	leaseHolder.Go(func() { sweeper.RunSweeps(sweepContext, &b.Store) })
	leaseHolder.Go(func() { sweeper.FinishRuleChanges(sweepContext, &b.Store) })

	return s3api.Serve(ctx, config.Listener, s3api.Config{
		Backend:            b,
		ServesInSteps:      true,
		Memory:             b.Memory,
		AdminRoutes:        admin.ListRoutes(&b.Store, collector),
		Region:             config.Settings.Region,
		Domains:            config.Domains,
		TLSCertificateFile: config.TLSCertificateFile,
		TLSKeyFile:         config.TLSKeyFile,
		DrainDelay:         config.DrainDelay,
		TrustedProxies:     config.TrustedProxies,
		IsReady:            b.isReady,
		Clock:              b.Clock,
		GetGrantTime:       b.GetWriteTime,
		CheckWritable:      b.KeyCache.CheckWritable,
		Logger:             config.Logger,
		Metrics:            config.Metrics,
		Traces:             traces,
	})
}

// waitForFirstLease leaves the first clients in the listener's backlog for a
// moment, so that a healthy restart answers none of them with 503.
func (b *backend) waitForFirstLease(ctx context.Context) {
	const timeout, pollInterval = 2 * time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && b.KeyCache.CheckLease() != nil {
		time.Sleep(pollInterval)
	}
}

// withDefaultCacheSizes gives each cache without a size its default, within an eighth of memoryBytes.
func (c Config) withDefaultCacheSizes(memoryBytes int64) Config {
	const cachedKeyBytes = 250
	maxCacheBytes := int(memoryBytes / 8)
	c.KeyCacheUsers = cmp.Or(c.KeyCacheUsers, min(DefaultKeyCacheUsers, maxCacheBytes/cachedKeyBytes))
	c.ListingCacheBytes = cmp.Or(c.ListingCacheBytes, min(DefaultListingCacheBytes, maxCacheBytes))
	c.ChunkCacheBytes = cmp.Or(c.ChunkCacheBytes, min(DefaultChunkCacheBytes, maxCacheBytes))
	return c
}

func newBackend(config Config) *backend {
	config.UploadExpiry = cmp.Or(config.UploadExpiry, DefaultUploadExpiry)
	config = config.withDefaultCacheSizes(heap.ReadMemoryLimit())
	b := new(backend)
	b.BucketBackend, b.UploadExpiry = &buckets.Service{Store: &b.Store}, config.UploadExpiry
	b.ExpireDueEntries = objects.ExpireDueEntries
	b.Initialize()
	b.Clients = cluster.Clients{
		Endpoint:   config.Endpoint,
		Placement:  config.Placement,
		Controller: placement.NewClient(config.Endpoint),
		Storage:    storageclient.New(config.Endpoint, config.Placement),
		KeyService: cluster.NewTimedKeyService(keyclient.New(config.Endpoint)),
		Settings:   config.Settings,
		Clock:      config.Endpoint.GetClock(),
		Logger:     config.Logger,
	}
	b.ListingCache = listing.NewCache(config.ListingCacheBytes)
	b.ChunkCache = chunkcache.New(config.ChunkCacheBytes)
	b.Memory = admission.NewMemory(0)
	b.Storage.SetVolumes(config.Volumes)
	b.Storage.StartObserver(config.Logger)
	b.KeyCache = keycache.New(keycache.Config{
		KeyService:   b.KeyService,
		LeaseSession: keyapi.NewSession(config.PeerAddress),
		ReadClock:    b.Clock.EstimateBootTime,
		Plaintext:    b.ListingCache,
		Capacity:     config.KeyCacheUsers,
		SetReady:     config.SetReady,
		Logger:       config.Logger,
	})
	return b
}

func (b *backend) GetAccessKey(_ context.Context, id string) (*wire.AccessKey, error) {
	return b.KeyCache.GetAccessKey(id)
}
