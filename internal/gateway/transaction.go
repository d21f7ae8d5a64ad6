package gateway

import (
	"errors"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

var errUploadLost = fmt.Errorf("uploaded chunks expired before their commit: %w", wire.ErrUnavailable)

// transaction accumulates one commit. Its buffers are reused by later requests.
type transaction struct {
	commit storageapi.Commit
	// buffer backs the keys and ciphertexts of commit.
	buffer []byte
	// bucketFlags are what the commit assumes about the bucket's configuration.
	bucketFlags cachedBucketFlags
	// upload holds the request's chunks until they are committed.
	upload *storageclient.Upload
}

func (t *transaction) begin(user wire.StorageID, bucketFlags cachedBucketFlags) {
	t.buffer, t.bucketFlags = t.buffer[:0], bucketFlags
	t.commit = storageapi.Commit{
		User:           user,
		ConfigRevision: bucketFlags.configRevision,
		Conditions:     t.commit.Conditions[:0],
		Mutations:      t.commit.Mutations[:0],
	}
	if t.upload != nil {
		t.commit.Uploads = []storageapi.Upload{t.upload}
	}
}

func (t *transaction) abortUpload() {
	if t.upload != nil {
		t.upload.Abort()
		t.upload = nil
	}
}

func (t *transaction) encodeKey(key envelope.RecordKey) []byte {
	start := len(t.buffer)
	t.buffer = key.Append(t.buffer)
	return t.buffer[start:]
}

// requireRevision makes the commit conditional on the revision of a record.
func (t *transaction) requireRevision(key envelope.RecordKey, revision storageapi.Revision) {
	t.commit.Conditions = append(t.commit.Conditions, storageapi.Condition{Key: t.encodeKey(key), Revision: revision})
}

func (t *transaction) addMutation(mutation storageapi.Mutation) {
	t.commit.Mutations = append(t.commit.Mutations, mutation)
}

func (t *transaction) deleteRecord(key envelope.RecordKey) {
	t.addMutation(storageapi.Mutation{Operation: storageapi.OperationDelete, Key: t.encodeKey(key)})
}

// putRecord encrypts written and adds it to the request's transaction.
func (r *userRequest) putRecord(written *record) error {
	t := &r.transaction
	return r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
		key := t.encodeKey(written.key)
		metaStart := len(t.buffer)
		if written.isVersion() && r.storage.TracksChanges() {
			t.buffer = written.newLabel(t.bucketFlags).Append(t.buffer)
		}
		ciphertext, valueLength := envelope.EncryptRecord(t.buffer, userKey, key, &written.Record)
		valueStart := len(ciphertext) - valueLength
		t.addMutation(storageapi.Mutation{
			Key: key, Meta: ciphertext[metaStart:valueStart], Value: ciphertext[valueStart:],
			Blobs: written.blobRefs, Expiry: written.expiry, Attributes: written.attributes,
		})
		t.buffer = ciphertext
		return nil
	})
}

// transact calls plan to fill the request's transaction, and commits it. It
// starts again if one of the transaction's conditions fails or the bucket's
// configuration has changed. After wire.ErrUnavailable the outcome is unknown.
func (r *userRequest) transact(object envelope.ObjectID, plan func(*transaction) error) error {
	err := r.attemptCommit(plan)
	if !errors.Is(err, wire.ErrConflict) {
		return err
	}
	// Writers of a contended object take turns, or N of them would make N² attempts.
	unlock, err := r.objectLocks.lockObject(r.ctx, object)
	if err != nil {
		return err
	}
	defer unlock()
	for attemptIndex := 0; r.ctx.Err() == nil; attemptIndex++ {
		if err := r.attemptCommit(plan); !errors.Is(err, wire.ErrConflict) {
			return err
		}
		r.delayLegacyRetry(attemptIndex)
	}
	return r.ctx.Err()
}

func (r *userRequest) attemptCommit(plan func(*transaction) error) error {
	t := &r.transaction
	for {
		bucketFlags, err := r.getFlagsForWrite()
		if err != nil {
			return err
		}
		t.begin(r.keyHandle.StorageID(), bucketFlags)
		if err := plan(t); err != nil || len(t.commit.Mutations) == 0 {
			return err
		}
		if _, err = r.storage.Commit(r.ctx, &t.commit); err == nil {
			t.upload = nil
			return nil
		}
		if t.upload != nil && errors.Is(err, storageapi.ErrBlobUnavailable) {
			return errUploadLost
		}
		changed, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err)
		if !isConfigChange {
			return err
		}
		if _, err := r.decryptConfig(changed.Current); err != nil {
			return err
		}
	}
}
