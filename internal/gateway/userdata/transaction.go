package userdata

import (
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

var errUploadLost = fmt.Errorf("uploaded chunks expired before their commit: %w", wire.ErrUnavailable)

// Transaction accumulates one commit. Its buffers are reused by later requests.
type Transaction struct {
	Commit storageapi.Commit
	// buffer backs the keys and ciphertexts of commit.
	buffer []byte
	// BucketFlags are what the commit assumes about the bucket's configuration.
	BucketFlags CachedBucketFlags
	// Upload holds the request's chunks until they are committed.
	Upload *storageclient.Upload
}

// Begin empties the transaction, and makes it conditional on the config revision of bucketFlags.
func (t *Transaction) Begin(user wire.StorageID, bucketFlags CachedBucketFlags) {
	t.buffer, t.BucketFlags = t.buffer[:0], bucketFlags
	t.Commit = storageapi.Commit{
		User:           user,
		ConfigRevision: bucketFlags.ConfigRevision,
		Conditions:     t.Commit.Conditions[:0],
		Mutations:      t.Commit.Mutations[:0],
	}
	if t.Upload != nil {
		t.Commit.Uploads = []storageapi.Upload{t.Upload}
	}
}

func (t *Transaction) abortUpload() {
	if t.Upload != nil {
		t.Upload.Abort()
		t.Upload = nil
	}
}

// EncodeKey returns the stored form of key, which is valid until the next Begin.
func (t *Transaction) EncodeKey(key envelope.RecordKey) []byte {
	start := len(t.buffer)
	t.buffer = key.Append(t.buffer)
	return t.buffer[start:]
}

// RequireRevision makes the commit conditional on the revision of a record.
func (t *Transaction) RequireRevision(key envelope.RecordKey, revision storageapi.Revision) {
	t.Commit.Conditions = append(t.Commit.Conditions, storageapi.Condition{Key: t.EncodeKey(key), Revision: revision})
}

// AddMutation appends mutation to the commit.
func (t *Transaction) AddMutation(mutation storageapi.Mutation) {
	t.Commit.Mutations = append(t.Commit.Mutations, mutation)
}

// DeleteRecord adds the deletion of the record at key, which need not exist.
func (t *Transaction) DeleteRecord(key envelope.RecordKey) {
	t.AddMutation(storageapi.Mutation{Operation: storageapi.OperationDelete, Key: t.EncodeKey(key)})
}

// Transact calls plan to fill the request's transaction, and commits it. It calls plan again if a condition of the
// commit fails or the bucket's config has changed, so plan must be repeatable. A plan without mutations commits
// nothing. After wire.ErrUnavailable the outcome is unknown.
func (r *Request) Transact(object envelope.ObjectID, plan func(*Transaction) error) error {
	if r.isCommitted {
		return nil
	}
	err := r.attemptCommit(plan)
	if !errors.Is(err, wire.ErrConflict) {
		return err
	}
	if err := r.step.RequireBlocking(); err != nil {
		return err
	}
	// Writers of a contended object take turns, or N of them would make N² attempts.
	unlock, err := r.objectLocks.lockObject(r.Context, object)
	if err != nil {
		return err
	}
	defer unlock()
	for attemptIndex := 0; r.Context.Err() == nil; attemptIndex++ {
		if err := r.attemptCommit(plan); !errors.Is(err, wire.ErrConflict) {
			return err
		}
		r.delayLegacyRetry(attemptIndex)
	}
	return r.Context.Err()
}

// attemptCommit plans and commits under the cached flags. If storage has another config revision, it caches the new
// flags and starts again.
func (r *Request) attemptCommit(plan func(*Transaction) error) error {
	t := &r.Transaction
	for hasExpired := false; ; {
		if !r.commit.IsStarted() {
			if err := r.planTransaction(plan); err != nil || len(t.Commit.Mutations) == 0 {
				return err
			}
		}
		err := r.commitTransaction()
		if err == nil {
			t.Upload = nil
			return nil
		}
		if t.Upload != nil && errors.Is(err, storageapi.ErrBlobUnavailable) {
			return errUploadLost
		}
		if errors.Is(err, storageapi.ErrQuotaExceeded) && !hasExpired {
			if err := r.step.RequireBlocking(); err != nil {
				return err
			}
			var expiryErr error
			if hasExpired, expiryErr = r.expireForQuota(); expiryErr != nil {
				return fmt.Errorf("%w: %w", errQuotaUnconfirmed, expiryErr)
			} else if hasExpired {
				continue
			}
		}
		if err := r.prepareNextAttempt(err); err != nil {
			return err
		}
	}
}

// planTransaction fills the request's transaction under the cached flags.
func (r *Request) planTransaction(plan func(*Transaction) error) error {
	for t := &r.Transaction; ; {
		bucketFlags, err := r.getFlagsForWrite()
		if err != nil {
			return err
		}
		t.Begin(r.KeyHandle.StorageID(), bucketFlags)
		if err = plan(t); err == nil && len(t.Commit.Mutations) > 0 {
			return r.addQuota()
		}
		// No commit will reveal a migration that only the plan's reads have seen, and even a refused write ends it.
		if isRevealed := !bucketFlags.HasFlag(flagMigrating) && r.GetBucketFlags().HasFlag(flagMigrating); !isRevealed || r.step.IsInterrupted() {
			return err
		}
	}
}

// prepareNextAttempt removes the cause of refusal, which is the error of the request's commit, or returns the request's error.
func (r *Request) prepareNextAttempt(refusal error) error {
	switch changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](refusal); {
	case isConfigChange:
		_, err := r.DecryptConfig(changed.Current)
		return err
	case errors.Is(refusal, storageapi.ErrCountIncomplete):
		return r.CompleteUsageCounter()
	case errors.Is(refusal, storageapi.ErrSizesUnknown):
		return r.storeMissingSizes()
	case errors.Is(refusal, storageapi.ErrQuotaExceeded):
		return newQuotaError(r.Transaction.Commit.Quota)
	}
	return refusal
}

// DeleteUpload adds the deletion of a multipart upload and all its parts.
func (t *Transaction) DeleteUpload(upload *Record) {
	t.DeleteRecord(upload.Key)
	t.AddMutation(storageapi.Mutation{Operation: storageapi.OperationDeletePrefix, Key: GetPartKey(upload, 0).AppendPrefix(nil)})
}

// MaxDeletedRecordsPerCommit bounds a commit that deletes the records of a scan.
const MaxDeletedRecordsPerCommit = 256

// AddConditionalMutation makes commit apply operation to stored, and fail if that has changed.
func AddConditionalMutation(commit *storageapi.Commit, operation storageapi.Operation, stored *storageapi.Record) {
	commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: stored.Key, Revision: stored.Revision})
	commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: operation, Key: stored.Key})
}
