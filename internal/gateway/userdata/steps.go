package userdata

import (
	"context"
	"unsafe"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/steps"
)

// stepState is what a Request keeps from one step of RunInSteps to the next.
type stepState struct {
	// step is nil outside RunInSteps.
	step *steps.Context
	// target is the result of DeriveTargetID.
	target envelope.ObjectID
	// canSuspendRead is cleared by the first read and the first commit. isCommitted is set once a suspended
	// commit has succeeded.
	hasTarget, hasWritten, canSuspendRead, isCommitted bool

	readKey envelope.RecordKey
	read    storageclient.PendingGet
	commit  storageclient.PendingCommit
	written Record
}

func (s *stepState) resetSteps() {
	s.read.Abandon()
	s.commit.Abandon()
	if s.hasWritten {
		s.written = Record{}
	}
	s.step, s.hasTarget, s.hasWritten, s.canSuspendRead, s.isCommitted = nil, false, false, false, false
}

// RunInSteps is RunWithStages for an operation that can be called several times with one Request (package steps).
// Its first ReadRecord and its Transact suspend the step, and return their outcome when the next step calls them again.
// The operation may call Transact once, and must keep in GetWritten what the plan assigns.
func (s *Store) RunInSteps(ctx context.Context, bucket string, record *stages.Record, operation func(*Request) error) error {
	return s.runOperation(ctx, steps.FromContext(ctx), bucket, record, operation)
}

// Prefetch implements prefetch.Target.
func (r *Request) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.LoadPrefix(r, unsafe.Offsetof(r.commit))
	case r.read.IsStarted():
		r.read.Prefetch(depth - 1)
	case depth == 1:
		prefetch.LoadObject(&r.commit)
		prefetch.LoadObject(&r.written)
	}
	if depth == 1 {
		r.KeyHandle.Prefetch()
	}
}

// DeriveTargetID is DeriveObjectID for the one object of the request. It computes the ID in the first step only.
func (r *Request) DeriveTargetID(name string) (_ envelope.ObjectID, err error) {
	if !r.hasTarget {
		r.target, err = r.DeriveObjectID(name)
		r.hasTarget = err == nil
	}
	return r.target, err
}

// GetWritten returns the memory for the version that the request writes. It is zero in the first step.
func (r *Request) GetWritten() *Record {
	r.hasWritten = true
	return &r.written
}

// canSuspend is false under a context that the operation has derived, whose timeout a suspended call would ignore.
func (r *Request) canSuspend() bool {
	return !r.step.MayBlock() && !r.step.IsInterrupted() && steps.FromContext(r.Context) == r.step
}

// fetchRecord returns the stored record at key.
func (r *Request) fetchRecord(key envelope.RecordKey) (storageapi.GetResult, error) {
	var keyBuffer [envelope.MaxRecordKeyBytes]byte
	request := storageapi.GetRequest{User: r.KeyHandle.StorageID(), Key: key.Append(keyBuffer[:0])}
	switch {
	case r.read.IsStarted() && key == r.readKey:
		if !r.read.IsComplete() {
			if err := r.step.RequireBlocking(); err != nil {
				return storageapi.GetResult{}, err
			}
		}
		return r.Storage.FinishGet(r.Context, &r.read, request, r.Stages)
	case r.canSuspendRead && r.canSuspend():
		r.canSuspendRead, r.readKey = false, key
		if err := r.Storage.StartGet(r.Context, &r.read, request, r.Stages, r.step.GetResumer()); err != nil {
			return storageapi.GetResult{}, err
		}
		return storageapi.GetResult{}, r.step.Suspend()
	}
	return r.Storage.GetWithStages(r.Context, request.User, request.Key, r.Stages)
}

// commitTransaction commits r.Transaction, or finishes the commit that an earlier step has started.
func (r *Request) commitTransaction() error {
	commit := &r.Transaction.Commit
	if !r.commit.IsStarted() {
		r.canSuspendRead = false
		r.read.Abandon()
		if !r.canSuspend() {
			_, err := r.Storage.CommitWithStages(r.Context, commit, r.Stages)
			return err
		}
		if err := r.Storage.StartCommit(r.Context, &r.commit, commit, r.Stages, r.step.GetResumer()); err != nil {
			return err
		}
		return r.step.Suspend()
	}
	if !r.commit.HasSucceeded() {
		if err := r.step.RequireBlocking(); err != nil {
			return err
		}
	}
	_, err := r.Storage.FinishCommit(r.Context, &r.commit, commit, r.Stages)
	r.isCommitted = err == nil
	return err
}
