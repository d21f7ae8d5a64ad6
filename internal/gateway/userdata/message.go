package userdata

import (
	"context"

	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// EncryptMessage implements model.MessageBackend.
func (s *Store) EncryptMessage(ctx context.Context, input model.MessageInput) ([]byte, error) {
	return s.transformMessage(ctx, input, func(userKey keymem.UserKey) ([]byte, error) {
		return envelope.EncryptMessage(userKey, input.Content, input.EncryptionContext), nil
	})
}

// DecryptMessage implements model.MessageBackend.
func (s *Store) DecryptMessage(ctx context.Context, input model.MessageInput) ([]byte, error) {
	return s.transformMessage(ctx, input, func(userKey keymem.UserKey) ([]byte, error) {
		plaintext, err := envelope.DecryptMessage(userKey, input.Content, input.EncryptionContext)
		if err != nil {
			return nil, model.ErrInvalidCiphertext
		}
		return plaintext, nil
	})
}

// transformMessage calls transform after a read of the user's partition. Like every request, it thus passes
// the fence too, which refuses an erased user even if this gateway has outlived its lease.
func (s *Store) transformMessage(ctx context.Context, input model.MessageInput, transform func(keymem.UserKey) ([]byte, error)) ([]byte, error) {
	return ServeWithStages(ctx, s, input.Bucket, input.Stages, func(r *Request) (output []byte, _ error) {
		config, err := r.Storage.GetConfigWithStages(r.Context, r.KeyHandle.StorageID(), r.Stages)
		if err == nil {
			err = r.CheckExists(config.Revision)
		}
		if err != nil {
			return nil, err
		}
		err = r.KeyHandle.UseKey(func(userKey keymem.UserKey) (err error) {
			output, err = transform(userKey)
			return err
		})
		return output, err
	})
}
