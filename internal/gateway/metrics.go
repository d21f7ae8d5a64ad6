package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/gateway/cluster"
)

func (b *backend) registerMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(b.KeyService.LookupSeconds)
	registerGauge := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: cluster.MetricPrefix + name, Help: help}, read))
	}
	registerCounter := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: cluster.MetricPrefix + name, Help: help}, read))
	}
	registerGauge("cached_keys", "User keys in the key cache.",
		func() float64 { return float64(b.KeyCache.GetStatistics().KeyCount) })
	registerCounter("key_cache_hits_total", "Requests that found their user key cached.",
		func() float64 { return float64(b.KeyCache.GetStatistics().HitCount) })
	registerCounter("key_cache_misses_total", "Requests that asked the key service for their user key.",
		func() float64 { return float64(b.KeyCache.GetStatistics().MissCount) })
	registerGauge("listing_cache_bytes", "Estimated size of the listing cache.",
		func() float64 { return float64(b.ListingCache.GetUsedBytes()) })
	registerGauge("chunk_cache_bytes", "Size of the chunk cache.",
		func() float64 { return float64(b.ChunkCache.GetStatistics().UsedBytes) })
	registerCounter("chunk_cache_hits_total", "Chunk reads that the chunk cache answered.",
		func() float64 { return float64(b.ChunkCache.GetStatistics().HitCount) })
	registerCounter("chunk_cache_misses_total", "Chunk reads that the chunk cache passed to storage.",
		func() float64 { return float64(b.ChunkCache.GetStatistics().MissCount) })
	registerCounter("overlapping_write_batches_total", "Batches of writes sent while another was in flight to the same partition.",
		func() float64 { return float64(b.Storage.GetOverlappingWriteCount()) })
	registerGauge("stream_buffer_bytes", "Memory reserved by uploads, downloads and large documents.",
		func() float64 { return float64(b.Memory.GetUsedBytes()) })
}
