package backup

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	minSaveInterval = time.Second
	// saveIntervalFactor makes saving take at most a twentieth of a job's time.
	saveIntervalFactor = 20
	// maxReportedCount bounds the files and ranges that a result lists.
	maxReportedCount = 20
)

// The phases of jobs.
const (
	phaseCheck  = "check"
	phaseExport = "export"
	phaseVerify = "verify"
	phaseImport = "import"
	phaseRepair = "repair"
	phasePrune  = "prune"
)

// JobState is how far a job has advanced. Its slices are never modified in place.
type JobState struct {
	JobID string `json:"job_id"`
	Phase string `json:"phase"`
	// Done holds the users for whom the phase is complete.
	Done []wire.Range `json:"done,omitempty"`
	// Incarnations identifies the partitions into which a restore has imported Done.
	Incarnations uint64                `json:"incarnations,omitempty"`
	Result       adminapi.BackupResult `json:"result"`
	// IsImportComplete means that a restore in phaseRepair has imported everything that is intact.
	IsImportComplete bool `json:"import_complete,omitempty"`
	// StartIndexes holds the applied index of each range's partition when a restore from a backup began.
	StartIndexes map[wire.Range]uint64 `json:"start_indexes,omitempty"`
	// HasSubmittedStart means that StartIndexes came with the submission, so the job reads no
	// later one from a partition that serves users. It needs wire.ClusterVersion5.
	HasSubmittedStart bool `json:"submitted_start,omitempty"`
	// IsPartial means that a backup may have written a partial manifest, so no later attempt copies more. It needs wire.ClusterVersion6.
	IsPartial bool `json:"partial,omitempty"`
	// UndoID is the restore point that a rollback has written before its first change.
	UndoID string `json:"undo_id,omitempty"`
	// Merge is set once a restore from returned replicas may have written. Result then counts only later incarnations.
	Merge *MergeState `json:"merge,omitempty"`
	// Damage lists the files that the next backup must replace.
	Damage layers.DamageList `json:"damage,omitempty"`
}

func overlapsAny(ranges []wire.Range, users wire.Range) bool {
	return slices.ContainsFunc(ranges, users.Overlaps)
}

// sumFractions returns the part of all storage IDs that disjoint ranges hold.
func sumFractions(ranges []wire.Range) (sum float64) {
	getFraction := func(id wire.StorageID) float64 { return float64(binary.BigEndian.Uint64(id[:])) / math.MaxUint64 }
	for _, users := range ranges {
		if sum += getFraction(users.End) - getFraction(users.Start); !users.HasEnd() {
			sum++
		}
	}
	return sum
}

// updateState calls modify under the mutex, and reports the progress.
func (r *jobRun) updateState(modify func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	modify()
	r.reportProgress(r.progress)
}

func (r *jobRun) beginPhase(phase string, taskCount int) {
	r.updateState(func() { r.progress = adminapi.BackupProgress{Phase: phase, TotalPartitions: taskCount} })
}

// beginRangePhase keeps the users that an earlier attempt has finished in phase.
func (r *jobRun) beginRangePhase(phase string, ranges []wire.Range) {
	r.beginPhase(phase, 0)
	r.updateState(func() {
		if r.phaseRanges, r.failedRanges = wire.JoinRanges(ranges...), nil; r.state.Phase != phase {
			r.state.Phase, r.state.Done = phase, nil
		}
		r.updatePercent()
	})
}

// listRemaining returns the users of the phase that need a task. The caller holds the mutex.
func (r *jobRun) listRemaining() []wire.Range {
	return wire.Range{}.ListGaps(slices.Concat(wire.Range{}.ListGaps(r.phaseRanges), r.state.Done, r.failedRanges))
}

func (r *jobRun) updatePercent() {
	if total := sumFractions(r.phaseRanges); total > 0 {
		remaining := sumFractions(r.listRemaining())
		for _, fraction := range r.filledFractions {
			remaining -= fraction
		}
		r.progress.Percent = int(math.Round(100 * (1 - remaining/total)))
	} else if len(r.phaseRanges) > 0 {
		// Each range is one user, whose fraction of all storage IDs rounds to zero.
		r.progress.Percent = 100 * len(r.state.Done) / len(r.phaseRanges)
	}
}

// addResult records a task that has finished the users of covered. The caller holds the mutex.
func (r *jobRun) addResult(covered wire.Range, result *TaskResult) {
	r.state.Done = wire.JoinRanges(append(slices.Clone(r.state.Done), covered)...)
	total := &r.state.Result
	total.WrittenBytes += result.WrittenBytes
	total.VerifiedBytes += result.VerifiedBytes
	total.DeletedBytes += result.DeletedBytes
	total.RestoredObjects += result.RestoredObjects
	total.ExistingObjects += result.ExistingObjects
	total.RemovedObjects += result.RemovedObjects
	total.ErasedObjects += result.ErasedObjects
	total.DamagedObjects += result.DamagedObjects
	total.RepairedVersions += result.RepairedVersions
	total.UnrepairedVersions += result.UnrepairedVersions
	total.UnorderedObjects += result.UnorderedObjects
	total.AddedVersionCount += result.AddedVersionCount
	total.AddedVersions = slices.Concat(total.AddedVersions, result.AddedVersions[:min(len(result.AddedVersions), maxReportedVersionCount-len(total.AddedVersions))])
	addLeftSpans(total, result.LeftSpans)
	total.DivergedUsers += result.DivergedUserCount
	for _, users := range result.DivergedRanges {
		total.DivergedRanges = appendBounded(total.DivergedRanges, users)
	}
	total.IncompleteRanges = appendRanges(total.IncompleteRanges, result.IncompleteRanges)
	r.addDamage(result.Damage, result.OlderDamage)
	r.updatePercent()
}

// addDamage reports all files, and queues for repair those that a new backup can replace.
func (r *jobRun) addDamage(newest, older layers.DamageList) {
	for _, damage := range slices.Concat(newest, older) {
		if damage.File != "" {
			r.state.Result.DamagedFiles = appendBounded(r.state.Result.DamagedFiles, damage.File)
		}
	}
	older = slices.DeleteFunc(slices.Clone(older), func(damage layers.Damage) bool { return !damage.IsDuplicated() })
	r.state.Damage = r.state.Damage.Add(slices.Concat(newest, older)...)
}

func appendBounded(list []string, element string) []string {
	if len(list) >= maxReportedCount || slices.Contains(list, element) {
		return list
	}
	return append(slices.Clone(list), element)
}

// runWhileSaving calls save periodically while run makes progress. A failure to save
// only makes a later attempt repeat more.
func (r *jobRun) runWhileSaving(ctx context.Context, save func(context.Context) error, run func() error) error {
	saveContext, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var saved, done []wire.Range
		for interval := minSaveInterval; wait.Sleep(saveContext, interval) == nil; {
			startedAt := time.Now()
			if r.updateState(func() { done = r.state.Done }); !slices.Equal(done, saved) && save(saveContext) == nil {
				saved, interval = done, max(minSaveInterval, saveIntervalFactor*time.Since(startedAt))
			}
		}
	}()
	err := run()
	cancel()
	<-stopped
	return err
}

// saveState commits the state to the controller.
func (r *jobRun) saveState(ctx context.Context) error {
	var state JobState
	r.updateState(func() { state = r.state })
	return r.Cluster.SaveJobState(ctx, state)
}
