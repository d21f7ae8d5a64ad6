package agent

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

func newLatencyGauge(monitor *peerhealth.Monitor) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shredstore_storage_latency_seconds",
		Help: "Time of a round trip to a typical peer of this node plus a log sync; 0 without recent writes.",
	}, func() float64 { return monitor.GetLatency().Seconds() })
}

// scopedRegisterer remembers the collectors of one session, so that the next
// session can register the same metrics.
type scopedRegisterer struct {
	prometheus.Registerer
	mutex      sync.Mutex
	collectors []prometheus.Collector
}

func newScopedRegisterer(parent prometheus.Registerer) *scopedRegisterer {
	if parent == nil {
		parent = prometheus.NewRegistry()
	}
	return &scopedRegisterer{Registerer: parent}
}

func (r *scopedRegisterer) Register(collector prometheus.Collector) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.collectors = append(r.collectors, collector)
	return r.Registerer.Register(collector)
}

func (r *scopedRegisterer) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if err := r.Register(collector); err != nil {
			panic(err)
		}
	}
}

func (r *scopedRegisterer) unregisterAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, collector := range r.collectors {
		r.Unregister(collector)
	}
}
