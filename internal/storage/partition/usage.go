package partition

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/storage/engine"
)

// loadSampleCount is the number of recent batches from which a split by load is chosen.
const loadSampleCount = 256

// maxReportedRuleChanges bounds placement.PartitionUsage.UnfinishedRuleChanges, which each heartbeat repeats.
const maxReportedRuleChanges = 64

// usageMeter measures a partition for the controller. It costs a request batch two
// atomic additions and one store.
type usageMeter struct {
	writeCount, readCount atomic.Uint64
	// samples holds the first 8 bytes of one user of each recent batch.
	samples     [loadSampleCount]atomic.Uint64
	sampleCount atomic.Uint64
	size        atomic.Pointer[engine.PartitionSize]
	// unfinishedRuleChanges is nil until the replica has looked for work as the leader.
	unfinishedRuleChanges atomic.Pointer[[]wire.StorageID]

	// The fields below belong to TakeUsage.
	takenAt         time.Time
	takenGeneration uint32
	// hadRecords makes a partition that has become empty report its new size once.
	hadRecords bool
}

// recordRequests counts a call of a client in counter, which belongs to r.usage.
func (r *replica) recordRequests(counter *atomic.Uint64, requestCount int, user wire.StorageID) {
	r.usage.recordBatch(counter, requestCount, user)
	r.server.host.CountRequests(requestCount)
}

func (m *usageMeter) recordBatch(counter *atomic.Uint64, requestCount int, user wire.StorageID) {
	counter.Add(uint64(requestCount))
	m.samples[(m.sampleCount.Add(1)-1)%loadSampleCount].Store(binary.BigEndian.Uint64(user[:]))
}

// listSamples returns the sampled users in users, in order, or none if there are too few.
func (m *usageMeter) listSamples(users wire.Range) (samples []wire.StorageID) {
	for index := range min(m.sampleCount.Load(), loadSampleCount) {
		var user wire.StorageID
		binary.BigEndian.PutUint64(user[:], m.samples[index].Load())
		if users.Contains(user) {
			samples = append(samples, user)
		}
	}
	if len(samples) < loadSampleCount/4 {
		return nil
	}
	slices.SortFunc(samples, wire.StorageID.Compare)
	return samples
}

// TakeUsage returns the usage, since the last call, of the partitions that the node has
// led throughout that time. It omits those that are empty and idle. Calls must not overlap.
func (s *Server) TakeUsage(now time.Time) (usages []placement.PartitionUsage) {
	for _, r := range s.listRunningReplicas() {
		meter := &r.usage
		if !r.isLeader.Load() {
			meter.takenAt = time.Time{}
			meter.unfinishedRuleChanges.Store(nil)
			continue
		}
		descriptor, _ := r.partition.GetDescriptor()
		usage := placement.PartitionUsage{
			Partition: r.partition.ID(), Generation: descriptor.Generation, Duration: now.Sub(meter.takenAt),
			WriteCount: meter.writeCount.Swap(0), ReadCount: meter.readCount.Swap(0),
		}
		if size := meter.size.Load(); size != nil && size.Generation == descriptor.Generation {
			usage.SizeBytes, usage.RecordCount = &size.SizeBytes, size.RecordCount
		}
		if users := meter.unfinishedRuleChanges.Load(); users != nil {
			usage.UnfinishedRuleChanges = *users
		}
		// The controller estimates an unreported partition at the average size, which would be wrong for an empty
		// half of a split.
		hasContents := usage.RecordCount > 0 || meter.hadRecords || len(usage.UnfinishedRuleChanges) > 0
		isUsed := hasContents || usage.WriteCount+usage.ReadCount > 0 || usage.Generation > 0
		// Only a later report clears IsPinned, so it is set only for a partition that is reported even when idle.
		usage.IsPinned = (usage.RecordCount > 0 || usage.Generation > 0) &&
			(len(r.partition.ListPins()) > 0 || r.partition.GetChunkFilePhase() == engine.ChunkFilesClosed)
		if isUsed && !meter.takenAt.IsZero() && meter.takenGeneration == descriptor.Generation {
			usages = append(usages, usage)
		}
		meter.takenAt, meter.takenGeneration, meter.hadRecords = now, descriptor.Generation, usage.RecordCount > 0
	}
	return usages
}
