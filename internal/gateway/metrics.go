package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/envelope"
)

func (b *backend) registerMetrics(registerer prometheus.Registerer) {
	const prefix = "shredstore_gateway_"
	registerGauge := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read))
	}
	registerCounter := func(name, help string, read func() float64) {
		registerer.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, read))
	}
	registerGauge("cached_keys", "User keys in the key cache.",
		func() float64 { return float64(b.keys.GetStatistics().KeyCount) })
	registerCounter("key_cache_hits_total", "Requests that found their user key cached.",
		func() float64 { return float64(b.keys.GetStatistics().HitCount) })
	registerCounter("key_cache_misses_total", "Requests that asked the key service for their user key.",
		func() float64 { return float64(b.keys.GetStatistics().MissCount) })
	registerGauge("listing_cache_bytes", "Estimated size of the listing cache.",
		func() float64 { return float64(b.listings.GetUsedBytes()) })
	registerGauge("stream_buffer_bytes", "Memory reserved by streamed uploads and downloads.",
		func() float64 { return float64(b.chunkBudget.reservedCount.Load() * envelope.SealedChunkBytes) })
}
