package s3api

import (
	"io"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/admission"
)

const (
	// transferOverheadBytes is the memory of a transfer apart from the backend's buffers.
	transferOverheadBytes = 64 << 10
	// documentMemoryFactor relates the memory for reading and parsing a document to its size.
	documentMemoryFactor = 4
)

// serveAdmitted runs the operation if the request gets a slot.
func (x *exchange) serveAdmitted(selected *operation) error {
	requests := &x.handler.requests
	if err := x.acquireSlot(&requests.Limiter); err != nil {
		return err
	}
	if !requests.HasShortQueue() {
		return selected.serve(x)
	}
	admittedAt := time.Now()
	err := selected.serve(x)
	if !x.hasWaitedForClient {
		requests.ObserveUnloadedRequest(time.Since(admittedAt))
	}
	return err
}

// acquireSlot admits a request that holds no slot.
func (x *exchange) acquireSlot(limiter *admission.Limiter) error {
	if !limiter.TryAcquire() {
		return errSlowDown
	}
	x.slot = limiter
	if requests := &x.handler.requests; limiter == &requests.Limiter {
		x.bucketCount = requests.GetBucketCount(x.bucket)
		x.bucketCount.Add(1)
	}
	return nil
}

// releaseSlot ends the request's admission by its current limiter, if any.
func (x *exchange) releaseSlot() {
	x.slot.Release()
	if x.bucketCount != nil {
		x.bucketCount.Add(-1)
	}
	x.slot, x.bucketCount = nil, nil
}

// reserveMemory grows the request's reservation to sizeBytes.
func (x *exchange) reserveMemory(sizeBytes int64) error {
	owner, priority := x.bucket, admission.PriorityNew
	switch {
	case x.accessKey == nil:
		owner, priority = "/unverified", admission.PriorityOptional
	case x.operationName == adminOperationName:
		owner, priority = "/"+x.accessKey.ID, admission.PriorityAdmin
	}
	if x.memory.GetBytes() == 0 {
		x.memory = x.handler.config.Memory.NewReservation(owner)
	}
	return x.memory.GrowTo(sizeBytes, priority)
}

// beginTransfer exchanges the request's slot for a reservation of memory, because
// the client sets the pace from here on.
func (x *exchange) beginTransfer() error {
	x.releaseSlot()
	if !x.isTransfer {
		x.handler.transferCount.Add(1)
	}
	x.isTransfer, x.hasWaitedForClient = true, true
	return x.reserveMemory(transferOverheadBytes)
}

// readFromClient reads source to its end. Meanwhile the request holds no slot, and only
// as much memory as the client has sent.
func (x *exchange) readFromClient(source io.Reader) ([]byte, error) {
	slot := x.slot
	x.releaseSlot()
	x.hasWaitedForClient = true
	content, err := x.request.Arena.ReadAll(&reservingReader{exchange: x, source: source})
	if err == nil && slot != nil {
		err = x.acquireSlot(slot)
	}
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
			return 0, errSlowDown
		}
	}
	count, err := r.source.Read(buffer)
	r.readBytes += int64(count)
	return count, err
}
