package keyservice

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/keyapi"
)

type metric[Source any] struct {
	description *prometheus.Desc
	getValue    func(Source) float64
}

func newMetric[Source any](name, help string, getValue func(Source) float64) metric[Source] {
	return metric[Source]{description: prometheus.NewDesc("shredstore_"+name, help, nil, nil), getValue: getValue}
}

// nodeCounters are reported by every key node.
var nodeCounters = []metric[*storeOwner]{
	newMetric("seal_store_writes_total", "Slot writes in the lifetime of the seal store.",
		func(o *storeOwner) float64 { return float64(o.store.WriteCount()) }),
	newMetric("seal_store_repairs_total", "Times that the damaged or deleted seal store was rewritten.",
		func(o *storeOwner) float64 { return float64(o.store.RepairCount()) }),
	newMetric("key_lookups_total", "User key lookups answered.",
		func(o *storeOwner) float64 { return float64(o.lookupCount.Load()) }),
}

// erasureRequestCounter is absent while the node has no replica, since 0 would read as a reset.
var erasureRequestCounter = newMetric("erasure_requests_total",
	"Users whose erasure was requested, at once or on a schedule, since the cluster was created.", countErasureRequests)

var storeHealthGauge = newMetric("seal_store_healthy", "1 if the seal store was read back intact in the last 5 seconds.",
	func(o *storeOwner) float64 { return convertToNumber(o.isStoreHealthy()) })

// leaderGauges are reported by the leader only.
var leaderGauges = []metric[keyapi.Status]{
	newMetric("key_root_open", "1 if the leader has recombined the root.",
		func(s keyapi.Status) float64 { return convertToNumber(s.RootOpen) }),
	newMetric("key_epoch", "Number of the current epoch.",
		func(s keyapi.Status) float64 { return float64(s.Epoch) }),
	newMetric("key_tree_depth", "Levels of the key tree. The fraction is the progress of a deepening.",
		func(s keyapi.Status) float64 { return s.TreeDepth }),
	newMetric("key_users", "Users that have a key and no tombstone.",
		func(s keyapi.Status) float64 { return float64(s.UserCount) }),
	newMetric("key_receipts", "Receipts issued since the cluster was created.",
		func(s keyapi.Status) float64 { return float64(s.ReceiptCount) }),
	newMetric("key_pending_erasures", "Erasure requests without a receipt.",
		func(s keyapi.Status) float64 { return float64(s.PendingErasureCount) }),
	newMetric("key_oldest_pending_erasure_seconds", "Age of the oldest erasure request without a receipt.",
		func(s keyapi.Status) float64 { return s.OldestPendingSeconds }),
	newMetric("key_scheduled_erasures", "Erasures that wait for their time or for the release of a hold.",
		func(s keyapi.Status) float64 { return float64(s.ScheduledErasureCount) }),
	newMetric("key_holds", "Users under a legal hold.",
		func(s keyapi.Status) float64 { return float64(s.HoldCount) }),
	newMetric("key_root_share_margin", "Root shares beyond the threshold, in confirmed seal stores that were just read back.", countSpareShares),
	newMetric("key_unconfirmed_seal_stores", "Members that were replaced automatically and are not confirmed.", countUnconfirmedStores),
	newMetric("key_nodes_awaiting_confirmation", "Key nodes that lack their seal store and wait for an administrator.",
		func(s keyapi.Status) float64 { return float64(len(s.WaitingNodes)) }),
	newMetric("key_abandoned_seal_stores", "Seal stores of former members that are not known to be destroyed.",
		func(s keyapi.Status) float64 { return float64(len(s.AbandonedStores)) }),
	newMetric("key_archive_lag_seconds", "Age of the oldest change that the key archive lacks.",
		func(s keyapi.Status) float64 { return s.Archive.LagSeconds }),
	newMetric("key_archive_recoverable", "1 if a majority of the current seal stores opens the key archive.",
		func(s keyapi.Status) float64 { return convertToNumber(s.Archive.Recoverable) }),
	newMetric("key_archive_missing_mirrors", "Mirrors of the key archive on storage nodes that are unreachable or behind.",
		func(s keyapi.Status) float64 {
			return float64(len(s.Archive.Mirrors) - s.Archive.CountCurrentMirrors())
		}),
}

func countErasureRequests(r *replica) float64 {
	view := r.machine.getView()
	return float64(view.RequestCount + view.Schedules.DeferredTotal - view.Schedules.StartedTotal)
}

func convertToNumber(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func countSpareShares(status keyapi.Status) float64 {
	margin := -float64(status.ShareThreshold)
	for _, member := range status.Members {
		margin += convertToNumber(member.HasShare)
	}
	return margin
}

func countUnconfirmedStores(status keyapi.Status) (count float64) {
	for _, member := range status.Members {
		count += convertToNumber(member.IsUnconfirmed)
	}
	return count
}

// collector implements prometheus.Collector.
type collector struct{ owner *storeOwner }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- storeHealthGauge.description
	descriptions <- erasureRequestCounter.description
	for _, counter := range nodeCounters {
		descriptions <- counter.description
	}
	for _, gauge := range leaderGauges {
		descriptions <- gauge.description
	}
}

func (c collector) Collect(samples chan<- prometheus.Metric) {
	samples <- prometheus.MustNewConstMetric(storeHealthGauge.description, prometheus.GaugeValue, storeHealthGauge.getValue(c.owner))
	for _, counter := range nodeCounters {
		samples <- prometheus.MustNewConstMetric(counter.description, prometheus.CounterValue, counter.getValue(c.owner))
	}
	r := c.owner.current.Load()
	if r == nil {
		return
	}
	samples <- prometheus.MustNewConstMetric(erasureRequestCounter.description, prometheus.CounterValue, erasureRequestCounter.getValue(r))
	if t := r.logic.GetTerm(); t != nil {
		status := t.Services.(*term).buildStatus()
		for _, gauge := range leaderGauges {
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, gauge.getValue(status))
		}
	}
}
