package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	retryDelay = 100 * time.Millisecond
	// maxFailureCount bounds the attempts at a task that fails with an error of
	// no transient class, such as an I/O error of the repository.
	maxFailureCount = 3
	// idleTimeout ends a task whose requests to the repository hang. It exceeds the
	// time for which the S3 client waits out throttling.
	idleTimeout = 20 * time.Minute
	// downNodeIdleTimeout replaces it for a copy on a node that is down, or no longer holds the partition.
	downNodeIdleTimeout = 20 * time.Second
	// TaskExpiry is how long after its last poll a task has certainly been
	// canceled on a running node.
	TaskExpiry = taskLease + 2*time.Second
)

// dispatchTasks calls run for tasksPerNode tasks at a time on each storage node. The
// first failure cancels the rest.
func (r *jobRun) dispatchTasks(ctx context.Context, tasks []*Task, tasksPerNode int, run func(context.Context, *Task) error) error {
	r.updateState(func() { r.progress.TotalPartitions = r.progress.DonePartitions + len(tasks) })
	tasksByNode := map[wire.NodeID][]*Task{}
	for _, task := range tasks {
		node := r.chooseNextNode(task.Partition, 0)
		tasksByNode[node] = append(tasksByNode[node], task)
	}
	runners, ctx := errgroup.WithContext(ctx)
	for _, nodeTasks := range tasksByNode {
		pending := make(chan *Task, len(nodeTasks))
		for _, task := range nodeTasks {
			pending <- task
		}
		close(pending)
		for range tasksPerNode {
			runners.Go(func() error {
				for task := range pending {
					if err := run(ctx, task); err != nil {
						return fmt.Errorf("%s range %s through partition %d: %w", r.state.Phase, task.Range, task.Partition, err)
					}
					r.updateState(func() { r.progress.DonePartitions++ })
				}
				return nil
			})
		}
	}
	return runners.Wait()
}

// chooseNextNode returns the node of partition that follows previous, or zero.
func (r *jobRun) chooseNextNode(partition wire.PartitionID, previous wire.NodeID) wire.NodeID {
	nodes := r.Cluster.ListTaskNodes(partition)
	if len(nodes) == 0 {
		return 0
	}
	return nodes[(slices.Index(nodes, previous)+1)%len(nodes)]
}

// retryBudget bounds the attempts at one task.
type retryBudget struct {
	// outageTimeout defaults to stallTimeout.
	outageTimeout time.Duration
	// deadline ends the tolerance for the current outage.
	deadline     time.Time
	failureCount int
}

// allowRetry records an attempt that failed with err. One that ran for longer than
// stallTimeout counts as a failure, and starts a new outage.
func (b *retryBudget) allowRetry(err error, startedAt, now time.Time) bool {
	if !wire.IsTransient(err) || (!b.deadline.IsZero() && now.After(b.deadline)) {
		b.failureCount++
	}
	if b.deadline.IsZero() || now.Sub(startedAt) > stallTimeout {
		b.deadline = now.Add(cmp.Or(b.outageTimeout, stallTimeout))
	}
	return b.failureCount < maxFailureCount
}

// runTask runs task until an attempt succeeds. With followsSplits it first reduces the
// task to the users that its partition still holds, and fails with wire.ErrStale if
// the first of them has moved.
func (r *jobRun) runTask(ctx context.Context, task *Task, followsSplits bool) (TaskResult, error) {
	task.JobID, task.Repository, task.BytesPerSecond = r.job.ID, r.Location, r.policy.BackupBytesPerSecond
	task.StorageClass = r.policy.BackupStorageClass
	node := r.chooseNextNode(task.Partition, 0)
	budget := retryBudget{outageTimeout: task.OutageTimeout}
	for {
		if followsSplits {
			holders := r.Cluster.ListOverlapping(task.Range)
			index := slices.IndexFunc(holders, func(holder Partition) bool { return holder.ID == task.Partition })
			if index < 0 || !holders[index].Range.Contains(task.Range.Start) {
				return TaskResult{}, wire.ErrStale
			}
			task.Range = task.Range.Intersect(holders[index].Range)
		}
		if node == task.excludedNode && node != 0 {
			if node = r.chooseNextNode(task.Partition, node); node == task.excludedNode {
				return TaskResult{}, fmt.Errorf("the task needs a second node of partition %d: %w", task.Partition, wire.ErrUnavailable)
			}
		}
		startedAt := time.Now()
		result, err := r.pollTask(ctx, node, task)
		if err == nil && result.AppliedEntry.Index != 0 {
			// No gateway has seen these commits, so only this node can tell a rolled-back replica of them.
			err = r.Fencer.ObserveEntry(ctx, task.Partition, node, result.AppliedEntry)
		}
		result.node = node
		isFinal := errors.Is(err, wire.ErrCorrupt) || errors.Is(err, wire.ErrQuota) || errors.Is(err, wire.ErrStale)
		if err == nil || isFinal || !budget.allowRetry(err, startedAt, time.Now()) || wait.Sleep(ctx, retryDelay) != nil {
			return result, err
		}
		node = r.chooseNextNode(task.Partition, node)
	}
}

// pollTask runs task on node. If node stops answering during an import, pollTask
// waits for the lease to expire: an import that outlived its job could overwrite
// later writes.
func (r *jobRun) pollTask(ctx context.Context, node wire.NodeID, task *Task) (TaskResult, error) {
	var previous TaskResult
	for activeAt := time.Now(); ; {
		result, err := transport.CallJSON[TaskResult](ctx, r.Endpoint.To(node), transport.LaneControl, methodRunTask, task)
		if err == nil && (result.IsQueued || result.RequestCount != previous.RequestCount) {
			activeAt = time.Now()
		}
		if err == nil {
			r.updateState(func() {
				r.progress.TransferredBytes += max(0, result.TransferredBytes-previous.TransferredBytes)
				if result.DoneFraction != nil {
					r.filledFractions[task.Partition] = *result.DoneFraction
					r.updatePercent()
				}
			})
			if len(result.RefusedRanges) > 0 && task.reportRefusedRanges != nil {
				task.reportRefusedRanges(result.RefusedRanges)
			}
			timeout := idleTimeout
			// A node whose disk hangs still answers, while its partitions have other leaders.
			if task.Kind == TaskCopy && !slices.Contains(r.Cluster.ListTaskNodes(task.Partition), node) {
				timeout = downNodeIdleTimeout
			}
			if previous = result; result.IsRunning && time.Since(activeAt) < timeout {
				continue
			} else if result.IsRunning {
				err = fmt.Errorf("node %s has completed no request to the repository for %s: %w", node, timeout, wire.ErrUnavailable)
			}
		}
		if errors.Is(err, wire.ErrUnavailable) && task.writesToCluster() {
			_ = wait.Sleep(ctx, TaskExpiry)
		}
		return result, err
	}
}
