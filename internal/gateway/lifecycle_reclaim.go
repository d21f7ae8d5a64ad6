package gateway

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

// deleteExpiredRecords removes the records that no listing shows, or returns
// ErrBucketNotEmpty at the first other record that belongs to no multipart upload.
func (r *userRequest) deleteExpiredRecords() error {
	return r.freeExpiredRecords(storageapi.Scan{Limit: maxDeletedRecordsPerCommit}, s3api.ErrBucketNotEmpty, r.storage.Commit)
}

// reclaimExpiredRecords deletes the expired versions now, and not when storage comes to them, and returns
// their keys. Until then a held user's are neither visible nor among the held versions. While a missing or
// returned replica may need their chunks, it only returns the keys, unless a hold keeps the chunks.
func (r *userRequest) reclaimExpiredRecords() (map[string]bool, error) {
	const pageRecordCount = 4096 // All of a user's records must be scanned within one request's timeout.
	mayDelete := !r.storage.HasEarlierReplicas(r.keyHandle.StorageID())
	if !mayDelete {
		page, err := r.keyService.GetSchedules(r.ctx, []string{r.bucket})
		if err != nil {
			return nil, err
		}
		mayDelete = page.Schedules[0].IsHeld
	}
	expiredKeys := map[string]bool{}
	scan := storageapi.Scan{Limit: pageRecordCount, ToleratesDamage: true}
	return expiredKeys, r.freeExpiredRecords(scan, nil, func(ctx context.Context, commit *storageapi.Commit) (revision storageapi.Revision, err error) {
		if mayDelete {
			revision, err = r.storage.Commit(ctx, commit)
		}
		for _, mutation := range commit.Mutations {
			expiredKeys[string(mutation.Key)] = err == nil
		}
		return revision, err
	})
}

// commitFunc is storageclient.Client.Commit.
type commitFunc func(context.Context, *storageapi.Commit) (storageapi.Revision, error)

// freeExpiredRecords stops with remainingErr, unless that is nil, at a version that remains.
func (r *userRequest) freeExpiredRecords(scan storageapi.Scan, remainingErr error, applyCommit commitFunc) error {
	scan.User = r.keyHandle.StorageID()
	for {
		page, err := r.storage.Scan(r.ctx, scan)
		if err == nil {
			err = r.freeExpiredPage(&page, remainingErr, applyCommit)
		}
		switch _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); {
		case isConfigChange, errors.Is(err, wire.ErrConflict):
		case err != nil || !page.More:
			return err
		default:
			scan.After = page.Records[len(page.Records)-1].Key
		}
	}
}

// freeExpiredPage fails with wire.ErrConflict if an expired record of page has changed.
func (r *userRequest) freeExpiredPage(page *storageapi.ScanResult, remainingErr error, applyCommit commitFunc) error {
	rules, err := r.loadRulesAsOf(page.ConfigRevision)
	if err != nil {
		return err
	}
	r.settleClock()
	now := r.getTime().Unix()
	if err := r.checkExpiryTime(now); err != nil {
		return err
	}
	now = r.limitToClusterTime(now)
	commit := storageapi.Commit{User: r.keyHandle.StorageID(), ConfigRevision: rules.policy.configRevision, IsInternal: true}
	for index := range page.Records {
		stored := &page.Records[index]
		operation, isDue := rules.histories.FindDueOperation(&stored.Expiry, now)
		if isDamaged := len(stored.Meta) == 0; !isDamaged && rules.needsEvaluation(&stored.Expiry, now) {
			resolved, err := r.resolveScannedRecord(r.ctx, rules, stored)
			clear(stored.Meta)
			if err != nil {
				return err
			}
			// The times of a record without a value are never evaluated again.
			if operation, isDue = resolved.expiry.FindDueOperation(now); isDue && operation == storageapi.OperationDropValue {
				commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: stored.Key, Expiry: resolved.expiry})
			}
		}
		if remainingErr != nil && operation != storageapi.OperationDelete && !isUploadRecord(stored) {
			return remainingErr
		}
		if isDue {
			addConditionalMutation(&commit, operation, stored)
		}
	}
	if len(commit.Mutations) == 0 {
		return nil
	}
	_, generation := rules.getGenerations()
	if err = r.confirmDefaultsAt(generation, now); err == nil {
		_, err = applyCommit(r.ctx, &commit)
	}
	return err
}

// addConditionalMutation makes commit apply operation to stored, and fail if that has changed.
func addConditionalMutation(commit *storageapi.Commit, operation storageapi.Operation, stored *storageapi.Record) {
	commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: stored.Key, Revision: stored.Revision})
	commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: operation, Key: stored.Key})
}
