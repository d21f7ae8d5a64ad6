package controller

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/adminapi"
)

func describeGauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("shredstore_"+name, help, labels, nil)
}

var (
	leaderGauge           = describeGauge("controller_leader", "1 on the controller leader, which alone exports the cluster's gauges.")
	partitionsGauge       = describeGauge("partitions", "Partitions in the cluster.")
	underReplicatedGauge  = describeGauge("partitions_under_replicated", "Partitions with fewer healthy replicas than their target.")
	unavailableGauge      = describeGauge("partitions_unavailable", "Partitions without a healthy majority.")
	movingGauge           = describeGauge("partitions_moving", "Partitions with a membership change in progress.")
	missingReplicasGauge  = describeGauge("partitions_with_missing_replicas", "Restored or recovered partitions that free no unreferenced chunks until their lost replicas are given up.")
	returnedGauge         = describeGauge("returned_replicas", "Returned replicas that wait to be recovered or discarded. Their partitions free no unreferenced chunks either.")
	nodeUpGauge           = describeGauge("cluster_node_up", "1 if the node contacted the controller recently.", "node", "role", "zone")
	maintenanceGauge      = describeGauge("cluster_node_in_maintenance", "1 while a maintenance window postpones the rebuild of the node's replicas.", "node")
	nodeSlowGauge         = describeGauge("cluster_node_slow", "1 if the node hands over its leaderships, or the gateway fails /readyz, because it is slow or half connected.", "node", "role")
	diskGauge             = describeGauge("cluster_node_disk_bytes", "Size of a storage node's filesystem.", "node")
	diskFreeGauge         = describeGauge("cluster_node_disk_free_bytes", "Free space of a storage node's filesystem.", "node")
	backupAgeGauge        = describeGauge("backup_age_seconds", "Time since the newest complete backup started, or else since the cluster was created.")
	recoveryPointGauge    = describeGauge("backup_recovery_point_age_seconds", "Time since the moment before which the newest restore point has every acknowledged write.")
	backupFailedGauge     = describeGauge("backup_job_failed", "1 if the last job of the operation, create, prune or rolling verify, failed.", "operation")
	backupIncompleteGauge = describeGauge("backup_omitted_objects", "Objects that the last backup left out, because no replica had an intact copy.")
	backupUnprunedGauge   = describeGauge("backup_unpruned_repositories", "Former repositories that hold a backup beyond the retention, or cannot be listed.")
	backupDamagedGauge    = describeGauge("backup_damaged", "1 from when a job finds a damaged repository file until it is replaced, and while the last backup cannot be found.")
)

// metricsCollector computes the gauges at each scrape.
type metricsCollector struct{ controller *Controller }

func (c metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		leaderGauge, partitionsGauge, underReplicatedGauge, unavailableGauge, movingGauge, missingReplicasGauge, returnedGauge,
		nodeUpGauge, maintenanceGauge, nodeSlowGauge, diskGauge, diskFreeGauge, backupAgeGauge, recoveryPointGauge,
		backupFailedGauge, backupDamagedGauge, backupIncompleteGauge, backupUnprunedGauge, keyMajorityGauge, partitionMajorityGauge, volumeMajorityGauge,
	} {
		descriptions <- description
	}
	for _, description := range volumeGauges {
		descriptions <- description
	}
}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	indicator := map[bool]float64{true: 1}
	l := c.controller.leader.Load()
	emit(leaderGauge, indicator[l != nil])
	if l == nil || time.Since(l.heartbeats.createdAt) < contactWindow {
		return
	}
	o := l.observe(time.Now().Add(-downTimeout))
	o.emitVolumeGauges(emit)
	emitDomainGauges(l.listCriticalDomains(o), emit)
	counts := o.countPartitions()
	emit(partitionsGauge, float64(counts.Total))
	emit(underReplicatedGauge, float64(counts.UnderReplicated))
	emit(unavailableGauge, float64(counts.Unavailable))
	emit(movingGauge, float64(counts.Moving))
	emit(missingReplicasGauge, float64(len(o.Records.ListWithMissingReplicas())))
	emit(returnedGauge, float64(o.Records.CountReturnedReplicas()))
	for _, node := range o.describeNodes() {
		if node.State != adminapi.NodeRemoved {
			emit(nodeUpGauge, indicator[node.IsUp], node.Name, node.Role, node.Zone)
			emit(maintenanceGauge, indicator[!node.MaintenanceUntil.IsZero()], node.Name)
			emit(nodeSlowGauge, indicator[node.Slowness != ""], node.Name, node.Role)
		}
		if node.DiskBytes > 0 {
			emit(diskGauge, float64(node.DiskBytes), node.Name)
			emit(diskFreeGauge, float64(node.FreeBytes), node.Name)
		}
	}
	if l.getRepositoryLocation(o.Policy) != "" {
		emit(backupAgeGauge, l.clock.Now().Sub(cmp.Or(o.Jobs.GetLastBackupTime(), o.Jobs.CreatedAt)).Abs().Seconds())
		if age, isMeasured := l.measureRecoveryPointAge(o.Policy, &o.Jobs); isMeasured {
			emit(recoveryPointGauge, age.Seconds())
		}
		emit(backupIncompleteGauge, float64(o.Jobs.GetLastFinished(adminapi.BackupCreate).Result.DamagedObjects))
		emit(backupUnprunedGauge, float64(l.countUnprunedRepositories()))
		emit(backupDamagedGauge, indicator[o.Jobs.HasDamage() || l.getProbeError(&o.Jobs) != nil])
		for _, operation := range []adminapi.BackupOperation{adminapi.BackupCreate, adminapi.BackupPrune, adminapi.BackupVerify} {
			emit(backupFailedGauge, indicator[o.Jobs.GetLastFinished(operation).Error != ""], string(operation))
		}
	}
}
