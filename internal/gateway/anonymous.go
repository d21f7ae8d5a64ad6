package gateway

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (b *backend) PeekBucketConfig(ctx context.Context, bucket string) (_ model.BucketConfig, isCached bool, _ error) {
	request := &userRequest{backend: b, ctx: ctx}
	if !b.keys.OpenCachedHandle(bucket, &request.keyHandle) {
		return model.BucketConfig{}, false, nil
	}
	defer request.keyHandle.Close()
	config, err := request.loadConfig()
	if err != nil {
		return model.BucketConfig{}, true, err
	}
	return b.addDefaults(config.BucketConfig), true, request.keyHandle.Check()
}

// FetchBucketConfig looks the key up twice, because no revocation reaches a key
// outside the cache, so it must not be held while storage answers.
func (b *backend) FetchBucketConfig(ctx context.Context, bucket string) (model.BucketConfig, error) {
	info, err := b.keyService.LookupKey(ctx, bucket)
	if errors.Is(err, wire.ErrNotFound) {
		err = model.ErrNoSuchBucket
	}
	if err != nil {
		return model.BucketConfig{}, err
	}
	info.Key.Destroy()
	stored, err := b.storage.GetConfig(ctx, info.StorageID)
	if err != nil || len(stored.Value) == 0 {
		return b.addDefaults(model.BucketConfig{}), err
	}
	if info, err = b.keyService.LookupKey(ctx, bucket); err != nil {
		return model.BucketConfig{}, err
	}
	defer info.Key.Destroy()
	var config bucketConfig
	err = decodeConfig(info.Key, stored, &config)
	return b.addDefaults(config.BucketConfig), err
}
