package storageclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// timeoutCheckInterval is the longest time for which the timer of a batchSender is armed.
const timeoutCheckInterval = 500 * time.Millisecond

// errRepeatBatch means that a batch had no effect, and must be encoded and sent again.
var errRepeatBatch = errors.New("the batch must be repeated")

// batchProtocol describes the calls of one kind of pipeline.
type batchProtocol[Reply any] struct {
	method wire.Method
	// encodeHeader fills the bytes that are reserved at the start of payload, and returns the request.
	encodeHeader func(r *route, session *clientSession, payload []byte) []byte
	// decodeReply may return errRepeatBatch.
	decodeReply func(session *clientSession, reply leaderReply, requestCount int) (Reply, error)
}

// clientSession lets a partition recognize a batch that it has already applied.
type clientSession struct {
	id, sequence uint64
	// isBatchDated means that the latest batch has a time in its header, and so in its reply.
	isBatchDated bool
}

// batchSender is the right to have one batch in flight. A batch whose first attempt succeeds needs no
// goroutine, context or timer of its own: the connection's reader finishes it.
type batchSender[Reply any] struct {
	pipeline *pipeline[Reply]
	session  clientSession
	call     leaderCall

	// mutex is held until the first attempt has copied the payload.
	mutex sync.Mutex
	// batch is nil while the sender is idle.
	batch        *batch[Reply]
	firstAttempt transport.StartedCall
	// timer runs checkTimeouts. It stays armed from one batch to the next.
	timer        *time.Timer
	isTimerArmed bool
}

// requestSendLocked has the queued batches sent: full ones at once, and the last one at the pacer's next tick.
func (p *pipeline[Reply]) requestSendLocked() {
	if len(p.queue) == 0 || p.inFlightCount == p.limits.maxBatchesInFlight {
		return
	}
	if len(p.queue) > 1 {
		go p.sendFullBatches()
	}
	if !p.awaitsTick {
		p.awaitsTick = true
		p.route.client.pacer.addPipeline(p)
	}
}

// sendAtTick implements pacedPipeline.
func (p *pipeline[Reply]) sendAtTick(group *transport.FlushGroup) {
	p.mutex.Lock()
	p.awaitsTick = false
	count := len(p.queue)
	p.mutex.Unlock()
	for count > 0 && p.sendOldestBatch(group, 0) {
		count--
	}
}

// sendFullBatches sends all but the newest batch, as far as senders are idle.
func (p *pipeline[Reply]) sendFullBatches() {
	for p.sendOldestBatch(nil, 1) {
	}
}

// sendOldestBatch does nothing if at most keptCount batches are queued, or if no sender is idle.
func (p *pipeline[Reply]) sendOldestBatch(group *transport.FlushGroup, keptCount int) (isSent bool) {
	p.mutex.Lock()
	if len(p.queue) <= keptCount || p.inFlightCount == p.limits.maxBatchesInFlight {
		p.mutex.Unlock()
		return false
	}
	sender, oldest := p.takeSenderLocked(), p.removeOldestBatch()
	p.mutex.Unlock()
	p.startBatch(sender, group, oldest)
	return true
}

func (p *pipeline[Reply]) takeSenderLocked() *batchSender[Reply] {
	p.inFlightCount++
	if p.inFlightCount > 1 && p.limits == writeLimits {
		p.route.client.overlappingWriteCount.Add(1)
	}
	if len(p.idleSenders) == 0 {
		return &batchSender[Reply]{pipeline: p, session: clientSession{id: max(rand.Uint64(), 1)}}
	}
	last := len(p.idleSenders) - 1
	taken := p.idleSenders[last]
	p.idleSenders = p.idleSenders[:last]
	return taken
}

func (p *pipeline[Reply]) releaseSender(sender *batchSender[Reply]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlightCount--
	p.idleSenders = append(p.idleSenders, sender)
	p.requestSendLocked()
}

