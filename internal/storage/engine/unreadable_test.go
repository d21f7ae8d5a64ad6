package engine

import (
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harbornote/shredstore/internal/storage/engine/values"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const packedKeyCount = 100

// newPackedFixture returns an engine whose values lie in a pack. Reads of that pack fail with EIO while isFailing is set.
func newPackedFixture(t *testing.T) (f *fixture, isFailing *atomic.Bool) {
	isFailing = new(atomic.Bool)
	f = openFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, "01"+values.PackSuffix) {
			return syscall.EIO
		}
		return nil
	})), newMemoryLog())
	for version := range 10 * packedKeyCount {
		f.put(crashUser, newKey(version%packedKeyCount), newPayload(version%packedKeyCount))
	}
	f.reclaim()
	return f, isFailing
}

func TestPackThatWasUnreadableAtTheStartIsKept(t *testing.T) {
	f, isFailing := newPackedFixture(t)
	isFailing.Store(true)
	f.reopenEngine()
	isFailing.Store(false)
	f.reclaim()
	f.reopenEngine()
	f.expectPayload(crashUser, newKey(0), newPayload(0))
}

func TestCompactionFreesAnUnreadableFileOnlyAfterItsValuesWereReplaced(t *testing.T) {
	f, isFailing := newPackedFixture(t)
	for number := 1; number < packedKeyCount; number++ {
		f.put(crashUser, newKey(number), nil)
	}
	isFailing.Store(true)
	if report := f.reclaim(); !report.HasLostValues {
		t.Errorf("report = %+v, expected a request for repair", report)
	}
	isFailing.Store(false)
	f.expectPayload(crashUser, newKey(0), newPayload(0))

	isFailing.Store(true)
	testutil.RequireValue(f.engine.Reclaim(t.Context(), time.Now().Add(2*time.Hour), math.MaxInt64))
	isFailing.Store(false)
	f.expectPayload(crashUser, newKey(0), newPayload(0))

	isFailing.Store(true)
	f.put(crashUser, newKey(0), newPayload(0))
	f.reclaim()
	if report := testutil.RequireValue(f.engine.Reclaim(t.Context(), time.Now().Add(4*time.Hour), math.MaxInt64)); report.FreedBytes == 0 {
		t.Errorf("report = %+v, expected that the unreadable pack is freed", report)
	}
}
