package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// stallTimeout is how long one step of a job may make no progress before the
// job fails.
const stallTimeout = 2 * time.Minute

// Cluster is what a Coordinator needs from the controller.
type Cluster interface {
	// ListTaskNodes returns the storage nodes that are up and hold partition, the
	// preferred leader first. If there are none, it returns another node that is up.
	ListTaskNodes(partition wire.PartitionID) []wire.NodeID
	// GetLineage fails if partition has no data to back up.
	GetLineage(partition wire.PartitionID) (Lineage, error)
	// RecreateLostPartitions replaces the partitions that have lost their majority
	// for good with empty ones, unless request is a dry run, and returns them in
	// order. They serve no user until a restore of all users has succeeded.
	RecreateLostPartitions(ctx context.Context, request client.BackupRequest) ([]wire.PartitionID, error)
}

// KeyService is the part of keyclient.Client that a Coordinator uses.
type KeyService interface {
	WaitUntilArchived(ctx context.Context) error
	ListErased(ctx context.Context, after keyapi.Position) (keyapi.ErasedPage, error)
}

// Fencer is the part of storageclient.Client that a Coordinator uses.
type Fencer interface {
	Fence(ctx context.Context, users []wire.StorageID) []error
}

// Coordinator runs jobs on a key node.
type Coordinator struct {
	Endpoint *transport.Endpoint
	Settings wire.ClusterSettings
	Files    repository.Repository
	Cluster  Cluster
	Keys     KeyService
	Fencer   Fencer
}

// jobRun is one attempt at a job.
type jobRun struct {
	*Coordinator
	job            Job
	policy         client.Policy
	reportProgress func(client.BackupProgress)

	mutex    sync.Mutex
	progress client.BackupProgress
	result   client.BackupResult
}

// RunJob runs job to its end. After an interruption it may be called again, on
// any key node, and then resumes the job.
func (c *Coordinator) RunJob(ctx context.Context, job Job, policy client.Policy, reportProgress func(client.BackupProgress)) (client.BackupResult, error) {
	run := &jobRun{Coordinator: c, job: job, policy: policy, reportProgress: reportProgress}
	var err error
	switch job.Request.Operation {
	case client.BackupCreate:
		err = run.createBackup(ctx)
	case client.BackupVerify:
		_, err = run.verifyBackup(ctx)
	case client.BackupRestore:
		err = run.restoreBackup(ctx)
	case client.BackupPrune:
		err = run.pruneBackups(ctx)
	}
	return run.result, err
}

func (r *jobRun) createBackup(ctx context.Context) error {
	tasks := r.newTasks(TaskExport, r.Settings.PartitionCount)
	for _, task := range tasks {
		var err error
		if task.Lineage, err = r.Cluster.GetLineage(task.Partition); err != nil {
			return err
		}
		if !r.job.Request.Full {
			task.PreviousCreateID = r.job.PreviousCreateID
		}
	}
	results, err := r.runTasks(ctx, tasks)
	if err != nil {
		return err
	}
	if err := r.checkLineages(tasks); err != nil {
		return err
	}
	archiveContext, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := r.Keys.WaitUntilArchived(archiveContext); err != nil {
		return fmt.Errorf("the key archive does not hold the keys of the backup's users: %w", err)
	}
	manifest := Manifest{ID: r.job.ID, ClusterID: r.Settings.ClusterID, WrittenBytes: r.result.WrittenBytes}
	for _, result := range results {
		manifest.Layers = append(manifest.Layers, result.Layer)
		manifest.TotalBytes += result.ChainBytes
	}
	return writeManifest(ctx, r.Files, manifest)
}

// checkLineages fails if a restore has re-created a partition since its task was
// planned. The task may then have exported the new group before it was filled.
func (r *jobRun) checkLineages(tasks []*Task) error {
	for _, task := range tasks {
		if lineage, err := r.Cluster.GetLineage(task.Partition); err != nil || lineage != task.Lineage {
			return fmt.Errorf("a restore re-created partition %d during the backup: %w", task.Partition, wire.ErrConflict)
		}
	}
	return nil
}

// verifyBackup checks every file that the job's users depend on.
func (r *jobRun) verifyBackup(ctx context.Context) (*Manifest, error) {
	manifest, err := ReadManifest(ctx, r.Files, r.Settings.ClusterID, r.job.Request.BackupID)
	if err != nil {
		return nil, err
	}
	tasks := r.newTasks(TaskVerify, len(manifest.Layers))
	for _, task := range tasks {
		task.Layers = []string{manifest.Layers[task.Partition]}
	}
	_, err = r.runTasks(ctx, tasks)
	return manifest, err
}

// newTasks returns a task for each of partitionCount partitions, or only for that
// of the job's user.
func (r *jobRun) newTasks(kind TaskKind, partitionCount int) []*Task {
	var tasks []*Task
	for partition := range wire.PartitionID(partitionCount) {
		if r.job.User == (wire.StorageID{}) || r.job.User.Partition(partitionCount) == partition {
			tasks = append(tasks, &Task{JobID: r.job.ID, Kind: kind, Partition: partition, BytesPerSecond: r.policy.BackupBytesPerSecond})
		}
	}
	return tasks
}

func (r *jobRun) beginPhase(phase string, partitionCount int) {
	r.progress = client.BackupProgress{Phase: phase, TotalPartitions: partitionCount}
	r.reportProgress(r.progress)
}

func (r *jobRun) recordTask(result TaskResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.WrittenBytes += result.WrittenBytes
	r.result.VerifiedBytes += result.VerifiedBytes
	r.result.RestoredObjects += result.RestoredObjects
	r.result.ExistingObjects += result.ExistingObjects
	r.result.ErasedObjects += result.ErasedObjects
	r.progress.DonePartitions++
	r.reportProgress(r.progress)
}
