package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// stallTimeout is how long one step of a job may make no progress before the
// job fails.
const stallTimeout = 2 * time.Minute

// ErrCanceled is the cause with which an administrator's request ends a job's context.
var ErrCanceled = errors.New(adminapi.CanceledJobError)

// Lineage identifies the history within which a partition's log indexes compare.
type Lineage = layers.Lineage

// Partition is a partition and the users that the controller last knew it to hold.
type Partition struct {
	ID    wire.PartitionID
	Range wire.Range
	// IsEmpty means that a restore has re-created the partition and not yet filled it.
	IsEmpty bool
	// IsFilling means that the partition itself records which of its users are restored.
	IsFilling bool
	Lineage   Lineage
}

// Cluster is what a Coordinator needs from the controller.
type Cluster interface {
	GetClusterVersion() wire.ClusterVersion
	// ListOverlapping returns the partitions that hold users.
	ListOverlapping(users wire.Range) []Partition
	// ListTaskNodes returns the storage nodes that are up and hold partition, the
	// preferred leader first. If there are none, it returns another node that is up.
	ListTaskNodes(partition wire.PartitionID) []wire.NodeID
	// GetLineage fails if partition has no data to back up.
	GetLineage(partition wire.PartitionID) (Lineage, error)
	// RecreateLostPartitions replaces the partitions that have lost their majority
	// for good with empty ones, unless request is a dry run, and returns them in
	// order. They serve no user until a restore of all users has succeeded.
	RecreateLostPartitions(ctx context.Context, request adminapi.BackupRequest) ([]wire.PartitionID, error)
	// ListReturned returns the returned replicas that nodes keep.
	ListReturned() []ReturnedReplica
	// SaveJobState commits the Job.State from which another leader resumes.
	SaveJobState(ctx context.Context, state JobState) error
}

// KeyService is the part of keyclient.Client that a Coordinator uses.
type KeyService interface {
	WaitForArchivedUsers(ctx context.Context) (keyapi.ArchivedUsers, error)
	ListErased(ctx context.Context, after keyapi.FeedPosition) (keyapi.ErasedPage, error)
	ListUsers(ctx context.Context, cursor string, limit int) (keyapi.UserPage, error)
	ListHeld(ctx context.Context, cursor string) (keyapi.HeldPage, error)
}

// Fencer is the part of storageclient.Client that a Coordinator uses.
type Fencer interface {
	Fence(ctx context.Context, users []wire.StorageID) []error
	SetHolds(ctx context.Context, users []wire.StorageID, isHeld bool, sequence uint64) []error
	CommitRecoveryStep(ctx context.Context, kind storageapi.CommandKind, partition placement.Assignment) error
	ObserveEntry(ctx context.Context, partition wire.PartitionID, node wire.NodeID, entry storageapi.CommittedEntry) error
}

// Coordinator runs jobs on a key node.
type Coordinator struct {
	*Store
	Endpoint *transport.Endpoint
	Cluster  Cluster
	Keys     KeyService
	Fencer   Fencer
	// Archiver may be nil if no job is a rollback.
	Archiver *Archiver
	// IsJobInherited means that an earlier controller leader may have run a part of the job.
	IsJobInherited bool
}

// jobRun is one attempt at a job.
type jobRun struct {
	*Coordinator
	job            Job
	policy         adminapi.Policy
	reportProgress func(adminapi.BackupProgress)
	// outcome receives what is known only when the job ends.
	outcome Outcome
	// fillManifests is the cache of setFillEntries.
	fillManifests sync.Map
	// undoEntries are those of JobState.UndoID.
	undoEntries []layers.Entry

	// deletionSlots bounds the requests with which a prune deletes files.
	deletionSlots *semaphore.Weighted

	mutex    sync.Mutex
	state    JobState
	progress adminapi.BackupProgress
	// phaseRanges are the users of the current phase.
	phaseRanges []wire.Range
	// filledFractions holds the TaskResult.DoneFraction of each unfinished fill.
	filledFractions map[wire.PartitionID]float64
	// failedRanges could not be read at all, and failure is the first reason.
	failedRanges []wire.Range
	failure      error
}

// RunJob runs job to its end. After an interruption it may be called again, on
// any key node, and then resumes the job.
func (c *Coordinator) RunJob(ctx context.Context, job Job, policy adminapi.Policy, reportProgress func(adminapi.BackupProgress)) Outcome {
	run := &jobRun{Coordinator: c, job: job, policy: policy, reportProgress: reportProgress, state: JobState{JobID: job.ID}}
	run.filledFractions, run.deletionSlots = map[wire.PartitionID]float64{}, semaphore.NewWeighted(maxKeyDeletionCount)
	if job.State != nil {
		run.state = *job.State
	}
	var err error
	switch job.Request.Operation {
	case adminapi.BackupCreate:
		err = run.createBackup(ctx)
	case adminapi.BackupVerify:
		err = run.verifyBackups(ctx)
	case adminapi.BackupRestore:
		err = run.restoreBackup(ctx)
	case adminapi.BackupPrune:
		err = run.pruneBackups(ctx)
	}
	outcome := run.outcome
	outcome.JobID, outcome.Result, outcome.Damage = job.ID, run.state.Result, run.state.Damage
	outcome.Result.UndoID = run.state.UndoID
	if err != nil && errors.Is(context.Cause(ctx), ErrCanceled) {
		err = ErrCanceled
	}
	if err != nil {
		outcome.Error = err.Error()
	}
	outcome.ReportsDamage = errors.Is(err, wire.ErrCorrupt)
	return outcome
}

// getDamageError returns an error if the job has found a damaged file.
func (r *jobRun) getDamageError() error {
	if names := r.state.Result.DamagedFiles; len(names) > 0 {
		return errors.Join(r.failure, fmt.Errorf("damaged or missing files: %v: %w", names, wire.ErrCorrupt))
	}
	return r.failure
}
