package userdata

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/keycache"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/steps"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// FullScanTimeout bounds an operation that scans all records of a user.
const FullScanTimeout = 10 * time.Minute

// Request is one operation on one user's records.
type Request struct {
	*Store
	Context     context.Context
	Bucket      string
	KeyHandle   keycache.Handle
	Transaction Transaction
	// Stages is nil unless a client waits for the request. Only the goroutine that runs the operation may use it.
	Stages *stages.Record
	// payload is the buffer for an inline body that arrives in several reads.
	payload []byte
	// Plaintext holds the decrypted records. It is ownPlaintext, which close zeroes,
	// unless the records must outlive the operation.
	Plaintext    *wipe.Arena
	ownPlaintext wipe.Arena
	// storesOnlyToken is set during TransactToken.
	storesOnlyToken bool
	stepState
}

var requestPool = sync.Pool{New: func() any { return new(Request) }}

// Serve runs operation with the key of bucket. If the key was revoked or the
// lease was lost meanwhile, that error replaces whatever operation returned.
func Serve[Result any](ctx context.Context, s *Store, bucket string, operation func(*Request) (Result, error)) (Result, error) {
	return ServeWithStages(ctx, s, bucket, nil, operation)
}

// ServeWithStages is Serve, and adds the waits for the key and for storage to record.
func ServeWithStages[Result any](
	ctx context.Context, s *Store, bucket string, record *stages.Record, operation func(*Request) (Result, error),
) (result Result, err error) {
	err = s.RunWithStages(ctx, bucket, record, func(r *Request) (err error) {
		result, err = operation(r)
		return err
	})
	if err != nil {
		var none Result
		return none, err
	}
	return result, nil
}

// RunForUser is Serve for an operation without a result.
func (s *Store) RunForUser(ctx context.Context, bucket string, operation func(*Request) error) error {
	return s.RunWithStages(ctx, bucket, nil, operation)
}

// RunWithStages is ServeWithStages for an operation without a result. After an error, the caller must discard
// whatever operation has produced.
func (s *Store) RunWithStages(ctx context.Context, bucket string, record *stages.Record, operation func(*Request) error) error {
	return s.runOperation(ctx, nil, bucket, record, operation)
}

// runOperation continues the request that step has saved, if there is one. step may be nil.
func (s *Store) runOperation(ctx context.Context, step *steps.Context, bucket string, record *stages.Record, operation func(*Request) error) (err error) {
	request, isResumed := step.TakeSaved().(*Request)
	if !isResumed {
		keyRecord := record
		if !step.MayBlock() {
			keyRecord = nil // The step cannot wait for a key.
		}
		keyRecord.EndStage(stages.Gateway)
		request, err = s.OpenRequest(ctx, bucket)
		keyRecord.EndStage(stages.Key)
		if err != nil {
			return err
		}
		if request.canSuspendRead = true; step == nil {
			model.RecordOpenedUser(ctx, bucket)
		}
	}
	isSaved := false
	defer func() {
		if !isSaved {
			request.Close()
		}
	}()
	request.Context, request.Stages, request.step = ctx, record, step
	err = operation(request)
	if isSaved = step.IsInterrupted(); isSaved {
		step.Saved = request
		return steps.ErrInterrupted
	}
	if request.isCommitted {
		step.Complete()
	}
	if err := cmp.Or(request.KeyHandle.Check(), err); err != nil {
		return err
	}
	return nil
}

// OpenRequest obtains the key of bucket, and fails if the user is erased or restricted. The caller must close the
// request, and call KeyHandle.Check before it releases any plaintext. Serve does both.
func (s *Store) OpenRequest(ctx context.Context, bucket string) (*Request, error) {
	request := requestPool.Get().(*Request)
	if err := s.KeyCache.OpenHandle(ctx, bucket, &request.KeyHandle); err != nil {
		requestPool.Put(request)
		if errors.Is(err, wire.ErrNotFound) {
			return nil, model.ErrNoSuchBucket
		}
		return nil, err
	}
	request.Store, request.Context, request.Plaintext = s, ctx, &request.ownPlaintext
	request.Bucket = bucket
	if err := request.checkRestriction(); err != nil {
		request.Close()
		return nil, err
	}
	return request, nil
}

// Close aborts an uncommitted upload, releases the key and zeroes the request's plaintext. r must not be used again.
func (r *Request) Close() {
	r.resetSteps()
	r.Transaction.abortUpload()
	r.KeyHandle.Close()
	r.ownPlaintext.Reset()
	clear(r.payload)
	r.Context, r.Plaintext, r.payload = nil, nil, r.payload[:0]
	r.Bucket, r.Stages = "", nil
	requestPool.Put(r)
}

// ReadInlineBody returns the verified payload, which is valid until the request ends.
func (r *Request) ReadInlineBody(body model.Body) ([]byte, error) {
	if payload, isBuffered := body.Bytes(); isBuffered {
		return payload, nil
	}
	if err := r.KeyHandle.SetInterrupter(body); err != nil {
		return nil, err
	}
	r.payload = slices.Grow(r.payload[:0], int(body.Size()))[:body.Size()]
	_, err := io.ReadFull(body, r.payload)
	r.Stages.EndStage(stages.Chunks)
	return r.payload, err
}
