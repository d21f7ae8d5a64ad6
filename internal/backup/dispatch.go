package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

const (
	tasksPerNode = 4
	retryDelay   = 100 * time.Millisecond
	// maxFailureCount bounds the attempts at a task that fails with an error of
	// no transient class, such as an I/O error of the repository.
	maxFailureCount = 3
	// TaskExpiry is how long after its last poll a task has certainly been
	// canceled on a running node.
	TaskExpiry = taskLease + 2*time.Second
)

// runTasks runs tasksPerNode tasks at a time on each storage node, and returns
// the results in order. The first failure cancels the rest.
func (r *jobRun) runTasks(ctx context.Context, tasks []*Task) ([]TaskResult, error) {
	r.beginPhase(string(tasks[0].Kind), len(tasks))
	indexesByNode := map[wire.NodeID][]int{}
	for index, task := range tasks {
		node := r.chooseNextNode(task.Partition, 0)
		indexesByNode[node] = append(indexesByNode[node], index)
	}
	results := make([]TaskResult, len(tasks))
	runners, ctx := errgroup.WithContext(ctx)
	for _, indexes := range indexesByNode {
		pending := make(chan int, len(indexes))
		for _, index := range indexes {
			pending <- index
		}
		close(pending)
		for range tasksPerNode {
			runners.Go(func() (err error) {
				for index := range pending {
					if results[index], err = r.runTask(ctx, tasks[index]); err != nil {
						return fmt.Errorf("%s partition %d: %w", tasks[index].Kind, tasks[index].Partition, err)
					}
					r.recordTask(results[index])
				}
				return nil
			})
		}
	}
	return results, runners.Wait()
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
		b.deadline = now.Add(stallTimeout)
	}
	return b.failureCount < maxFailureCount
}

func (r *jobRun) runTask(ctx context.Context, task *Task) (TaskResult, error) {
	node := r.chooseNextNode(task.Partition, 0)
	var budget retryBudget
	for {
		startedAt := time.Now()
		result, err := r.pollTask(ctx, node, task)
		if err == nil || ctx.Err() != nil || errors.Is(err, wire.ErrCorrupt) || !budget.allowRetry(err, startedAt, time.Now()) {
			return result, err
		}
		time.Sleep(retryDelay)
		node = r.chooseNextNode(task.Partition, node)
	}
}

// pollTask runs task on node. If node stops answering during an import, pollTask
// waits for the lease to expire: an import that outlived its job could overwrite
// later writes.
func (r *jobRun) pollTask(ctx context.Context, node wire.NodeID, task *Task) (TaskResult, error) {
	for {
		result, err := transport.CallJSON[TaskResult](ctx, r.Endpoint.To(node), transport.LaneControl, methodRunTask, task)
		if err == nil && result.IsRunning {
			continue
		}
		if errors.Is(err, wire.ErrUnavailable) && task.Kind == TaskImport && !task.DryRun {
			waitForTaskExpiry(ctx)
		}
		return result, err
	}
}

func waitForTaskExpiry(ctx context.Context) {
	select {
	case <-time.After(TaskExpiry):
	case <-ctx.Done():
	}
}
