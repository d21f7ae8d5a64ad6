package buckets

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/sliceutil"

	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// Service implements model.BucketBackend.
type Service struct{ *userdata.Store }

// CreateBucket implements model.BucketBackend.
func (s *Service) CreateBucket(ctx context.Context, bucket string) error {
	states, err := s.KeyService.CreateUsers(ctx, []string{bucket})
	if err == nil && states[0] == keyapi.UserErased {
		return wire.ErrErased
	} else if err != nil || states[0] == keyapi.UserCreated {
		return err
	}
	restrictions, err := s.findRestrictions(ctx, []string{bucket})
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

// HeadBucket implements model.BucketBackend.
func (s *Service) HeadBucket(ctx context.Context, bucket string) error {
	// The read reaches the user's partition, which refuses an erased user even if this gateway still has the key.
	_, err := s.GetBucketConfig(ctx, bucket)
	return err
}

// ListBuckets implements model.BucketBackend.
func (s *Service) ListBuckets(ctx context.Context, query model.BucketQuery) (model.BucketListing, error) {
	page, err := s.KeyService.ListUsers(ctx, query.Token, query.MaxCount)
	if err != nil {
		return model.BucketListing{}, err
	}
	result := model.BucketListing{NextToken: page.NextCursor}
	for _, user := range page.Users {
		if strings.HasPrefix(user.ID, query.Prefix) {
			result.Buckets = append(result.Buckets, model.BucketInfo{Name: user.ID, Created: user.CreatedAt})
		}
	}
	restrictions, err := s.findRestrictions(ctx, sliceutil.Map(result.Buckets, func(bucket model.BucketInfo) string { return bucket.Name }))
	// A migration must know which users it cannot compare.
	_, isMigration := model.GetMigrationWrite(ctx)
	result.Buckets = slices.DeleteFunc(result.Buckets, func(bucket model.BucketInfo) bool {
		state := restrictions[bucket.Name]
		return state == keyapi.UserErased || state.IsRestricted() && (!isMigration || state != keyapi.UserSuspended)
	})
	return result, cmp.Or(err, s.KeyCache.CheckLease())
}

// findRestrictions returns the state of each of buckets that is closed, suspended or erased.
func (s *Service) findRestrictions(ctx context.Context, buckets []string) (states map[string]keyapi.UserState, err error) {
	states = map[string]keyapi.UserState{}
	for batch := range slices.Chunk(buckets, keyapi.MaxBatchUserCount) {
		page, err := s.KeyService.GetSchedules(ctx, batch)
		if err != nil {
			return nil, err
		}
		for index := range page.Schedules {
			switch current := &page.Schedules[index]; {
			case current.State.HasStarted():
				states[batch[index]] = keyapi.UserErased
			case current.IsSuspended:
				states[batch[index]] = keyapi.UserSuspended
			case current.IsClosed:
				states[batch[index]] = keyapi.UserClosed
			}
		}
	}
	return states, nil
}
