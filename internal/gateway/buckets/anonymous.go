package buckets

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// PeekBucketConfig implements model.BucketBackend.
func (s *Service) PeekBucketConfig(ctx context.Context, bucket string) (_ model.BucketConfig, isCached bool, _ error) {
	request := &userdata.Request{Store: s.Store, Context: ctx}
	if !s.KeyCache.OpenCachedHandle(bucket, &request.KeyHandle) {
		return model.BucketConfig{}, false, nil
	}
	defer request.KeyHandle.Close()
	config, err := request.LoadConfig()
	if err != nil {
		return model.BucketConfig{}, true, err
	}
	return s.AddDefaults(config.BucketConfig), true, request.KeyHandle.Check()
}

// FetchBucketConfig implements model.BucketBackend. It looks the key up again after storage has answered, and does
// not hold it meanwhile, because a revocation cannot destroy a key that is outside the cache.
func (s *Service) FetchBucketConfig(ctx context.Context, bucket string) (model.BucketConfig, error) {
	info, err := s.KeyService.LookupKey(ctx, bucket)
	if errors.Is(err, wire.ErrNotFound) {
		err = model.ErrNoSuchBucket
	}
	if err != nil {
		return model.BucketConfig{}, err
	}
	info.Key.Destroy()
	stored, err := s.Storage.GetConfig(ctx, info.StorageID)
	if err != nil || len(stored.Value) == 0 {
		return s.AddDefaults(model.BucketConfig{}), err
	}
	if info, err = s.KeyService.LookupKey(ctx, bucket); err != nil {
		return model.BucketConfig{}, err
	}
	defer info.Key.Destroy()
	var config userdata.BucketConfig
	err = userdata.DecodeConfig(info.Key, stored, &config)
	return s.AddDefaults(config.BucketConfig), err
}
