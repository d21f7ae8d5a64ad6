package s3api

import (
	"io"
	"sync/atomic"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	// transferOverheadBytes is the memory of a transfer apart from the backend's buffers.
	transferOverheadBytes = 64 << 10
	// documentMemoryFactor relates the memory for reading and parsing a document to its size.
	documentMemoryFactor = 4
)

// enterQueue admits a request that holds no permit.
func (x *exchange) enterQueue(queue *admission.Limiter) error {
	var ownerCost *atomic.Int32
	switch {
	case queue == x.handler.requests:
		ownerCost = x.handler.bucketCosts.GetCounter(x.Bucket)
	case queue == x.handler.anonymousReads:
	case x.isLongPoll(): // A key's polls must not cause refusals of its other requests.
		ownerCost = x.handler.accessKeyCosts.GetCounter(x.AccessKey.ID + "/polls")
	default:
		ownerCost = x.handler.accessKeyCosts.GetCounter(x.AccessKey.ID)
	}
	var isAdmitted bool
	if x.permit, isAdmitted = queue.TryAdmit(ownerCost); !isAdmitted {
		return model.ErrSlowDown
	}
	return nil
}

// leaveQueue releases any permit of the request, and returns the permit's limiter or nil.
func (x *exchange) leaveQueue() *admission.Limiter {
	return x.permit.Release()
}

// checkCPUGate refuses a request that has waited too long for the CPU of an overloaded gateway.
func (x *exchange) checkCPUGate() error {
	if x.handler.cpuGate.RefuseRequest(x.Stages.Durations[stages.Socket], x.handler.bucketCosts.GetCounter(x.Bucket)) {
		return model.ErrSlowDown
	}
	return nil
}

// reserveMemory grows the request's reservation to sizeBytes.
func (x *exchange) reserveMemory(sizeBytes int64) error {
	owner, priority := x.Bucket, admission.PriorityNew
	switch {
	case x.AccessKey == nil:
		owner, priority = "/unverified", admission.PriorityOptional
	case x.operationName == adminOperationName:
		owner, priority = "/"+x.AccessKey.ID, admission.PriorityAdmin
	}
	if x.memory.GetBytes() == 0 {
		x.memory = x.handler.config.Memory.NewReservation(owner)
	}
	return x.memory.GrowTo(sizeBytes, priority)
}

// reserveResponse reserves memory for a response body of sizeBytes, unless that is small.
func (x *exchange) reserveResponse(sizeBytes int) error {
	if sizeBytes <= maxBufferedBytes {
		return nil
	}
	return x.reserveMemory(int64(sizeBytes))
}

// retainResponseMemory keeps a large response body reserved until the client has received it.
// It refuses nothing, because the request may have taken effect.
func (x *exchange) retainResponseMemory() {
	if len(x.response.Body) > maxBufferedBytes {
		_ = x.reserveMemory(0) // This selects the owner, and cannot fail.
		reservation := x.memory
		reservation.SetBytes(int64(cap(x.response.Body)))
		x.response.Release, x.memory = reservation.Release, admission.Reservation{}
	}
}

// beginTransfer exchanges the request's permit for a reservation of memory, because
// the client sets the pace from here on.
func (x *exchange) beginTransfer() error {
	x.leaveQueue()
	if !x.isTransfer {
		x.handler.transferCount.Add(1)
	}
	x.isTransfer = true
	return x.reserveMemory(transferOverheadBytes)
}

// waitForClient runs read, whose duration the client controls, without the request's permit.
func (x *exchange) waitForClient(read func() error) error {
	queue := x.leaveQueue()
	if err := read(); err != nil || queue == nil {
		return err
	}
	return x.enterQueue(queue)
}

// readFromClient reads source to its end. Meanwhile the request holds no permit, and only
// as much memory as the client has sent.
func (x *exchange) readFromClient(source io.Reader) (content []byte, err error) {
	err = x.waitForClient(func() (err error) {
		content, err = x.HTTP.Arena.ReadAll(&reservingReader{exchange: x, source: source})
		return err
	})
	return content, err
}

// reservingReader reserves memory for what it has read beyond the size of a small body.
type reservingReader struct {
	exchange  *exchange
	source    io.Reader
	readBytes int64
}

func (r *reservingReader) Read(buffer []byte) (int, error) {
	if r.readBytes > maxBufferedBytes {
		if err := r.exchange.reserveMemory(documentMemoryFactor * r.readBytes); err != nil {
			return 0, model.ErrSlowDown
		}
	}
	count, err := r.source.Read(buffer)
	r.readBytes += int64(count)
	return count, err
}
