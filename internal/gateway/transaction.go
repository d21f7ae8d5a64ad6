package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

var errUploadLost = fmt.Errorf("uploaded chunks expired before their commit: %w", wire.ErrUnavailable)

// unconfirmedDefaultsBackoff spaces the commits that a leader refuses while it cannot reach the controller.
// Each of them enters the partition's log with its values.
var unconfirmedDefaultsBackoff = wait.Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: 2 * time.Second, Jitter: wait.FullJitter}

// transaction accumulates one commit. Its buffers are reused by later requests.
type transaction struct {
	commit storageapi.Commit
	// buffer backs the keys and ciphertexts of commit.
	buffer []byte
	// policy is what the commit assumes about the bucket's configuration.
	policy bucketPolicy
	// upload holds the request's chunks until they are committed.
	upload *storageclient.Upload
}

func (t *transaction) begin(user wire.StorageID, policy bucketPolicy) {
	t.buffer, t.policy = t.buffer[:0], policy
	t.commit = storageapi.Commit{
		User:           user,
		ConfigRevision: policy.configRevision,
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

// limitDeadline makes the commit fail from the Unix time deadline on, unless that is zero.
func (t *transaction) limitDeadline(deadline int64) {
	t.commit.Deadline = storageapi.FindNextTime(0, t.commit.Deadline, deadline)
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
	var expiry storageapi.Expiry
	expiry, written.Expiration = written.convertExpiryForStorage(r.storage.StoresRuleGenerations())
	return r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
		key := t.encodeKey(written.key)
		metaStart := len(t.buffer)
		if written.isVersion() && r.storage.TracksChanges() {
			t.buffer = written.newLabel(t.policy).Append(t.buffer)
		}
		ciphertext, valueLength := envelope.EncryptRecord(t.buffer, userKey, key, &written.Record)
		valueStart := len(ciphertext) - valueLength
		t.addMutation(storageapi.Mutation{
			Key: key, Meta: ciphertext[metaStart:valueStart], Value: ciphertext[valueStart:],
			Blobs: written.blobRefs, Expiry: expiry, Attributes: written.attributes,
		})
		t.buffer = ciphertext
		return nil
	})
}

// transact calls plan to fill the request's transaction, and commits it. It
// starts again if one of the transaction's conditions fails, its deadline has passed or the bucket's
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
		if r.transaction.storesPassedDefault(r.clock.Now().Add(wire.MaxClockOffset).Unix()) {
			_ = unconfirmedDefaultsBackoff.Sleep(r.ctx, attemptIndex) // The loop ends with r.ctx.
		}
	}
	return r.ctx.Err()
}

// storesPassedDefault reports whether the commit stores a time from the default rules that is not after now.
func (t *transaction) storesPassedDefault(now int64) bool {
	return slices.ContainsFunc(t.commit.Mutations, func(mutation storageapi.Mutation) bool {
		expiry := mutation.Expiry
		return expiry.Source == storageapi.SourceDefaultRules && storageapi.HasPassed(storageapi.FindNextTime(0, expiry.At, expiry.MarkerAt, expiry.ValueAt), now)
	})
}

func (r *userRequest) attemptCommit(plan func(*transaction) error) error {
	t := &r.transaction
	for {
		policy, err := r.getWritePolicy()
		if err != nil {
			return err
		}
		t.begin(r.keyHandle.StorageID(), policy)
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
