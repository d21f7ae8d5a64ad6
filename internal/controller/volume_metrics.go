package controller

import "github.com/prometheus/client_golang/prometheus"

var (
	volumesGauge                = describeGauge("volumes", "Volumes in the cluster.")
	openVolumesGauge            = describeGauge("volumes_open", "Volumes that receive new uploads.")
	underReplicatedVolumesGauge = describeGauge("volumes_under_replicated", "Volumes with fewer current and undamaged replicas than they should have.")
	unavailableVolumesGauge     = describeGauge("volumes_unavailable", "Volumes without a majority on working disks.")
	movingVolumesGauge          = describeGauge("volumes_moving", "Volumes with a replica that is being copied or removed.")
	lostVolumesGauge            = describeGauge("volumes_lost", "Volumes whose disks were all replaced or removed or lost the files, and that objects refer to.")
	fewZonesVolumesGauge        = describeGauge("volumes_in_too_few_zones", "Volumes with several replicas in one zone although the cluster has enough zones.")
	incompleteVolumesGauge      = describeGauge("volumes_incomplete", "Volumes that were rebuilt without a majority, and may lack their latest chunks.")
	damagedChunksGauge          = describeGauge("volumes_damaged_chunks", "Copies of chunks that are damaged and not yet repaired.")
	volumeBytesGauge            = describeGauge("volumes_stored_bytes", "Bytes of one replica of every volume.")

	volumeGauges = []*prometheus.Desc{
		volumesGauge, openVolumesGauge, underReplicatedVolumesGauge, unavailableVolumesGauge, movingVolumesGauge,
		lostVolumesGauge, fewZonesVolumesGauge, incompleteVolumesGauge, damagedChunksGauge, volumeBytesGauge,
	}
)

func (o *observation) emitVolumeGauges(emit func(description *prometheus.Desc, value float64, labels ...string)) {
	counts := o.assessVolumes().Counts
	emit(volumesGauge, float64(counts.Total))
	emit(openVolumesGauge, float64(counts.Open))
	emit(underReplicatedVolumesGauge, float64(counts.UnderReplicated))
	emit(unavailableVolumesGauge, float64(counts.Unavailable))
	emit(movingVolumesGauge, float64(counts.Moving))
	emit(lostVolumesGauge, float64(counts.Lost))
	emit(fewZonesVolumesGauge, float64(counts.InTooFewZones))
	emit(incompleteVolumesGauge, float64(counts.Incomplete))
	emit(damagedChunksGauge, float64(counts.DamagedChunks))
	emit(volumeBytesGauge, float64(counts.StoredBytes))
}
