package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/keyclient"
)

const metricPrefix = "shredstore_gateway_"

// timedKeyService records the duration of each key lookup.
type timedKeyService struct {
	*keyclient.Client
	lookupSeconds prometheus.Histogram
}

func newTimedKeyService(client *keyclient.Client) timedKeyService {
	return timedKeyService{Client: client, lookupSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "key_lookup_seconds", Help: "Time that a request waits for a key that is not cached.",
		Buckets: []float64{.001, .002, .004, .008, .012, .016, .024, .032, .064, .128, .256, .512, 1},
	})}
}

func (s timedKeyService) LookupKey(ctx context.Context, userID string) (keyclient.KeyInfo, error) {
	startedAt := time.Now()
	defer func() { s.lookupSeconds.Observe(time.Since(startedAt).Seconds()) }()
	return s.Client.LookupKey(ctx, userID)
}

func (b *backend) registerMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(b.keyService.lookupSeconds)
	registerGauge := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, read))
	}
	registerCounter := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, read))
	}
	registerGauge("cached_keys", "User keys in the key cache.",
		func() float64 { return float64(b.keys.GetStatistics().KeyCount) })
	registerCounter("key_cache_hits_total", "Requests that found their user key cached.",
		func() float64 { return float64(b.keys.GetStatistics().HitCount) })
	registerCounter("key_cache_misses_total", "Requests that asked the key service for their user key.",
		func() float64 { return float64(b.keys.GetStatistics().MissCount) })
	registerGauge("listing_cache_bytes", "Estimated size of the listing cache.",
		func() float64 { return float64(b.listings.GetUsedBytes()) })
	registerGauge("chunk_cache_bytes", "Size of the chunk cache.",
		func() float64 { return float64(b.chunks.GetStatistics().UsedBytes) })
	registerCounter("chunk_cache_hits_total", "Chunk reads that the chunk cache answered.",
		func() float64 { return float64(b.chunks.GetStatistics().HitCount) })
	registerCounter("chunk_cache_misses_total", "Chunk reads that the chunk cache passed to storage.",
		func() float64 { return float64(b.chunks.GetStatistics().MissCount) })
	registerGauge("stream_buffer_bytes", "Memory reserved by uploads, downloads and large documents.",
		func() float64 { return float64(b.memory.GetUsedBytes()) })
}
