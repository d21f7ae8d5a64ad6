package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// slowStartTimeout is the further wait for the partitions without which a restore is not accepted. A repeated submission
// starts afresh, so this bounds how slow a partition may be. The whole wait must stay below the gateway's timeout of 15 s.
const slowStartTimeout = 7 * time.Second

// Start is where a restore began in its partitions, before the job was accepted. It needs wire.ClusterVersion5.
type Start struct {
	// Indexes is as JobState.StartIndexes. It lacks the partitions that seem lost or await a restore.
	Indexes map[wire.Range]uint64 `json:"indexes"`
	// PrecedingJobID is the queue's last job before Indexes were read. ReadStart has compared the
	// submission with the jobs up to that one, and Queue.Submit compares it with the later ones.
	PrecedingJobID string `json:"preceding_job_id,omitempty"`
}

// ReadStart returns the Submission.Start of a restore, or nil if submission needs none. listDamaged returns the
// users whose partitions have no majority. A restore of all users is accepted beside those, since it may have to re-create them.
//
// It fails with wire.ErrOverloaded if the job cannot be accepted yet, and the same submission may then be repeated.
// A gateway would retry wire.ErrUnavailable until its client has timed out, and so hide the reason.
func (c *Coordinator) ReadStart(
	ctx context.Context, submission *Submission, queue *Queue, policy adminapi.Policy, listDamaged func() []wire.Range,
) (*Start, error) {
	job := Job{User: submission.User, Selection: submission.Selection}
	job.ID, job.Request = rand.Text(), submission.Request
	if !job.needsStart() || queue.findRequest(job.Request.RequestID) != nil {
		return nil, nil
	}
	start := &Start{Indexes: map[wire.Range]uint64{}}
	if len(queue.Jobs) > 0 {
		start.PrecedingJobID = queue.Jobs[len(queue.Jobs)-1].ID
	}
	run := &jobRun{Coordinator: c, job: job, policy: policy, reportProgress: func(adminapi.BackupProgress) {}}
	// collectIndexes returns the selected users that still lack an index, which makes the error redundant.
	collectIndexes := func(ranges []wire.Range, timeout time.Duration) []wire.Range {
		served := listUnstarted(run.listServedPartitions(ranges), start.Indexes)
		_ = run.collectStartIndexes(ctx, served, timeout, func(indexes map[wire.Range]uint64) error {
			maps.Copy(start.Indexes, indexes)
			return nil
		})
		return run.excludeEmptyPartitions(listUnstarted(ranges, start.Indexes))
	}
	silent := collectIndexes(job.listSelectedRanges(), availableStartTimeout)
	if job.Request.All && len(silent) > 0 {
		silent = wire.SubtractRanges(silent, listDamaged())
	}
	silent = collectIndexes(silent, slowStartTimeout)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(silent) > 0 {
		return nil, fmt.Errorf("the restore has not begun, because the partition of range %s is unavailable; "+
			"`shredstore partition list` shows its state: %w", silent[0], wire.ErrOverloaded)
	}
	return start, job.checkStart(start, queue.ListUnfinished())
}

// checkStart fails with wire.ErrOverloaded if j could not keep start after one of others has run.
func (j *Job) checkStart(start *Start, others []Job) error {
	selected := j.listSelectedRanges()
	unstarted := listUnstarted(selected, start.Indexes)
	for _, other := range others {
		if !other.isRestore() || other.Request.DryRun {
			continue
		}
		written := []wire.Range{{}}
		if !other.IsFinished && !other.Request.FromReturned { // A finished job has dropped its Selection.
			written = other.listSelectedRanges()
		}
		// The imports of other count as changes by clients, so j keeps them. That is its correct result,
		// unless it has to replace them with different contents.
		affected := unstarted
		if j.Request.Overwrite && j.Request.BackupID != other.Request.BackupID {
			affected = selected
		}
		if haveCommonUsers(affected, written) {
			return fmt.Errorf("the restore has not begun, because restore job %s writes to the same users; "+
				"wait for it, or run `shredstore backup cancel`: %w", other.ID, wire.ErrOverloaded)
		}
	}
	return nil
}

func haveCommonUsers(left, right []wire.Range) bool {
	return !slices.Equal(wire.SubtractRanges(left, right), wire.JoinRanges(left...))
}
