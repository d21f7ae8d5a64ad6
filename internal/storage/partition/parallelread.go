package partition

import (
	"sync"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// maxParkedReplyBytes is the size above which a reply that awaits its confirmation
// keeps counting as a running call, which bounds the memory of such replies.
const maxParkedReplyBytes = 64 << 10

// isPureRead reports whether method may run on a replica that turns out not to lead.
func isPureRead(method wire.Method) bool {
	return method == storageapi.MethodGet || method == storageapi.MethodGetWithToken ||
		method == storageapi.MethodScan || method == storageapi.MethodScanChanges
}

// parallelRead computes the reply of a call while its leader is being confirmed. It
// implements multiraft.ParallelRead.
type parallelRead struct {
	*call
	// unreadRequest is the call's decoder before the handler ran.
	unreadRequest wire.Decoder
	isConfirmed   bool
	confirmation  sync.WaitGroup
	// finishedCount reaches two once both the reply and the confirmation are known.
	finishedCount atomic.Int32
}

func (c *call) startParallelRead(relayToken uint64) (isStarted bool) {
	read := &parallelRead{call: c, unreadRequest: c.decoder}
	read.confirmation.Add(1)
	return c.replica.group.StartParallelRead(read, relayToken)
}

// handleRelayRequest serves storageapi.MethodRelayConfirmation.
func (s *Server) handleRelayRequest(request transport.Request) {
	decoder := wire.NewDecoder(request.Payload)
	partition, token := wire.PartitionID(decoder.Uint32()), decoder.Uint64()
	if decoder.Finish() != nil {
		return
	}
	if r, err := s.beginCall(partition, request.Peer.Role); err == nil {
		defer s.calls.Done()
		r.group.RelayConfirmation(token)
	}
}

func (r *parallelRead) ObserveApplied(isApplied bool) {
	if !isApplied {
		r.finishPart()
		return
	}
	go r.computeReply(r.replica.ctx, func() {
		if r.buffer != nil && len(*r.buffer) > maxParkedReplyBytes {
			r.confirmation.Wait()
		}
		r.finishPart()
	})
}

func (r *parallelRead) ObserveConfirmation(isConfirmed bool) {
	r.isConfirmed = isConfirmed
	r.confirmation.Done()
	r.finishPart()
}

// finishPart sends a confirmed reply. Any other is discarded, errors included, and the
// call starts again with ReadIndex.
func (r *parallelRead) finishPart() {
	if r.finishedCount.Add(1) < 2 {
		return
	}
	if r.isConfirmed && (r.buffer != nil || r.err != nil) {
		r.sendReply()
		return
	}
	r.replica.server.metrics.repeatedReads.Inc()
	r.discardReply()
	r.decoder, r.err = r.unreadRequest, nil
	r.replica.group.ReadIndex(r.resumeAfterReadIndex)
}
