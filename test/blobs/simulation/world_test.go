package simulation

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
)

const (
	callTimeout = 3 * time.Second
	chunkBytes  = 4096
)

// violation is the panic with which a check ends a run.
type violation string

func failf(format string, arguments ...any) { panic(violation(fmt.Sprintf(format, arguments...))) }

type event struct {
	at  time.Duration
	run func()
}

// world is one run. Everything happens in events, on one goroutine at a time.
type world struct {
	random *rand.Rand
	now    time.Duration
	// events is sorted by time, latest first.
	events []event
	nodes  []*node
	// isCalm ends the faults.
	isCalm    bool
	stopTasks []func()

	// The controller.
	cluster  volumes.Cluster
	tracker  *volumes.Tracker
	logIndex uint64

	oracle
	statistics map[string]int
}

func (w *world) getTime() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawFault is true with the given probability while there are faults.
func (w *world) drawFault(probability float64) bool {
	return !w.isCalm && w.random.Float64() < probability
}

func (w *world) schedule(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(w.events, w.now+delay, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, index, event{at: w.now + delay, run: run})
}

func (w *world) repeat(meanInterval time.Duration, run func()) {
	w.schedule(meanInterval/2+w.drawDuration(meanInterval), func() {
		run()
		w.repeat(meanInterval, run)
	})
}

func (w *world) runFor(duration time.Duration) {
	for end := w.now + duration; w.events[len(w.events)-1].at <= end; {
		next := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], next.at
		next.run()
	}
}

// drawDelay is usually short, and sometimes outlives several decisions of the controller.
func (w *world) drawDelay() time.Duration {
	if w.drawFault(0.06) {
		return w.drawDuration(15 * time.Second)
	}
	return w.drawDuration(30 * time.Millisecond)
}

// send delivers a message zero, one or two times.
func (w *world) send(deliver func()) {
	if !w.drawFault(0.08) {
		w.schedule(w.drawDelay(), deliver)
	}
	if w.drawFault(0.03) {
		w.schedule(w.drawDelay(), deliver)
	}
}

// task is a coroutine that stands for a goroutine of a node or client.
type task struct {
	*world
	// isAlive is false once the task's process has crashed.
	isAlive func() bool
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
}

type taskStopped struct{}

func (w *world) spawn(isAlive func() bool, body func(*task)) {
	t := &task{world: w, isAlive: isAlive}
	var stop func()
	t.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (taskStopped{}) {
				panic(cause)
			}
		}()
		t.yield = yield
		body(t)
	})
	w.stopTasks = append(w.stopTasks, stop)
	t.resume()
}

// await suspends the task until the function that start receives is first called.
func (t *task) await(start func(wake func())) {
	isAwake := false
	start(func() {
		if !isAwake {
			isAwake = true
			t.resume()
		}
	})
	if !t.yield(struct{}{}) || !t.isAlive() {
		panic(taskStopped{})
	}
}

func (t *task) sleep(duration time.Duration) {
	t.await(func(wake func()) { t.schedule(duration, wake) })
}

// call sends a request that serve handles, and returns the first reply or the zero value.
func call[Reply any](t *task, serve func(reply func(Reply))) (result Reply) {
	var received Reply
	t.await(func(wake func()) {
		t.schedule(callTimeout, wake)
		t.send(func() {
			serve(func(reply Reply) {
				t.send(func() {
					received = reply
					wake()
				})
			})
		})
	})
	return received
}

func (w *world) apply(command *volumes.Command) (refusal error) {
	w.logIndex++
	for _, change := range command.Changes {
		w.countChange(change)
	}
	w.cluster.State, refusal = w.cluster.State.Apply(w.logIndex, command)
	w.cluster.Version.Index = max(w.cluster.Version.Index, w.cluster.State.Index)
	w.checkVolumes()
	return refusal
}

func (w *world) countChange(change volumes.Record) {
	switch previous := w.cluster.State.GetRecord(change.ID); {
	case previous == nil && change.IsRecovered:
		w.statistics["relearned"]++
	case previous == nil || previous.Revision != change.Revision:
	case previous.State == blobapi.VolumeRetired:
		w.statistics["relearned after retirement"]++
	case previous.State == blobapi.VolumeSealed && change.State == blobapi.VolumeOpen:
		w.statistics["reopened"]++
	case change.State == blobapi.VolumeRetired:
		w.statistics["retired"]++
	case change.Members != previous.Members && len(change.Unmerged) > 0:
		w.statistics["forced moves"]++
	case change.Members != previous.Members:
		w.statistics["moves"]++
	case change.Incoming == 0 && previous.Incoming != 0:
		w.statistics["cancelled moves"]++
	}
}

// electLeader discards what the controller's leader knew.
func (w *world) electLeader() {
	w.tracker, w.cluster.ListeningSince = volumes.NewTracker(w.random), w.getTime()
}

// plan commits its command after a delay, during which later passes plan on the same state.
func (w *world) plan() {
	epoch := w.cluster.Version.HistoryID
	if command := w.tracker.Plan(&w.cluster, w.getTime()); command != nil {
		w.schedule(w.drawDuration(400*time.Millisecond)+w.drawDelay(), func() {
			if w.cluster.Version.HistoryID == epoch {
				_ = w.apply(command) // Only a registration can be refused.
			}
		})
	}
}

func (w *world) changeNode(id wire.NodeID, modify func(*volumes.Node)) {
	w.logIndex++
	record := w.cluster.Nodes[id]
	modify(&record)
	record.ModifiedIndex, w.cluster.Version.Index = w.logIndex, w.logIndex
	w.cluster.Nodes[id] = record
}

// fetchMap returns current with the changes that the controller sends, if they arrive.
func (t *task) fetchMap(current *blobapi.Map) *blobapi.Map {
	since := current.Version
	update := call(t, func(reply func(*blobapi.Update)) {
		reply(new(t.cluster.State.BuildUpdate(since, t.cluster.Version, t.cluster.Nodes)))
	})
	if update == nil || current.Version.Covers(update.Version) {
		return current
	}
	return current.ApplyUpdate(update)
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), statistics: map[string]int{}}
	w.cluster = volumes.Cluster{
		State: new(volumes.State), Version: placement.Version{HistoryID: 1}, Nodes: map[wire.NodeID]volumes.Node{}, InitialNodeCount: blobapi.ReplicaCount,
		RepairDelay: time.Second + w.drawDuration(8*time.Second), MaxMovesPerDisk: 1 + w.random.IntN(4), MinVolumeBytes: uint64(1+w.random.IntN(6)) * chunkBytes,
	}
	w.electLeader()
	for index := range 3 + w.random.IntN(4) {
		n := &node{world: w, id: wire.NodeID(index + 1), medium: w.newMedium()}
		w.changeNode(n.id, func(record *volumes.Node) { record.Zone = fmt.Sprint(index % 3) })
		w.nodes = append(w.nodes, n)
		n.start()
	}
	w.repeat(300*time.Millisecond, w.plan)
	for range 3 {
		w.spawn(func() bool { return true }, w.runClient)
	}
	return w
}
