package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (b *backend) CreateBucket(ctx context.Context, bucket string) error {
	states, err := b.keyService.CreateUsers(ctx, []string{bucket})
	if err == nil && states[0] == keyapi.UserErased {
		return wire.ErrErased
	} else if err != nil || states[0] == keyapi.UserCreated {
		return err
	}
	restrictions, err := b.findRestrictions(ctx, []string{bucket})
	switch restrictions[bucket] {
	case keyapi.UserErased:
		return wire.ErrErased
	case keyapi.UserSuspended:
		return model.ErrUserSuspended
	case keyapi.UserClosed:
		return errBucketDeleted
	default:
		return err
	}
}

func (b *backend) HeadBucket(ctx context.Context, bucket string) error {
	// Reading the configuration takes the request through the user's fence.
	_, err := b.GetBucketConfig(ctx, bucket)
	return err
}

func (b *backend) ListBuckets(ctx context.Context, query model.BucketQuery) (model.BucketListing, error) {
	page, err := b.keyService.ListUsers(ctx, query.Token, query.MaxCount)
	if err != nil {
		return model.BucketListing{}, err
	}
	result := model.BucketListing{NextToken: page.NextCursor}
	for _, user := range page.Users {
		if strings.HasPrefix(user.ID, query.Prefix) {
			result.Buckets = append(result.Buckets, model.BucketInfo{Name: user.ID, Created: user.CreatedAt})
		}
	}
	restrictions, err := b.findRestrictions(ctx, mapSlice(result.Buckets, func(bucket model.BucketInfo) string { return bucket.Name }))
	// A migration must know which users it cannot compare.
	_, isMigration := model.GetMigrationWrite(ctx)
	result.Buckets = slices.DeleteFunc(result.Buckets, func(bucket model.BucketInfo) bool {
		state := restrictions[bucket.Name]
		return state == keyapi.UserErased || state.IsRestricted() && (!isMigration || state != keyapi.UserSuspended)
	})
	return result, cmp.Or(err, b.keys.CheckLease())
}
