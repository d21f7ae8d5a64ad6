package sim

import (
	"context"
	"iter"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/keyservice/driver"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
)

// maxPassCount bounds how often one task runs between two rounds of Raft processing.
const maxPassCount = 4

// killSignal is the panic value that unwinds the tasks of a dead process.
type killSignal struct{}

// task is a coroutine. It is runnable once ctx ends, deadline passes or an event is closed.
type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	isDone bool

	ctx      context.Context
	deadline time.Duration
	events   []<-chan struct{}
}

// process is one run of a node. It implements driver.Scheduler, and runs one task at a
// time in a fixed order.
type process struct {
	*node
	logic   *driver.Node
	tasks   []*task
	running *task
	isDead  bool
	// fetchedShares are the handles of the shares that the process has received.
	fetchedShares []keymem.Key
}

func (p *process) Go(run func()) {
	started := &task{ctx: context.Background()}
	started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if recovered := recover(); recovered != nil && recovered != (killSignal{}) {
				if _, isRuntimeError := recovered.(runtime.Error); isRuntimeError {
					debug.PrintStack() // The caller of resume has another stack.
				}
				panic(recovered)
			}
		}()
		started.yield = yield
		run()
	})
	p.tasks = append(p.tasks, started)
}

func (p *process) Wait(ctx context.Context, timeout time.Duration, events ...<-chan struct{}) bool {
	p.requireAlive()
	waiting := p.running
	waiting.ctx, waiting.deadline, waiting.events = ctx, p.GetMonotonicTime()+timeout, events
	if !waiting.yield(struct{}{}) {
		panic(killSignal{})
	}
	return ctx.Err() == nil
}

func (p *process) requireAlive() {
	if p.isDead {
		panic(killSignal{})
	}
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

func (p *process) runTasks() {
	now := p.GetMonotonicTime()
	for pass, hasRun := 0, true; hasRun && pass < maxPassCount; pass++ {
		hasRun = false
		for index := 0; index < len(p.tasks) && !p.isDead; index++ {
			if next := p.tasks[index]; now >= next.deadline || next.ctx.Err() != nil || slices.ContainsFunc(next.events, isClosed) {
				p.running, hasRun = next, true
				_, isAlive := next.resume()
				next.isDone = !isAlive
			}
		}
		p.tasks = slices.DeleteFunc(p.tasks, func(finished *task) bool { return finished.isDone })
	}
}

// stopDeadProcesses ends their coroutines. No task may be running.
func (s *simulator) stopDeadProcesses() {
	for _, dead := range s.deadProcesses {
		for _, unwound := range dead.tasks {
			unwound.stop()
		}
	}
	s.deadProcesses = nil
}

// Get and Update implement driver.RecordFile.
func (p *process) Get() *membership.NodeRecord { return new(p.disk.record) }

func (p *process) Update(edit func(*membership.NodeRecord)) error {
	p.requireAlive()
	p.passCrashPoint()
	directory := p.disk.record.Directory
	if edit(&p.disk.record); p.disk.record.Directory != directory {
		p.traceEvent("%s is admitted as %s", p.name, p.disk.record.Replica)
		p.disk = dataDisk{record: p.disk.record}
	}
	return nil
}
