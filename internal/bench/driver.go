package bench

import (
	"os"
	"time"

	"github.com/harbornote/shredstore/internal/bench/httpconn"
)

const timeoutScanInterval = 250 * time.Millisecond

// driver performs the I/O of one worker. It reports each finished operation to
// the worker's releaseConnection, on the worker's goroutine.
type driver interface {
	startOperation(connectionIndex int)
	// pollCompletions waits at most timeout for an operation to finish.
	pollCompletions(timeout time.Duration)
	// closeConnection requires an idle connection. Its next operation dials again.
	closeConnection(connectionIndex int)
	// closeConnections requires that no operation is in progress.
	closeConnections()
}

// multiplexerDriver does all work on the worker's goroutine. It is the cheaper
// driver, but supports no TLS, and a large body would delay the other requests.
type multiplexerDriver struct {
	worker      *worker
	multiplexer *httpconn.Multiplexer
	buffers     requestBuffers
	lastScan    time.Time
}

func newMultiplexerDriver(w *worker) (driver, error) {
	d := &multiplexerDriver{worker: w}
	var err error
	d.multiplexer, err = httpconn.NewMultiplexer(len(w.connections), func(index int, response httpconn.Response, err error) {
		if w.run.handleResponse(&w.connections[index], response, err) {
			w.releaseConnection(index)
		} else {
			d.startOperation(index)
		}
	})
	return d, err
}

func (d *multiplexerDriver) startOperation(index int) {
	r, c := d.worker.run, &d.worker.connections[index]
	endpoint := r.getEndpoint(c)
	d.multiplexer.Send(index, endpoint, r.encodeRequest(&d.buffers, endpoint, &c.op))
}

func (d *multiplexerDriver) pollCompletions(timeout time.Duration) {
	d.multiplexer.Poll(timeout)
	if now := time.Now(); now.Sub(d.lastScan) >= timeoutScanInterval {
		d.lastScan = now
		for index := range d.worker.usedCount {
			if deadline := d.worker.connections[index].op.deadline; !deadline.IsZero() && now.After(deadline) {
				d.multiplexer.Abort(index, os.ErrDeadlineExceeded)
			}
		}
	}
}

func (d *multiplexerDriver) closeConnection(index int) { d.multiplexer.CloseConnection(index) }

func (d *multiplexerDriver) closeConnections() { d.multiplexer.Close() }

// goroutineDriver runs each connection on its own goroutine.
type goroutineDriver struct {
	worker          *worker
	startSignals    []chan struct{}
	finishedIndexes chan int
	timer           *time.Timer
}

func newGoroutineDriver(w *worker) (driver, error) {
	return &goroutineDriver{
		worker:          w,
		startSignals:    make([]chan struct{}, len(w.connections)),
		finishedIndexes: make(chan int, len(w.connections)),
		timer:           time.NewTimer(0),
	}, nil
}

func (d *goroutineDriver) startOperation(index int) {
	if d.startSignals[index] == nil {
		d.startSignals[index] = make(chan struct{}, 1)
		go d.serveConnection(index, d.startSignals[index])
	}
	d.startSignals[index] <- struct{}{}
}

func (d *goroutineDriver) serveConnection(index int, startSignal <-chan struct{}) {
	c := &d.worker.connections[index]
	defer c.http.Close()
	for range startSignal {
		d.worker.run.executeOperation(c)
		d.finishedIndexes <- index
	}
}

func (d *goroutineDriver) pollCompletions(timeout time.Duration) {
	if timeout > 0 && len(d.finishedIndexes) == 0 {
		d.timer.Reset(timeout)
		select {
		case index := <-d.finishedIndexes:
			d.worker.releaseConnection(index)
		case <-d.timer.C:
		}
	}
	for range len(d.finishedIndexes) {
		d.worker.releaseConnection(<-d.finishedIndexes)
	}
}

func (d *goroutineDriver) closeConnection(index int) { d.worker.connections[index].http.Close() }

func (d *goroutineDriver) closeConnections() {
	for _, startSignal := range d.startSignals {
		if startSignal != nil {
			close(startSignal)
		}
	}
}
