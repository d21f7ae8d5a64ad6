// Package eventloop serves many connections from one goroutine for each processor. A connection belongs to one loop
// for its lifetime, and has one owner at a time: nobody while it is idle, the loop, or a worker that may block.
// journal/request-cost.md has the measurements.
package eventloop

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/prefetch"
)

const (
	// MaxPolledEvents bounds the requests that a loop starts before other goroutines get its processor.
	MaxPolledEvents = 64
	// A loop with at least minTickedCount suspended connections makes one pass in each tickInterval, instead of
	// one for each packet. Under that load, its requests wait longer than that for their batch in any case.
	minTickedCount = 48
	tickInterval   = 500 * time.Microsecond
	// connPrefixBytes covers a Conn and the fields that follow it in a struct that embeds it.
	connPrefixBytes    = 384
	prefetchDepthCount = 4
)

// Group is a set of loops.
type Group struct {
	loops     []*loop
	connCount atomic.Uint64
	running   sync.WaitGroup
}

// StartGroup starts loopCount loops. The caller must call Stop unless it fails.
func StartGroup(loopCount int, newPoller func() (Poller, error)) (*Group, error) {
	g := new(Group)
	for range loopCount {
		poller, err := newPoller()
		if err != nil {
			return nil, errors.Join(err, g.Stop())
		}
		started := &loop{poller: poller}
		g.loops = append(g.loops, started)
		g.running.Go(func() { poller.Run(started.runPasses) })
	}
	return g, nil
}

// AddConn makes conn serve accepted, which the caller must not use again. It closes accepted if it fails. Otherwise
// the caller owns conn, and a loop calls handler once conn has been released and has input.
func (g *Group) AddConn(conn *Conn, accepted net.Conn, handler Handler) (err error) {
	conn.loop, conn.handler = g.loops[g.connCount.Add(1)%uint64(len(g.loops))], handler
	conn.input.changed, conn.output.changed = make(chan struct{}, 1), make(chan struct{}, 1)
	conn.localAddress, conn.remoteAddress = accepted.LocalAddr(), accepted.RemoteAddr()
	conn.state.Store(stateOwned)
	conn.socket, err = conn.loop.poller.Register(accepted, conn)
	return err
}

// Stop ends the loops. No connection may be open.
func (g *Group) Stop() (err error) {
	for _, stopping := range g.loops {
		stopping.addTask(task{})
	}
	g.running.Wait()
	for _, stopped := range g.loops {
		err = errors.Join(err, stopped.poller.Close())
	}
	return err
}

// task is a call of a connection's Handler. The zero task stops the loop.
type task struct {
	conn *Conn
	// isResumption means that the call is due only if conn is suspended.
	isResumption bool
}

type loop struct {
	poller Poller

	// These fields belong to the loop's goroutine.
	events         [MaxPolledEvents]Event
	spareTasks     []task
	suspendedCount int
	isStopped      bool

	mutex sync.Mutex
	tasks []task
	// needsWake means that the loop will run no task before the poller calls it again.
	needsWake bool
}

func (l *loop) addTask(added task) {
	l.mutex.Lock()
	l.tasks = append(l.tasks, added)
	needsWake := l.needsWake
	l.needsWake = false
	l.mutex.Unlock()
	if needsWake {
		l.poller.Wake()
	}
}

// runPasses returns when only the poller can have more work. Returning lets Go's scheduler poll the process's other
// sockets, which it does not while the loops are runnable.
//
// A pass finishes the requests in flight before it starts new ones. An overload thus waits in the sockets, where it
// costs no memory, and admission reads its duration from the arrival times.
func (l *loop) runPasses() (isStopped bool) {
	for !l.isStopped {
		var startedAt time.Time
		if l.suspendedCount >= minTickedCount {
			startedAt = time.Now()
		}
		l.runTasks()
		hasBacklog := l.handleEvents()
		if !startedAt.IsZero() && !hasBacklog && l.sleepUntilTick(startedAt) {
			continue
		}
		l.poller.SetMuted(false)
		if l.prepareWait() {
			break
		}
		runtime.Gosched()
	}
	return l.isStopped
}

func (l *loop) runTasks() {
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks, l.needsWake = l.spareTasks, false
	l.mutex.Unlock()
	for index, next := range tasks {
		prefetchTasks(tasks[index+1:])
		switch {
		case next.conn == nil:
			l.isStopped = true
		case !next.isResumption:
			next.conn.handler.HandleInput()
		case next.conn.isSuspended:
			next.conn.isSuspended = false
			l.suspendedCount--
			next.conn.handler.HandleResumption()
		}
	}
	clear(tasks)
	l.spareTasks = tasks[:0]
}

// prefetchTasks follows one more pointer for each of the next tasks. A request's memory has left the CPU's cache while
// it was suspended, and each task takes long enough to hide the latency of one load.
func prefetchTasks(tasks []task) {
	if len(tasks) > prefetchDepthCount {
		prefetch.LoadPrefix(tasks[prefetchDepthCount].conn, connPrefixBytes)
	}
	for distance, later := range tasks[:min(len(tasks), prefetchDepthCount)] {
		if later.conn != nil && later.conn.isSuspended {
			later.conn.handler.Prefetch(prefetchDepthCount - 1 - distance)
		}
	}
}

func (l *loop) handleEvents() (hasBacklog bool) {
	events := l.events[:l.poller.Poll(l.events[:])]
	for index, event := range events {
		if index+1 < len(events) {
			prefetch.LoadPrefix(events[index+1].Conn, connPrefixBytes)
		}
		if event.Conn.recordReadiness(event.Readiness) {
			event.Conn.handler.HandleInput()
		}
	}
	clear(events)
	return len(events) == len(l.events)
}

// sleepUntilTick does nothing if the pass that began at startedAt has taken a whole tick.
func (l *loop) sleepUntilTick(startedAt time.Time) (hasSlept bool) {
	remaining := tickInterval - time.Since(startedAt)
	if remaining > 0 {
		l.poller.SetMuted(true)
		time.Sleep(remaining)
	}
	return remaining > 0
}

// prepareWait reports whether no task is queued. The next one then wakes the loop.
func (l *loop) prepareWait() (isIdle bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsWake = len(l.tasks) == 0
	return l.needsWake
}
