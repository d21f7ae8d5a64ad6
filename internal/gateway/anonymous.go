package gateway

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func (b *backend) PeekBucketConfig(ctx context.Context, bucket string) (_ s3api.BucketConfig, isCached bool, _ error) {
	request := &userRequest{backend: b, ctx: ctx}
	if !b.keys.OpenCachedHandle(bucket, &request.keyHandle) {
		return s3api.BucketConfig{}, false, nil
	}
	defer request.keyHandle.Close()
	config, err := request.loadConfig()
	if err != nil {
		return s3api.BucketConfig{}, true, err
	}
	return b.addDefaults(config.BucketConfig), true, request.keyHandle.Check()
}

// FetchBucketConfig looks the key up twice, because no revocation reaches a key
// outside the cache, so it must not be held while storage answers.
func (b *backend) FetchBucketConfig(ctx context.Context, bucket string) (s3api.BucketConfig, error) {
	info, err := b.keyService.LookupKey(ctx, bucket)
	if errors.Is(err, wire.ErrNotFound) {
		err = s3api.ErrNoSuchBucket
	}
	if err != nil {
		return s3api.BucketConfig{}, err
	}
	info.Key.Destroy()
	stored, err := b.storage.GetConfig(ctx, info.StorageID)
	if err != nil || len(stored.Value) == 0 {
		return b.addDefaults(s3api.BucketConfig{}), err
	}
	if info, err = b.keyService.LookupKey(ctx, bucket); err != nil {
		return s3api.BucketConfig{}, err
	}
	defer info.Key.Destroy()
	var config bucketConfig
	err = decodeConfig(info.Key, stored, &config)
	return b.addDefaults(config.BucketConfig), err
}