func (s *batchSender[Reply]) startBatch(group *transport.FlushGroup, next *batch[Reply]) {
	r := s.pipeline.route
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch, s.firstAttempt = next, transport.StartedCall{}
	s.prepareCall()
	if !s.isTimerArmed {
		s.armTimerLocked(timeoutCheckInterval)
	}
	// completeCall reports why an unusual batch cannot be sent.
	s.call.node = r.selectNode()
	if s.call.node == 0 || r.checkHistory() != nil || s.getDeadline().Sub(s.call.startedAt) < timeoutCheckInterval {
		go s.finishSlowly()
		return
	}
	if s.call.method == storageapi.MethodGet {
		r.requestRelay(group, &s.call, *next.payload)
	}
	s.call.hasOutcome = true
	started, err := r.client.endpoint.StartCall(group, s.call.node, s.call.lane, s.call.method, s.call.payload, s)
	if err != nil {
		s.HandleReply(transport.Reply{Err: err})
	}
	s.firstAttempt = started
}

func (s *batchSender[Reply]) prepareCall() {
	r, protocol := s.pipeline.route, s.pipeline.protocol
	s.call = r.newLeaderCall(transport.LaneDefault, protocol.method, protocol.encodeHeader(r, &s.session, *s.batch.payload))
}

func (s *batchSender[Reply]) getDeadline() time.Time { return s.batch.createdAt.Add(requestTimeout) }

// HandleReply implements transport.ReplyHandler. An error may arrive on the goroutine of startBatch.
func (s *batchSender[Reply]) HandleReply(outcome transport.Reply) {
	s.call.answer, s.call.err = outcome.Payload, outcome.Err
	if outcome.Err != nil {
		go s.finishSlowly()
		return
	}
	r := s.pipeline.route
	r.client.pacer.recordFlushInterval(outcome.FlushInterval)
	reply, err := r.acceptAnswer(context.Background(), &s.call, false)
	if err == nil {
		s.batch.reply, err = s.pipeline.protocol.decodeReply(&s.session, reply, s.batch.requestCount)
	}
	if err != nil {
		go s.finishSlowly()
		return
	}
	s.finishBatch(nil)
}

// finishSlowly continues after an attempt that failed or whose answer needs further calls.
func (s *batchSender[Reply]) finishSlowly() {
	s.mutex.Lock()
	ctx, cancel := context.WithDeadline(context.Background(), s.getDeadline())
	s.mutex.Unlock()
	defer cancel()
	for {
		reply, err := s.pipeline.route.completeCall(ctx, &s.call)
		if err == nil {
			s.batch.reply, err = s.pipeline.protocol.decodeReply(&s.session, reply, s.batch.requestCount)
		}
		if !errors.Is(err, errRepeatBatch) {
			s.finishBatch(err)
			return
		}
		s.prepareCall()
	}
}

func (s *batchSender[Reply]) finishBatch(err error) {
	s.mutex.Lock()
	finished := s.batch
	s.batch, s.call = nil, leaderCall{}
	s.mutex.Unlock()
	payloadPool.Put(finished.payload)
	s.pipeline.releaseSender(s)
	finished.err = err
	finished.finish()
}

func (s *batchSender[Reply]) armTimerLocked(delay time.Duration) {
	s.isTimerArmed = true
	if s.timer == nil {
		s.timer = time.AfterFunc(delay, s.checkTimeouts)
	} else {
		s.timer.Reset(delay)
	}
}

// checkTimeouts ends the first attempt of the batch in flight at its deadline.
func (s *batchSender[Reply]) checkTimeouts() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isTimerArmed = false
	if s.batch == nil {
		return
	}
	if untilDeadline := time.Until(s.getDeadline()); untilDeadline > 0 {
		// The next batch may need the timer before this deadline.
		s.armTimerLocked(min(untilDeadline, timeoutCheckInterval))
	} else if s.firstAttempt != (transport.StartedCall{}) {
		s.firstAttempt.Cancel(context.DeadlineExceeded)
	}
}
