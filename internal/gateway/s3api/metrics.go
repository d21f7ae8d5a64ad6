package s3api

import (
	"maps"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "shredstore_s3_"

type seriesKey struct {
	operationName string
	status        int
}

type requestMetrics struct {
	durations *prometheus.HistogramVec
	// series is a copy-on-write cache that avoids the vector's lock.
	series atomic.Pointer[map[seriesKey]prometheus.Observer]
}

func newRequestMetrics(registerer prometheus.Registerer) *requestMetrics {
	metrics := &requestMetrics{durations: promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "request_duration_seconds",
		Help:    "Time from a request's arrival to the start of its response.",
		Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 2.5, 10},
	}, []string{"operation", "status"})}
	metrics.series.Store(&map[seriesKey]prometheus.Observer{})
	return metrics
}

func (m *requestMetrics) observeRequest(operationName string, status int, duration time.Duration) {
	key, cached := seriesKey{operationName, status}, *m.series.Load()
	observer, found := cached[key]
	if !found {
		observer = m.durations.WithLabelValues(operationName, strconv.Itoa(status))
		extended := maps.Clone(cached)
		extended[key] = observer
		m.series.Store(&extended)
	}
	observer.Observe(duration.Seconds())
}

func registerGauge(registerer prometheus.Registerer, name, help string, getValue func() int64) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help},
		func() float64 { return float64(getValue()) })
}
