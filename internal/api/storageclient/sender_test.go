package storageclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// replaceWriteCalls has serve answer the batches of writes of r, in place of a storage node.
func replaceWriteCalls(r *route, serve func(ctx context.Context, requestCount int) (writeReply, error)) {
	r.writes.startBatch = func(sender *batchSender[writeReply], _ *transport.FlushGroup, next *batch[writeReply]) {
		sender.batch = next
		go func() {
			ctx, cancel := context.WithDeadline(context.Background(), sender.getDeadline())
			defer cancel()
			var err error
			next.reply, err = serve(ctx, next.requestCount)
			sender.finishBatch(err)
		}()
	}
}

// The node still answers pings, so only the sender's timer can end the call. That timer was armed for an earlier batch.
func TestUnansweredBatchFailsAtItsDeadline(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var isSilent atomic.Bool
		client := newScriptedClient(t, func(storageapi.BatchHeader) (storageapi.Status, error) {
			if isSilent.Load() {
				<-t.Context().Done()
			}
			return storageapi.StatusOK, nil
		})
		_, err := client.Commit(t.Context(), &storageapi.Commit{})
		testutil.RequireNoError(t, err)
		time.Sleep(timeoutCheckInterval / 2)

		isSilent.Store(true)
		start, result := time.Now(), make(chan error)
		go func() {
			_, err := client.Commit(t.Context(), &storageapi.Commit{})
			result <- err
		}()
		if err := <-result; !errors.Is(err, wire.ErrUnavailable) || time.Since(start) != requestTimeout {
			t.Errorf("error = %v after %s, expected %v after %s", err, time.Since(start), wire.ErrUnavailable, requestTimeout)
		}
	})
}
