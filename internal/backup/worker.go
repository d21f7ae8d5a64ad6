package backup

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/returned"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	// methodRunTask starts a Task unless it is running, and waits briefly for it.
	// Polling lets a long task outlive a broken connection.
	methodRunTask = wire.BackupMethodBase + iota
	// methodReadReturned takes a returned.BlockRequest, and returns the block.
	methodReadReturned
	// methodCopyPart takes a partCopy. It needs wire.ClusterVersion3.
	methodCopyPart
	// methodRecordDeletions takes a TaskRecordDeletions from a follower of its partition. It needs wire.ClusterVersion5.
	methodRecordDeletions
	// methodReadReturnedRecords takes a returned.RecordsRequest from the controller. It needs wire.ClusterVersion5.
	methodReadReturnedRecords
)

const (
	taskPollTimeout = time.Second
	// taskLease is how long a task runs, or its result is kept, without a poll.
	taskLease    = 5 * time.Second
	maxTaskCount = 16
)

// Exporter reads the partitions that the local node leads.
type Exporter interface {
	IsLeader(partition wire.PartitionID) bool
	// GetLeader returns the node that the local replica of partition follows or is, or zero.
	GetLeader(partition wire.PartitionID) wire.NodeID
	// GetAppliedEntry returns the last entry that the local replica of partition has applied, or zero.
	GetAppliedEntry(partition wire.PartitionID) storageapi.CommittedEntry
	UseBackupView(ctx context.Context, partition wire.PartitionID, use func(export.View) error) error
	// UsePacedView is UseBackupView for work that yields to requests for up to duration. Only its opening ends with ctx.
	UsePacedView(ctx context.Context, partition wire.PartitionID, duration time.Duration, use func(export.View) error) error
	UseRestoreTarget(ctx context.Context, partition wire.PartitionID, use func(context.Context, export.Target) error) error
}

// WorkerConfig configures a Worker.
type WorkerConfig struct {
	Endpoint     *transport.Endpoint
	Repositories *Repositories
	Exporter     Exporter
	Returned     *returned.Store
	Storage      *storageclient.Client
	Logger       *slog.Logger
}

// Worker runs tasks on a storage node.
type Worker struct {
	config                         WorkerConfig
	sweepSlots, requestedUserSlots *semaphore.Weighted
	goroutines                     sync.WaitGroup
	deltaWriters                   *deltaWriters

	mutex        sync.Mutex
	tasks        map[taskKey]*taskRun
	runningCount int
	isStopped    bool
}

type taskKey struct {
	jobID     string
	kind      TaskKind
	partition wire.PartitionID
	users     wire.Range
	// backupID distinguishes the checks of several backups by one prune.
	backupID string
	// returnedIncarnation distinguishes the merges of one recovery, whose results may not all have been fetched.
	returnedIncarnation uint64
}

type taskRun struct {
	cancel context.CancelFunc
	lease  *time.Timer
	done   chan struct{}
	files  *taskRepository
	result TaskResult
	err    error
}

// StartWorker serves tasks from key nodes until Stop.
func StartWorker(config WorkerConfig) *Worker {
	worker := &Worker{
		config:     config,
		sweepSlots: semaphore.NewWeighted(partitionTasksPerNode), requestedUserSlots: semaphore.NewWeighted(maxRequestedUserCount),
		tasks: map[taskKey]*taskRun{}, deltaWriters: newDeltaWriters(),
	}
	transport.HandleJSON(config.Endpoint, methodRunTask, wire.RoleKey, worker.handleTask)
	transport.HandleJSON(config.Endpoint, methodReadReturned, wire.RoleStorage, func(_ context.Context, _ transport.Peer, request returned.BlockRequest) ([]byte, error) {
		return config.Returned.ReadBlock(request)
	})
	transport.HandleJSON(config.Endpoint, methodRecordDeletions, wire.RoleStorage, func(ctx context.Context, _ transport.Peer, task Task) (TaskResult, error) {
		return worker.recordDeletions(ctx, task)
	})
	transport.HandleJSON(config.Endpoint, methodReadReturnedRecords, wire.RoleKey, func(_ context.Context, _ transport.Peer, request returned.RecordsRequest) (placement.ReturnedRecords, error) {
		return config.Returned.ReadRecords(request)
	})
	return worker
}

