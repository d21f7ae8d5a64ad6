package multiraft

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// hostMetrics is one prometheus.Collector, so that a host can unregister all
// its metrics when it closes.
type hostMetrics struct {
	syncDuration      prometheus.Histogram
	writtenBytes      prometheus.Counter
	electionsWon      prometheus.Counter
	snapshotsSent     prometheus.Counter
	snapshotBytes     prometheus.Counter
	appendsDuringSync prometheus.Counter
	relayedReads      prometheus.Counter
	collectors        []prometheus.Collector
}

func newHostMetrics(host *Host) *hostMetrics {
	metrics := &hostMetrics{syncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "shredstore_wal_sync_duration_seconds",
		Help:    "Time to write and sync one batch of the log.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
	})}
	metrics.collectors = []prometheus.Collector{metrics.syncDuration}
	metrics.writtenBytes = metrics.addCounter("shredstore_wal_written_bytes_total", "Bytes written to the log.")
	metrics.electionsWon = metrics.addCounter("shredstore_raft_elections_won_total", "Times that a replica became leader.")
	metrics.snapshotsSent = metrics.addCounter("shredstore_raft_snapshots_sent_total", "Snapshots that a peer installed.")
	metrics.snapshotBytes = metrics.addCounter("shredstore_raft_snapshot_sent_bytes_total", "Snapshot bytes sent.")
	metrics.appendsDuringSync = metrics.addCounter("shredstore_raft_appends_during_sync_total", "Appends of a leader whose earlier entries were not yet synced.")
	metrics.relayedReads = metrics.addCounter("shredstore_raft_relayed_reads_total", "Batches of reads that a follower's relay confirmed.")
	metrics.collectors = append(metrics.collectors, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "shredstore_wal_preloaded_segments_total", Help: "New segments that were loaded into the page cache."},
		func() float64 { return float64(host.log.GetPreloadCount()) }))
	metrics.addGauge("shredstore_raft_unreachable_peers", "Peers that do not answer pings.", host.detector.CountSuspected)
	metrics.addGauge("shredstore_wal_unretired_segments", "Segments that a restart would replay.", func() int {
		first, active := host.log.GetReplayRange()
		return int(active-first) + 1
	})
	metrics.addGauge("shredstore_raft_long_rounds", "1 while the node batches in long rounds, and otherwise 0.", func() int {
		if host.HasLongRounds() {
			return 1
		}
		return 0
	})
	addGroupGauge := func(name, help string, isCounted func(Status) bool) {
		metrics.addGauge(name, help, func() (count int) {
			host.visitGroups(func(group *Group) {
				if isCounted(group.GetStatus()) {
					count++
				}
			})
			return count
		})
	}
	addGroupGauge("shredstore_raft_replicas", "Running replicas.", func(Status) bool { return true })
	addGroupGauge("shredstore_raft_leaders", "Replicas that lead.", func(status Status) bool { return status.IsLeader })
	addGroupGauge("shredstore_raft_leaderless_replicas", "Replicas that know no leader.", func(status Status) bool { return status.Leader == 0 })
	addGroupGauge("shredstore_raft_recovering_replicas", "Replicas that have not caught up since they started.", func(status Status) bool { return status.IsRecovering })
	return metrics
}

func (m *hostMetrics) addCounter(name, help string) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	m.collectors = append(m.collectors, counter)
	return counter
}

func (m *hostMetrics) addGauge(name, help string, getValue func() int) {
	gauge := prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	m.collectors = append(m.collectors, gauge)
}

func (m *hostMetrics) observeSync(batchBytes int, duration time.Duration) {
	m.syncDuration.Observe(duration.Seconds())
	m.writtenBytes.Add(float64(batchBytes))
}

func (m *hostMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, collector := range m.collectors {
		collector.Describe(descriptions)
	}
}

func (m *hostMetrics) Collect(samples chan<- prometheus.Metric) {
	for _, collector := range m.collectors {
		collector.Collect(samples)
	}
}
