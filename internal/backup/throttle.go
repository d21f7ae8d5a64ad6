package backup

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// throttledRepository limits the rate at which parts are written and read.
type throttledRepository struct {
	repository.Repository
	// limiter has a burst of blockBytes.
	limiter *rate.Limiter
}

func (r throttledRepository) waitForBytes(ctx context.Context, length int) error {
	for ; length > 0; length -= blockBytes {
		if err := r.limiter.WaitN(ctx, min(length, blockBytes)); err != nil {
			return err
		}
	}
	return nil
}

func (r throttledRepository) Put(ctx context.Context, name string, content []byte) error {
	if err := r.waitForBytes(ctx, len(content)); err != nil {
		return err
	}
	return r.Repository.Put(ctx, name, content)
}

func (r throttledRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := r.waitForBytes(ctx, length); err != nil {
		return nil, err
	}
	return r.Repository.GetRange(ctx, name, offset, length)
}
