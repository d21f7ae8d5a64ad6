package controller

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/topology"
)

const (
	// loadTimeConstant is the age at which a report counts 1/e as much as a new one.
	loadTimeConstant = 30 * time.Second
	// growthTimeConstant does the same for a change of size. It is about the time by which the
	// size of a quickly growing partition may be outdated.
	growthTimeConstant = 5 * time.Minute
	// minSustainedDuration is how long a load is observed before it splits or spreads partitions.
	minSustainedDuration = 10 * time.Second
	// usageLifetime outlives a change of leader. An empty and idle partition is not reported.
	usageLifetime = 30 * time.Second
)

// usageHistory is the leader's volatile knowledge of one generation of a partition.
type usageHistory struct {
	latest     placement.PartitionUsage
	receivedAt time.Time
	observed   time.Duration
	// These sums decay with loadTimeConstant.
	writeCount, readCount, seconds float64
	// growthBytes decays with growthTimeConstant. It includes the first size, whose age is unknown.
	growthBytes float64
}

func getSizeBytes(usage placement.PartitionUsage) float64 {
	if usage.SizeBytes == nil {
		return 0
	}
	return float64(*usage.SizeBytes)
}

// usageTable holds what the partitions' leaders have measured.
type usageTable struct {
	mutex     sync.Mutex
	histories map[wire.PartitionID]usageHistory
}

func (t *usageTable) recordUsage(usages []placement.PartitionUsage, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.histories == nil {
		t.histories = map[wire.PartitionID]usageHistory{}
	}
	for _, usage := range usages {
		history := t.histories[usage.Partition]
		if usage.Duration <= 0 || usage.Generation < history.latest.Generation {
			continue
		}
		if usage.Generation > history.latest.Generation || now.Sub(history.receivedAt) > usageLifetime {
			history = usageHistory{}
		}
		if usage.SizeBytes == nil {
			usage.SizeBytes, usage.RecordCount = history.latest.SizeBytes, history.latest.RecordCount
		}
		// Silence between two reports is time without requests.
		elapsed := usage.Duration
		if !history.receivedAt.IsZero() && history.latest.RecordCount == 0 {
			elapsed = max(elapsed, now.Sub(history.receivedAt))
		}
		decay := math.Exp(-elapsed.Seconds() / loadTimeConstant.Seconds())
		growthDecay := math.Exp(-elapsed.Seconds() / growthTimeConstant.Seconds())
		t.histories[usage.Partition] = usageHistory{
			latest: usage, receivedAt: now, observed: history.observed + elapsed, seconds: decay*history.seconds + elapsed.Seconds(),
			writeCount: decay*history.writeCount + float64(usage.WriteCount), readCount: decay*history.readCount + float64(usage.ReadCount),
			growthBytes: max(growthDecay*history.growthBytes+getSizeBytes(usage)-getSizeBytes(history.latest), 0),
		}
	}
}

// listHistories returns the recent histories that describe the current ranges.
func (t *usageTable) listHistories(records *topology.Records, now time.Time) map[wire.PartitionID]usageHistory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	histories := maps.Clone(t.histories)
	maps.DeleteFunc(histories, func(id wire.PartitionID, history usageHistory) bool {
		partition := records.GetPartition(id)
		return partition == nil || partition.Generation != history.latest.Generation || now.Sub(history.receivedAt) > usageLifetime
	})
	return histories
}

func (h usageHistory) getUsage() (usage topology.Usage) {
	if h.seconds > 0 {
		usage.WritesPerSecond, usage.ReadsPerSecond = h.writeCount/h.seconds, h.readCount/h.seconds
	}
	usage.HasSize, usage.SizeBytes, usage.RecentGrowthBytes = h.latest.SizeBytes != nil, getSizeBytes(h.latest), h.growthBytes
	usage.IsLoadSustained, usage.IsPinned = h.observed >= minSustainedDuration, h.latest.IsPinned
	return usage
}
