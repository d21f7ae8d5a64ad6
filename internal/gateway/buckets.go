package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func (b *backend) CreateBucket(ctx context.Context, bucket string) error {
	states, err := b.keyService.CreateUsers(ctx, []string{bucket})
	if err == nil && states[0] == keyapi.UserErased {
		return wire.ErrErased
	} else if err != nil || states[0] == keyapi.UserCreated {
		return err
	}
	deleted, err := b.findDeletedBuckets(ctx, []string{bucket})
	if deleted[bucket] {
		return errBucketDeleted
	}
	return err
}

func (b *backend) HeadBucket(ctx context.Context, bucket string) error {
	// Reading the configuration takes the request through the user's fence.
	_, err := b.GetBucketConfig(ctx, bucket)
	return err
}

// deleteExpiredRecords removes the records that no listing shows, or returns
// ErrBucketNotEmpty at the first other record.
func (r *userRequest) deleteExpiredRecords() error {
	const batchRecordCount = 256
	for {
		page, err := r.storage.Scan(r.ctx, storageapi.Scan{User: r.session.StorageID(), Limit: batchRecordCount})
		if err != nil || len(page.Records) == 0 {
			return err
		}
		if slices.ContainsFunc(page.Records, func(stored storageapi.Record) bool { return !isExpired(&stored) }) {
			return s3api.ErrBucketNotEmpty
		}
		if err := r.deleteUnchangedRecords(page.Records); err != nil && !errors.Is(err, wire.ErrConflict) {
			return err
		}
	}
}

const maxDeletedRecordsPerCommit = 256

// deleteUnchangedRecords fails with wire.ErrConflict if one of records has changed.
func (r *userRequest) deleteUnchangedRecords(records []storageapi.Record) error {
	commit := storageapi.Commit{User: r.session.StorageID(), IgnoreConfig: true}
	for _, stored := range records {
		commit.Conditions = append(commit.Conditions, storageapi.Condition{Key: stored.Key, Revision: stored.Revision})
		commit.Mutations = append(commit.Mutations, storageapi.Mutation{Operation: storageapi.OperationDelete, Key: stored.Key})
	}
	_, err := r.storage.Commit(r.ctx, &commit)
	return err
}

// reclaimExpiredRecords deletes the expired records now, and not when storage comes to
// them. Until then a held user's are neither visible nor among the held versions.
func (r *userRequest) reclaimExpiredRecords() error {
	for {
		var expired []storageapi.Record
		for stored, err := range r.scanRecords(storageapi.Scan{ToleratesDamage: true}) {
			if err != nil {
				return err
			}
			if isExpired(stored) {
				expired = append(expired, storageapi.Record{Key: slices.Clone(stored.Key), Revision: stored.Revision})
			}
		}
		hasConflict := false
		for batch := range slices.Chunk(expired, maxDeletedRecordsPerCommit) {
			if err := r.deleteUnchangedRecords(batch); errors.Is(err, wire.ErrConflict) {
				hasConflict = true
			} else if err != nil {
				return err
			}
		}
		if !hasConflict {
			return nil
		}
	}
}

func (b *backend) ListBuckets(ctx context.Context, query s3api.BucketQuery) (s3api.BucketListing, error) {
	page, err := b.keyService.ListUsers(ctx, query.Token, query.MaxCount)
	if err != nil {
		return s3api.BucketListing{}, err
	}
	result := s3api.BucketListing{NextToken: page.NextCursor}
	for _, user := range page.Users {
		if strings.HasPrefix(user.ID, query.Prefix) {
			result.Buckets = append(result.Buckets, s3api.BucketInfo{Name: user.ID, Created: user.CreatedAt})
		}
	}
	deleted, err := b.findDeletedBuckets(ctx, mapSlice(result.Buckets, func(bucket s3api.BucketInfo) string { return bucket.Name }))
	result.Buckets = slices.DeleteFunc(result.Buckets, func(bucket s3api.BucketInfo) bool { return deleted[bucket.Name] })
	return result, cmp.Or(err, b.keys.CheckLease())
}
