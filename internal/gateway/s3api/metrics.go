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
	durations                *prometheus.HistogramVec
	receivedBytes, sentBytes prometheus.Counter
	// series is a copy-on-write cache that avoids the vector's lock.
	series atomic.Pointer[map[seriesKey]prometheus.Observer]
}

func newRequestMetrics(registerer prometheus.Registerer) *requestMetrics {
	metrics := &requestMetrics{durations: promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name:    metricPrefix + "request_duration_seconds",
		Help:    "Time from a request's arrival to the start of its response.",
		Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.015, 0.025, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10},
	}, []string{"operation", "status"})}
	bodyBytes := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "body_bytes_total",
		Help: "Declared length of the bodies of successful requests, and of their responses.",
	}, []string{"direction"})
	metrics.receivedBytes, metrics.sentBytes = bodyBytes.WithLabelValues("received"), bodyBytes.WithLabelValues("sent")
	metrics.series.Store(&map[seriesKey]prometheus.Observer{})
	return metrics
}

// countBodyBytes skips an empty body, because all cores share the counters.
func (m *requestMetrics) countBodyBytes(receivedBytes, sentBytes int64) {
	if receivedBytes > 0 {
		m.receivedBytes.Add(float64(receivedBytes))
	}
	if sentBytes > 0 {
		m.sentBytes.Add(float64(sentBytes))
	}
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
