package partition

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

var (
	errStopping = fmt.Errorf("the replica is stopping: %w", wire.ErrUnavailable)

	replyPool = sync.Pool{New: func() any { return new([]byte) }}
)

// callLimit bounds the calls of one class that run, and those that wait to run.
type callLimit struct {
	name          string
	running       chan struct{}
	maxAdmitted   int32
	admittedCount atomic.Int32
}

// callLimits keep each class of calls from starving the others. Peers have their
// own class, because calls of the other classes wait for them.
type callLimits struct {
	gets, scans, verifications, chunkReads, peerReads *callLimit
	replies                                           *replyBudget
}

func newCallLimits() callLimits {
	newLimit := func(name string, maxRunning int, maxAdmitted int32) *callLimit {
		return &callLimit{name: name, running: make(chan struct{}, maxRunning), maxAdmitted: maxAdmitted}
	}
	return callLimits{
		gets:          newLimit("get", 128, 8192),
		scans:         newLimit("scan", 16, 2048),
		verifications: newLimit("verification", 8, 64),
		chunkReads:    newLimit("chunk_read", 32, 2048),
		peerReads:     newLimit("peer_read", 8, 1024),
		replies:       &replyBudget{node: semaphore.NewWeighted(maxNodeReplyBytes)},
	}
}

// handler serves one method on a goroutine per call.
type handler struct {
	roles wire.Role
	limit *callLimit
	// isLinearizable runs serve only on a leader that has passed ReadIndex.
	isLinearizable bool
	// serve decodes the request after the partition, and appends the reply.
	serve func(c *call, reply []byte) ([]byte, error)
}

// bindReplica returns the handler.serve of a method whose replies are small or few.
func bindReplica(serve func(r *replica, request *wire.Decoder, reply []byte) ([]byte, error)) func(*call, []byte) ([]byte, error) {
	return func(c *call, reply []byte) ([]byte, error) { return serve(c.replica, &c.decoder, reply) }
}

func (s *Server) listHandlers() map[wire.Method]handler {
	const clients, peers = wire.AllRoles, wire.RoleStorage
	return map[wire.Method]handler{
		storageapi.MethodGet:                {clients, s.limits.gets, true, bindReplica((*replica).serveGet)},
		storageapi.MethodGetWithToken:       {wire.RoleGateway, s.limits.gets, true, bindReplica((*replica).serveGet)},
		storageapi.MethodScan:               {clients, s.limits.scans, true, (*call).serveScan},
		storageapi.MethodRetainUploads:      {clients, s.limits.gets, true, bindReplica((*replica).serveRetainUploads)},
		storageapi.MethodFindUnknownUploads: {wire.RoleKey, s.limits.scans, true, bindReplica((*replica).serveFindUnknownUploads)},
		storageapi.MethodFindDamaged:        {clients, s.limits.verifications, true, bindReplica((*replica).serveFindDamaged)},
		storageapi.MethodListFences:         {wire.RoleKey, s.limits.scans, true, bindReplica((*replica).serveListFences)},
		storageapi.MethodGetChunk:           {clients, s.limits.chunkReads, true, bindReplica((*replica).serveGetChunk)},
		storageapi.MethodFetchChunk:         {peers, s.limits.peerReads, false, bindReplica((*replica).serveFetchChunk)},
		storageapi.MethodFetchRecord:        {peers, s.limits.peerReads, false, bindReplica((*replica).serveFetchRecord)},

		storageapi.MethodListReferencedVolumes: {wire.RoleKey, s.limits.scans, true, bindReplica((*replica).serveListReferencedVolumes)},
		storageapi.MethodScanChanges:           {wire.RoleGateway, s.limits.scans, true, (*call).serveScanChanges},
		storageapi.MethodScanChangedUsers:      {wire.RoleGateway, s.limits.scans, true, bindReplica((*replica).serveScanChangedUsers)},
		storageapi.MethodGetUsage:              {wire.RoleGateway, s.limits.scans, true, bindReplica((*replica).serveGetUsage)},
		storageapi.MethodCheckObservedEntry:    {wire.RoleGateway, s.limits.gets, false, bindReplica((*replica).serveCheckObservedEntry)},
		storageapi.MethodListSplitEntries:      {wire.RoleGateway | wire.RoleKey, s.limits.gets, false, bindReplica((*replica).serveListSplitEntries)},
	}
}

func (s *Server) registerHandlers() {
	s.config.Endpoint.HandleInline(storageapi.MethodWrite, wire.AllRoles, s.handleWrite)
	s.config.Endpoint.HandleInline(storageapi.MethodWriteDeletions, wire.AllRoles, s.handleDeletions)
	s.config.Endpoint.Handle(storageapi.MethodFetchDefaultsGeneration, wire.RoleGateway, s.handleFetchDefaultsGeneration)
	s.config.Endpoint.HandleInline(storageapi.MethodWatchUser, wire.RoleGateway, s.handleWatchUser)
	s.config.Endpoint.HandleInline(storageapi.MethodRelayConfirmation, wire.RoleGateway, s.handleRelayRequest)
	s.registerSalvageHandlers()
	for method, handler := range s.listHandlers() {
		s.config.Endpoint.HandleInline(method, handler.roles, func(request transport.Request) { s.admitCall(&handler, method, request) })
	}
}

