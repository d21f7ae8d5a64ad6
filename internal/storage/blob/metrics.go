package blob

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "shredstore_blob_"

type metrics struct {
	writtenBytes, readBytes, copiedBytes, reclaimedBytes, scrubbedBytes           prometheus.Counter
	syncs, deletedUploads, damagedChunks, rebuiltIndexes, removedReplicas, scrubs prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	s.config.Metrics.MustRegister(diskCollector{s})
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(s.config.Metrics).NewCounter(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help})
	}
	return &metrics{
		writtenBytes:    newCounter("written_bytes", "Bytes appended to volumes, copies included."),
		readBytes:       newCounter("read_bytes", "Bytes of chunks sent to clients and peers."),
		copiedBytes:     newCounter("copied_bytes", "Bytes of chunks fetched from peers for repair or rebalancing."),
		reclaimedBytes:  newCounter("reclaimed_bytes", "Bytes of deleted chunks returned to the filesystem."),
		scrubbedBytes:   newCounter("scrubbed_bytes", "Bytes that scrubs have verified."),
		syncs:           newCounter("syncs", "Batches of chunks that were synced."),
		deletedUploads:  newCounter("deleted_uploads", "Deletions stored."),
		damagedChunks:   newCounter("damaged_chunks", "Chunks that were found damaged."),
		rebuiltIndexes:  newCounter("rebuilt_indexes", "Damaged indexes that were rebuilt from their volumes."),
		removedReplicas: newCounter("removed_replicas", "Replicas removed after a move or the deletion of their last chunk."),
		scrubs:          newCounter("scrubs", "Finished passes over a disk."),
	}
}

func describeDiskGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+"disk_"+name, help, []string{"directory"}, nil)
}

var (
	diskUpGauge         = describeDiskGauge("up", "1 if the disk is registered and its last write succeeded in time.")
	diskUsedGauge       = describeDiskGauge("used_bytes", "Bytes taken by chunks.")
	diskAvailableGauge  = describeDiskGauge("available_bytes", "Bytes that chunks may still take.")
	diskFilesystemGauge = describeDiskGauge("filesystem_used_bytes", "Bytes in use on the filesystem, with other files and any deleted chunks that it keeps.")
	diskChunksGauge     = describeDiskGauge("chunks", "Intact chunks.")
)

// diskCollector computes the gauges at each scrape, without I/O.
type diskCollector struct{ store *Store }

func (diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{diskUpGauge, diskUsedGauge, diskAvailableGauge, diskFilesystemGauge, diskChunksGauge} {
		descriptions <- description
	}
}

func (c diskCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, directory := range c.store.directories {
		report, d := directory.describe()
		var up, chunkCount uint64
		if report.Problem == "" {
			up = 1
		}
		if d != nil {
			for _, r := range d.listReplicas() {
				replica := r.getReport(report.ID)
				report.UsedBytes, chunkCount = report.UsedBytes+replica.StoredBytes, chunkCount+replica.ChunkCount
			}
		}
		for description, value := range map[*prometheus.Desc]uint64{
			diskUpGauge: up, diskUsedGauge: report.UsedBytes, diskAvailableGauge: report.AvailableBytes, diskChunksGauge: chunkCount,
			diskFilesystemGauge: report.FilesystemUsedBytes,
		} {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), directory.path)
		}
	}
}
