package blob

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestLongQueueRefusesChunksOnlyBesideSlowLog(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		r := &replica{disk: &disk{store: new(Store), scheduler: new(iosched.Scheduler)}}
		r.disk.availableBytes.Store(1 << 30)
		r.writer.isClosed = true // A chunk that is admitted then fails with wire.ErrUnavailable.
		writeLog := func(syncDuration time.Duration) {
			for range 500 {
				time.Sleep(10 * time.Millisecond)
				r.disk.scheduler.RecordLogWrite(1 << 20)
				r.disk.scheduler.RecordLogSync(syncDuration)
			}
		}
		storeBehind := func(delay time.Duration) error {
			r.writer.chunks = []*appendRequest{{queuedAt: time.Now().Add(-delay)}}
			header, data := getTestChunk(0)
			return r.storeChunk(header, data, iosched.Foreground)
		}
		writeLog(time.Millisecond)
		testutil.RequireError(t, storeBehind(2*maxYieldingDelay), wire.ErrUnavailable)
		writeLog(10 * time.Millisecond)
		testutil.RequireError(t, storeBehind(maxYieldingDelay), wire.ErrUnavailable)
		testutil.RequireError(t, storeBehind(maxYieldingDelay+time.Millisecond), wire.ErrOverloaded)
	})
}