func (s *Server) removeHandlers() {
	s.config.Endpoint.RemoveHandler(storageapi.MethodWrite)
	s.config.Endpoint.RemoveHandler(storageapi.MethodWriteDeletions)
	s.config.Endpoint.RemoveHandler(storageapi.MethodFetchDefaultsGeneration)
	s.config.Endpoint.RemoveHandler(storageapi.MethodWatchUser)
	s.config.Endpoint.RemoveHandler(storageapi.MethodRelayConfirmation)
	s.config.Endpoint.RemoveHandler(storageapi.MethodListLostValues)
	s.config.Endpoint.RemoveHandler(storageapi.MethodSupplyLostValue)
	for method := range s.listHandlers() {
		s.config.Endpoint.RemoveHandler(method)
	}
}

// call is an admitted request.
type call struct {
	handler *handler
	replica *replica
	request transport.Request
	decoder wire.Decoder
	// buffer and err are the result of computeReply. buffer belongs to replyPool.
	buffer *[]byte
	err    error
	// releaseReply, unless nil, ends the reservation of reserveReply.
	releaseReply func()
	// readDuration is the part of the time since admittedAt that computeReply took. The rest is the wait for Raft.
	admittedAt   time.Time
	readDuration time.Duration
}

func (s *Server) admitCall(handler *handler, method wire.Method, request transport.Request) {
	c := &call{handler: handler, request: request, decoder: *wire.NewDecoder(request.Payload), admittedAt: time.Now()}
	var err error
	if c.replica, err = s.beginCall(wire.PartitionID(c.decoder.Uint32()), request.Peer.Role); err != nil {
		request.Reply(nil, err)
		return
	}
	var relayToken uint64
	if method == storageapi.MethodGetWithToken {
		relayToken = c.decoder.Uint64()
	}
	if isPureRead(method) {
		s.host.DeferReply(&c.request)
	}
	switch limit := handler.limit; {
	case limit.admittedCount.Add(1) > limit.maxAdmitted:
		s.metrics.refusedCalls.WithLabelValues(limit.name).Inc()
		c.fail(fmt.Errorf("%s queue at limit %d: %w", limit.name, limit.maxAdmitted, wire.ErrOverloaded))
	case isPureRead(method) && c.startParallelRead(relayToken):
	case handler.isLinearizable:
		c.replica.group.ReadIndex(c.resumeAfterReadIndex)
	default:
		go c.run(c.replica.ctx)
	}
}

func (c *call) resumeAfterReadIndex(_ uint64, err error) {
	if err != nil {
		c.fail(err)
		return
	}
	go c.run(c.replica.ctx)
}

func (c *call) run(ctx context.Context) { c.computeReply(ctx, c.sendReply) }

// computeReply runs the handler, and calls finish while the call still counts as running.
func (c *call) computeReply(ctx context.Context, finish func()) {
	growStack(0)
	readStart := time.Since(c.admittedAt)
	select {
	case c.handler.limit.running <- struct{}{}:
	case <-ctx.Done():
		c.err = errStopping
		finish()
		return
	}
	defer func() { <-c.handler.limit.running }()
	if c.hasCallerLeft() {
		c.err = errCallerLeft
		finish()
		return
	}
	c.buffer = replyPool.Get().(*[]byte)
	reply := (*c.buffer)[:0]
	if c.handler.isLinearizable {
		reply = c.replica.appendReplyPrefix(reply, c.request.Peer.Role)
	}
	*c.buffer, c.err = c.handler.serve(c, reply)
	c.readDuration += time.Since(c.admittedAt) - readStart
	if ctx.Err() != nil || c.replica.server.failure.Err() != nil {
		// The client must ask another replica instead of reporting this one's errors.
		c.err = errStopping
	}
	finish()
}

func (c *call) sendReply() {
	if c.err != nil {
		c.discardReply()
		c.fail(c.err)
		return
	}
	if c.handler.isLinearizable {
		*c.buffer = storageapi.AppendReplyStages(*c.buffer, stages.Storage{Raft: time.Since(c.admittedAt) - c.readDuration, Read: c.readDuration})
	}
	c.request.ReplyWithoutCopy(*c.buffer, c.discardReply)
	c.releaseAdmission()
}

// growStack gives a new goroutine the stack that an index lookup needs, while there
// are few frames to copy. Growing it step by step took 5% of a node's CPU time.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	frame[index] = 1
	return frame[index/2]
}

func (c *call) fail(err error) {
	c.request.Reply(nil, err)
	c.releaseAdmission()
}

func (c *call) releaseAdmission() {
	c.handler.limit.admittedCount.Add(-1)
	c.replica.server.calls.Done()
}
