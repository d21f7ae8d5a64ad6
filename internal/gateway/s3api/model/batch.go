package model

import (
	"context"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/stages"
)

// MaxBatchBodyBytes bounds the body of one put or get of a batch.
const MaxBatchBodyBytes = 64 << 10

// ErrIdempotencyMismatch refuses a request whose token belongs to another request.
var ErrIdempotencyMismatch = NewError(http.StatusBadRequest, "IdempotentParameterMismatch",
	"An earlier request with other parameters has used the idempotency token.")

// BatchBackend applies several operations on one user's objects atomically.
type BatchBackend interface {
	// RunBatch applies all of input.Operations at one instant, or none. Conditions and gets see the state before
	// the batch. The server has checked that the batch changes no key twice.
	RunBatch(ctx context.Context, input BatchInput) error
}

// BatchOperationType is the effect of a BatchOperation.
type BatchOperationType string

// The types of a BatchOperation.
const (
	BatchPut    BatchOperationType = "put"
	BatchDelete BatchOperationType = "delete"
	BatchRename BatchOperationType = "rename"
	BatchCheck  BatchOperationType = "check"
	BatchGet    BatchOperationType = "get"
)

// IsWrite reports whether an operation of the type changes its key.
func (t BatchOperationType) IsWrite() bool {
	return t == BatchPut || t == BatchDelete || t == BatchRename
}

// BatchOperation is one operation of a batch.
type BatchOperation struct {
	Type BatchOperationType
	Key  string
	// Source is the key that a rename removes.
	Source string
	// Body, Digest and Headers are those of a put.
	Body    []byte
	Digest  Digest
	Headers []Field
	// Condition and SourceCondition, unless nil, must hold for the current version of Key and of Source.
	// The ETag of current is empty if the object is absent.
	Condition, SourceCondition func(current *ObjectInfo) bool
}

// BatchResult is the outcome of one operation of a batch that succeeds.
type BatchResult struct {
	// ETag is empty after a deletion and for an absent object. VersionID is as in WriteResult.
	ETag, VersionID string
	// Body and Headers are those that a get has found.
	Body    []byte
	Headers []Field
	// Failure, unless nil, is why a get has no Body.
	Failure *Error
}

// BatchInput is the argument of RunBatch.
type BatchInput struct {
	Bucket     string
	Operations []BatchOperation
	// Token, unless empty, identifies all attempts of a batch. Fingerprint identifies their parameters.
	Token, Fingerprint string
	// MayStoreReads means that the credentials may write, so a batch that only reads stores its Token too.
	MayStoreReads bool
	// EncodeResponse replaces the response with one for results, and returns its bytes. It is called before
	// each attempt to commit, so that its error changes nothing.
	EncodeResponse func(results []BatchResult) ([]byte, error)
	// RepeatResponse replaces the response with what EncodeResponse returned in an earlier attempt with Token.
	RepeatResponse func(encoded []byte)
	// Stages is as in ObjectRef.
	Stages *stages.Record
}
