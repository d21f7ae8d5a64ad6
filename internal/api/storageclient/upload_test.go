package storageclient

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestKeepAliveRenewsAnUploadWithoutChunks(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		const minuteCount = 17
		client := New(nil, placement.NewStaticWatcher(1, placement.Assignment{}))
		var commandCount atomic.Int32
		replaceWriteCalls(client.getUserRoute(wire.StorageID{}), func(context.Context, int) (writeReply, error) {
			if commandCount.Add(1) == 1 {
				return writeReply{}, wire.ErrUnavailable
			}
			return writeReply{statuses: []byte{byte(storageapi.StatusOK)}}, nil
		})
		upload := &Upload{volumeWriter: &volumeWriter{client: client, opened: make(chan struct{})}}
		close(upload.opened)
		ctx, cancel := context.WithTimeout(t.Context(), minuteCount*time.Minute+time.Second)
		defer cancel()
		if upload.KeepAlive(ctx); commandCount.Load() != minuteCount {
			t.Errorf("renewals = %d, expected %d", commandCount.Load(), minuteCount)
		}
	})
}
