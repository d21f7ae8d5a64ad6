package partition

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "shredstore_storage_"

type metrics struct {
	appliedCommands, reclaimedBytes, copiedBytes, scrubs, splits, deletedUploads prometheus.Counter

	repeatedReads                                                     prometheus.Counter
	refusedCalls, repairs                                             *prometheus.CounterVec
	damagedRecords, indexBytes, queuedDeletions, unmigratedPartitions prometheus.Gauge
}

func newMetrics(s *Server) *metrics {
	factory := promauto.With(s.config.Metrics)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	newCounter := func(name, help string) prometheus.Counter { return newCounters(name, help).WithLabelValues() }
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	exposeValue := func(name, help string, value *atomic.Int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	exposeValue("live_bytes", "Bytes of live values and chunk files at the last reclamation pass.", &s.liveBytes)
	exposeValue("records", "Live records at the last reclamation pass.", &s.recordCount)
	exposeValue("disk_free_bytes", "Free space of the data directory's filesystem.", &s.freeDiskBytes)
	return &metrics{
		appliedCommands:      newCounter("applied_commands_total", "Commands applied by this node's replicas."),
		reclaimedBytes:       newCounter("reclaimed_bytes_total", "Bytes of segments, packs and chunks deleted."),
		copiedBytes:          newCounter("compaction_copied_bytes_total", "Bytes of live values copied to packs."),
		splits:               newCounter("splits_total", "Splits applied by this node's replicas."),
		scrubs:               newCounter("scrubs_total", "Finished scrubs of all replicas."),
		repeatedReads:        newCounter("repeated_reads_total", "Reads that ran again because their shared confirmation failed."),
		refusedCalls:         newCounters("refused_calls_total", "Calls refused because a queue or the disk was full.", "reason"),
		repairs:              newCounters("repairs_total", "Missing or damaged values and chunks copied from peers.", "kind"),
		damagedRecords:       newGauge("damaged_records", "Records that the last scrub could not repair."),
		deletedUploads:       newCounter("deleted_uploads_total", "Dead blobs and aborted uploads whose chunks were deleted from their volumes."),
		queuedDeletions:      newGauge("queued_deletions", "Dead uploads that wait for a download or a backup, in the partitions that the node leads."),
		unmigratedPartitions: newGauge("unmigrated_partitions", "Partitions that the node leads and that may still have blobs in chunk files."),
		indexBytes:           newGauge("index_bytes", "Disk space of the index at the last reclamation pass."),
	}
}
