package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbornote/shredstore/internal/sys/clock"
	"github.com/harbornote/shredstore/internal/sys/cpus"
	"github.com/harbornote/shredstore/internal/sys/eventloop"
	"github.com/harbornote/shredstore/internal/sys/rawsocket"
)

const (
	// idleTimeout exceeds that of common clients, so that they close first.
	idleTimeout = 120 * time.Second
	// reducedTimeout replaces the idle timeout after the drain delay, and also bounds
	// a client's lag while the connection limit is nearly reached.
	reducedTimeout = time.Second
	// downloadCreditFactor times the client timeout is how far ahead of 1 KiB/s a
	// download may get. By default that covers 500 KiB: a receiver with a full 6 MiB
	// socket buffer acknowledges nothing until its reader has freed a sixteenth of it.
	downloadCreditFactor = 25
	// samplingInterval is the resolution of all timeouts.
	samplingInterval = 250 * time.Millisecond
	acceptRetryDelay = 50 * time.Millisecond
)

// Config configures a Server. Only TLS, IsBusy and DrainDelay are optional.
type Config struct {
	// Clock gives the Date header.
	Clock   *clock.Clock
	Handler Handler
	TLS     *tls.Config
	Logger  *slog.Logger
	// MaxConnections bounds open connections. Further ones wait in the
	// listener's backlog while idle and slow ones are closed.
	MaxConnections int
	// ClientTimeout is how far a client may fall behind 1 KiB/s while the server
	// waits for it to send a request or receive a response.
	ClientTimeout time.Duration
	// IsBusy reports that transfers are near their limit. A download that has
	// paused for ClientTimeout then ends, however fast it was before.
	IsBusy func() bool
	// StallTimeout cancels the context of a handler that makes no progress.
	StallTimeout time.Duration
	// DrainDelay is how long connections are still accepted during shutdown.
	DrainDelay time.Duration
	// ShutdownTimeout is how long requests in flight may then take.
	ShutdownTimeout time.Duration
}

// Server serves one listener.
type Server struct {
	config Config
	// date caches the value of the Date header.
	date       atomic.Pointer[formattedDate]
	isDraining atomic.Bool
	// isPastDrainDelay allows closing idle connections. Until it is set, a load
	// balancer may be about to send a request on any of them.
	isPastDrainDelay atomic.Bool
	// slots holds one element per open connection.
	slots chan struct{}
	// handlers counts the open connections and the goroutine that accepts them.
	handlers sync.WaitGroup
	loops    *eventloop.Group
	workers  eventloop.Workers
	states   sync.Pool // of *requestState

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// New returns a Server that is ready for Serve.
func New(config Config) *Server {
	return &Server{
		config:      config,
		slots:       make(chan struct{}, config.MaxConnections),
		connections: map[*connection]struct{}{},
	}
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

// getDate returns the value of the Date header. It must never lag: SDKs derive their signing time from it, and a
// request that is signed before an identical earlier one is refused as superseded.
func (s *Server) getDate() string {
	now, date := s.config.Clock.Now(), s.date.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{unixSeconds: now.Unix(), text: now.UTC().Format(http.TimeFormat)}
		s.date.Store(date)
	}
	return date.text
}

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// Serve answers requests until ctx is canceled or listener fails. It then ends
// each busy connection with "Connection: close" on its next response, closes
// idle ones after DrainDelay, and returns once no handler is running.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	newPoller := rawsocket.NewPoller
	if source, hasOwnPoller := listener.(eventloop.PollerSource); hasOwnPoller {
		newPoller = func() (eventloop.Poller, error) { return source.NewPoller(), nil }
	}
	var err error
	if s.loops, err = eventloop.StartGroup(cpus.GetCount(), newPoller); err != nil {
		return errors.Join(fmt.Errorf("start the event loops for %s: %w", listener.Addr(), err), listener.Close())
	}
	defer s.workers.Stop()
	stopSampling := make(chan struct{})
	defer close(stopSampling)
	go s.sampleConnections(stopSampling)

	stopAccepting := make(chan struct{})
	acceptResult := make(chan error, 1)
	s.handlers.Go(func() { acceptResult <- s.acceptConnections(listener, stopAccepting) })
	select {
	case err = <-acceptResult:
	case <-ctx.Done():
	}
	s.isDraining.Store(true)
	time.Sleep(s.config.DrainDelay)
	s.isPastDrainDelay.Store(true)
	close(stopAccepting)
	_ = listener.Close() // It is already closed if accepting failed.

	abortTimer := time.AfterFunc(s.config.ShutdownTimeout, func() {
		for _, open := range s.listConnections() {
			open.abortRequest()
		}
	})
	defer abortTimer.Stop()
	s.handlers.Wait()
	return errors.Join(err, s.loops.Stop())
}

func (s *Server) acceptConnections(listener net.Listener, stop <-chan struct{}) error {
	for {
		select {
		case s.slots <- struct{}{}:
		case <-stop:
			return nil
		}
		socket, err := listener.Accept()
		if err == nil {
			err = s.startConnection(socket)
		}
		switch {
		case err == nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			<-s.slots
			s.config.Logger.Warn("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// startConnection gives socket to an event loop, or closes it and fails.
func (s *Server) startConnection(socket net.Conn) error {
	accepted := &connection{server: s}
	if err := s.loops.AddConn(&accepted.Conn, socket, accepted); err != nil {
		return err
	}
	accepted.limitUnsentBytes()
	accepted.startPhase(false)
	if s.config.TLS != nil {
		accepted.secure = &secureStream{input: tlsInput{connection: accepted}}
		accepted.secure.Conn = tls.Server(&accepted.secure.input, s.config.TLS)
	}
	s.handlers.Add(1)
	s.mutex.Lock()
	s.connections[accepted] = struct{}{}
	s.mutex.Unlock()
	accepted.Release()
	return nil
}

func (s *Server) removeConnection(closed *connection) {
	s.mutex.Lock()
	delete(s.connections, closed)
	s.mutex.Unlock()
	<-s.slots
	s.handlers.Done()
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*connection, 0, len(s.connections)), maps.Keys(s.connections))
}

func (s *Server) sampleConnections(stop <-chan struct{}) {
	ticker := time.NewTicker(samplingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		s.workers.Trim()
		connections := s.listConnections()
		limits := timeouts{idle: idleTimeout, client: s.config.ClientTimeout, toleratedLag: s.config.ClientTimeout, stall: s.config.StallTimeout}
		if len(connections) >= s.config.MaxConnections*9/10 {
			limits.idle, limits.toleratedLag = reducedTimeout, min(limits.client, reducedTimeout)
		} else if s.isPastDrainDelay.Load() {
			limits.idle = reducedTimeout
		}
		if isBusy := s.config.IsBusy; isBusy == nil || !isBusy() {
			limits.downloadCredit = downloadCreditFactor * limits.toleratedLag
		}
		for _, open := range connections {
			open.checkTimeouts(samplingInterval, limits)
		}
	}
}