// Stop cancels the running tasks and waits for them.
func (w *Worker) Stop() {
	w.config.Endpoint.RemoveHandler(methodRunTask)
	w.config.Endpoint.RemoveHandler(methodReadReturned)
	w.config.Endpoint.RemoveHandler(methodReadReturnedRecords)
	w.config.Endpoint.RemoveHandler(methodRecordDeletions)
	w.mutex.Lock()
	w.isStopped = true
	for _, run := range w.tasks {
		run.cancel()
	}
	w.mutex.Unlock()
	w.deltaWriters.stop()
	w.goroutines.Wait()
}

func (w *Worker) handleTask(_ context.Context, _ transport.Peer, task Task) (TaskResult, error) {
	key := taskKey{jobID: task.JobID, kind: task.Kind, partition: task.Partition, users: task.Range, backupID: task.BackupID}
	if task.Returned != nil {
		key.returnedIncarnation = task.Returned.IncarnationOrder
	}
	run, err := w.startOrRenewTask(key, task)
	if err != nil {
		return TaskResult{}, err
	}
	result := TaskResult{IsRunning: true}
	select {
	case <-run.done:
		result, err = run.result, run.err
		w.discardTask(key, run) // A later step of the job may have the same key.
	case <-time.After(taskPollTimeout):
		result.IsQueued, result.DoneFraction = run.files.isQueued.Load(), run.files.doneFraction.Load()
		for users := range run.files.refusedRanges.Range {
			result.RefusedRanges = append(result.RefusedRanges, users.(wire.Range))
		}
	}
	result.TransferredBytes, result.RequestCount = run.files.transferredBytes.Load(), run.files.requestCount.Load()
	return result, err
}

func (w *Worker) startOrRenewTask(key taskKey, task Task) (*taskRun, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if run := w.tasks[key]; run != nil {
		run.lease.Reset(taskLease)
		return run, nil
	}
	weight := 1
	if task.isFill() || task.Kind == TaskRecordDeletions || task.Kind == TaskWriteDeltas {
		weight = 0 // Each partition has at most one of each kind, and none of them may wait for other jobs.
	}
	if w.isStopped || w.runningCount+weight > maxTaskCount {
		return nil, fmt.Errorf("backup worker is stopping or at its limit of %d tasks: %w", maxTaskCount, wire.ErrOverloaded)
	}
	files, err := w.config.Repositories.openRepository(RepositoryAccess{Location: task.Repository, BytesPerSecond: task.BytesPerSecond})
	if err != nil {
		return nil, err
	}
	files.blobStorageClass = task.StorageClass
	if task.Range == layers.GetUserRange(task.Range.Start, task.Range.Start) {
		files = files.withPriority() // The restore of one user must not queue behind the reads of a verification.
	}
	ctx, cancel := context.WithCancel(context.Background())
	run := &taskRun{cancel: cancel, done: make(chan struct{}), files: files}
	run.lease = time.AfterFunc(taskLease, func() { w.discardTask(key, run) })
	w.tasks[key] = run
	w.runningCount += weight
	w.goroutines.Go(func() {
		defer close(run.done)
		if run.result, run.err = w.executeTask(ctx, run.files, task); run.err == nil {
			run.err = run.files.checkFirstFile(ctx)
		}
		if (task.writesToCluster() || task.isFill()) && w.config.Endpoint.GetClusterVersion() >= wire.ClusterVersion6 {
			run.result.AppliedEntry = w.config.Exporter.GetAppliedEntry(task.Partition)
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.runningCount -= weight
	})
	return run, nil
}

func (w *Worker) discardTask(key taskKey, run *taskRun) {
	run.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.tasks[key] == run {
		delete(w.tasks, key)
	}
}
