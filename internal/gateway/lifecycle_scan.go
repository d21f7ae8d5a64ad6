package gateway

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

// evaluateScannedRecord is decryptScannedRecord followed by evaluateRecord. It reads the tags of the record only if a
// rule needs them, and reports each such read as progress on ctx. If the record has changed by then, it
// returns storageapi.ErrConditionFailed together with the record. A record with a damaged value gets no schedule.
func (r *userRequest) evaluateScannedRecord(ctx context.Context, rules *expiryRules, stored *storageapi.Record) (record, expiry.Schedule, error) {
	opened, err := r.decryptScannedRecord(stored)
	if err != nil {
		return record{}, expiry.Schedule{}, err
	}
	schedule, needsTags := r.evaluateSummary(rules, &opened)
	if !needsTags {
		return opened, schedule, nil
	}
	current, err := r.storage.Get(ctx, r.keyHandle.StorageID(), stored.Key)
	defer clear(current.Record.Meta)
	defer clear(current.Record.Value)
	progress.Report(ctx)
	switch {
	case errors.Is(err, wire.ErrCorrupt):
		return opened, expiry.Schedule{}, nil
	case err != nil:
		return record{}, expiry.Schedule{}, err
	case current.Record.Revision != stored.Revision:
		return opened, expiry.Schedule{}, storageapi.ErrConditionFailed
	}
	tagged := opened
	err = r.keyHandle.UseKey(func(userKey keymem.UserKey) error {
		complete, err := envelope.DecryptRecord(userKey, stored.Key, current.Record.Meta, current.Record.Value)
		tagged.Tags = complete.Tags
		return err
	})
	return opened, r.evaluateRecord(rules, &tagged), err
}

// requireNoVersions expires what is due, and returns model.ErrBucketNotEmpty if a version remains.
func (r *userRequest) requireNoVersions() error {
	for hasRunPass := false; ; hasRunPass = true {
		first, err := r.findFirstVersion()
		switch {
		case err != nil || first == nil:
			return err
		case hasRunPass:
			return model.ErrBucketNotEmpty
		}
		// One version that stays spares a large bucket the pass.
		key, err := envelope.ParseRecordKey(first.Key)
		if err != nil {
			return err
		}
		if remaining, err := r.loadRecord(key); remaining.exists() || errors.Is(err, wire.ErrCorrupt) {
			return model.ErrBucketNotEmpty
		} else if err != nil {
			return err
		}
		if err := r.expireDueRecords(); err != nil {
			return err
		}
	}
}

// findFirstVersion returns nil if the bucket has at most multipart uploads.
func (r *userRequest) findFirstVersion() (*storageapi.Record, error) {
	for stored, err := range r.scanRecords(storageapi.Scan{Limit: maxDeletedRecordsPerCommit}) {
		if err != nil || !isUploadRecord(stored) {
			return stored, err
		}
	}
	return nil, nil
}

// addConditionalMutation makes commit apply operation to stored, and fail if that has changed.
func addConditionalMutation(commit *storageapi.Commit, operation storageapi.Operation, stored *storageapi.Record) {
	commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: stored.Key, Revision: stored.Revision})
	commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: operation, Key: stored.Key})
}
