// Package stages divides the duration of a request among the stages that it passes. A Record is a plain value that its
// request owns. It needs no allocation, lock, goroutine or context, and reads the monotonic clock once for each step.
package stages

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Stage is one cause of latency. docs/operations/troubleshooting.md defines each.
type Stage uint8

// The stages, in the order in which a write passes them.
const (
	Socket Stage = iota
	Queue
	Gateway
	Key
	Chunks
	Batch
	Retry
	Network
	Raft
	Sync
	Apply
	Read
	Reply
	Count
)

var names = [Count]string{"socket", "queue", "gateway", "key", "chunks", "batch", "retry", "network", "raft", "sync", "apply", "read", "reply"}

func (s Stage) String() string { return names[s] }

// Durations holds the time of each stage.
type Durations [Count]time.Duration

// FindLongest returns the stage that took the most time.
func (d *Durations) FindLongest() (longest Stage) {
	for stage := range Count {
		if d[stage] > d[longest] {
			longest = stage
		}
	}
	return longest
}

// Storage holds the stages that a partition's leader measures, once for each batch.
type Storage struct {
	Raft, Sync, Apply, Read time.Duration
}

// Call describes a successful call to a partition's leader. All requests of a batch share one.
type Call struct {
	Node wire.NodeID
	// StartedAt is when the first attempt was sent, and SentAt when the successful one was.
	StartedAt, SentAt, RepliedAt time.Time
	// Storage is zero below wire.ClusterVersion5.
	Storage Storage
}

// Record holds the stages of one request, which add up to GetElapsed. It is not safe for concurrent use. The methods
// EndStage, EndCall and SetPartition do nothing on a nil Record, which background work passes.
type Record struct {
	Durations Durations
	// Partition and Node are those of the request's last call to storage. Node is zero if it made none.
	Partition wire.PartitionID
	Node      wire.NodeID

	startedAt time.Time
	elapsed   time.Duration
}

// Start empties the record. startedAt must be a result of time.Now.
func (r *Record) Start(startedAt time.Time) { *r = Record{startedAt: startedAt} }

// AddSocketWait moves the start of a new record back to arrivedAt, which is zero or a time of the operating system's
// wall clock. A wait that is negative or above maxSocketWait is taken for a step of that clock, and is ignored.
func (r *Record) AddSocketWait(arrivedAt time.Time) {
	const maxSocketWait = time.Minute
	if arrivedAt.IsZero() {
		return
	}
	if wait := r.startedAt.Sub(arrivedAt); wait > 0 && wait <= maxSocketWait {
		r.startedAt = r.startedAt.Add(-wait)
		r.endStageAt(Socket, wait)
	}
}

// GetElapsed returns the time from the start to the end of the last stage.
func (r *Record) GetElapsed() time.Duration { return r.elapsed }

// GetEndTime returns the end of the last stage.
func (r *Record) GetEndTime() time.Time { return r.startedAt.Add(r.elapsed) }

// EndStage adds the time since the end of the previous stage to stage.
func (r *Record) EndStage(stage Stage) {
	if r != nil {
		r.endStageAt(stage, time.Since(r.startedAt))
	}
}

func (r *Record) endStageAt(stage Stage, elapsed time.Duration) {
	if elapsed > r.elapsed {
		r.Durations[stage] += elapsed - r.elapsed
		r.elapsed = elapsed
	}
}

// SetPartition names the partition and the node for which the request has waited.
func (r *Record) SetPartition(partition wire.PartitionID, node wire.NodeID) {
	if r != nil {
		r.Partition, r.Node = partition, node
	}
}

// EndCall divides the time since the end of the previous stage among the stages of call. The part of the round trip
// that the leader has not reported is Network, so no clocks of different nodes are compared.
func (r *Record) EndCall(partition wire.PartitionID, call *Call) {
	if r == nil {
		return
	}
	r.Partition, r.Node = partition, call.Node
	r.endStageAt(Batch, call.StartedAt.Sub(r.startedAt))
	r.endStageAt(Retry, call.SentAt.Sub(r.startedAt))
	repliedAfter := call.RepliedAt.Sub(r.startedAt)
	r.endStageAt(Raft, min(r.elapsed+call.Storage.Raft, repliedAfter))
	r.endStageAt(Sync, min(r.elapsed+call.Storage.Sync, repliedAfter))
	r.endStageAt(Apply, min(r.elapsed+call.Storage.Apply, repliedAfter))
	r.endStageAt(Read, min(r.elapsed+call.Storage.Read, repliedAfter))
	r.endStageAt(Network, repliedAfter)
	r.EndStage(Reply)
}
