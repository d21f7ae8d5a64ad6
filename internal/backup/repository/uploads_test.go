package repository

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/virtualtime"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

func TestUploadsThatShareASlowServerAreNotAbandoned(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		// Each upload is in the buffers at once, and gets its response after a minute.
		for uploadCount, isStalled := range map[int]bool{1: true, 32: false} {
			var uploads sync.WaitGroup
			for range uploadCount {
				uploads.Go(func() {
					defer trackUpload(2 << 20)()
					_, err := runAttempt(t.Context(), minStallTimeout, func(ctx context.Context) error {
						getMonitor(ctx).isUpload.Store(true)
						return wait.Sleep(ctx, time.Minute)
					})
					if errors.Is(err, errStalled) != isStalled {
						t.Errorf("one of %d uploads: error = %v, expected a stall = %t", uploadCount, err, isStalled)
					}
				})
			}
			uploads.Wait()
		}
	})
}
