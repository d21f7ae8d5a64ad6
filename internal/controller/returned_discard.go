package controller

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup"
)

// recordLostChanges tells the partitions which changes a forced discard loses, so that no replica which returns later undoes them.
func (l *leader) recordLostChanges(ctx context.Context, request adminapi.DiscardReturnedRequest) error {
	if l.getClusterVersion() < wire.ClusterVersion5 {
		return nil
	}
	comparison, err := l.runComparison(ctx, request.ComparisonJobID, nil)
	if err == nil && comparison.IsCanceled() {
		err = fmt.Errorf("nothing was discarded: comparison %s was canceled: %w", comparison.ID, wire.ErrConflict)
	}
	if err != nil || !backup.HasLostChanges(&comparison.Result) { // A replica that cannot be compared can still be discarded.
		return err
	}
	recording, err := l.runComparison(ctx, "", request.IDs)
	if err == nil && !recording.Result.HasComparedAll {
		err = fmt.Errorf("nothing was discarded: %s; send the request again: %w", recording.Error, wire.ErrConflict)
	}
	return err
}

// runComparison returns a finished dry run over the current returned replicas with discardedIDs. It reuses the job with knownID,
// a running one, or one that has compared all. If ctx ends first, the error is transient, and the repeated request continues the wait.
func (l *leader) runComparison(ctx context.Context, knownID string, discardedIDs []string) (job adminapi.BackupJob, err error) {
	digest := backup.ComputeComparisonDigest(l)
	for _, earlier := range l.machine.takeSnapshot().Jobs.Jobs {
		isUsable := !earlier.IsFinished || earlier.Result.ComparisonDigest == digest && (earlier.Result.HasComparedAll || earlier.ID == knownID)
		if isUsable && earlier.Request.FromReturned && earlier.Request.DryRun && slices.Equal(earlier.Request.DiscardedIDs, discardedIDs) {
			job = earlier.BackupJob
		}
	}
	if job.ID == "" {
		job, err = l.submitJob(ctx, backup.Submission{Request: adminapi.BackupRequest{
			RequestID: rand.Text(), Operation: adminapi.BackupRestore, FromReturned: true, DryRun: true, DiscardedIDs: discardedIDs,
		}})
	}
	for err == nil && !job.IsFinished && ctx.Err() == nil {
		job, err = l.waitForJob(ctx, job.ID)
	}
	if err == nil && (!job.IsFinished || !job.IsCanceled() && job.Result.ComparisonDigest != digest) {
		err = fmt.Errorf("nothing is discarded until job %s has compared the current returned replicas; send the request again: %w", job.ID, wire.ErrUnavailable)
	}
	return job, err
}
