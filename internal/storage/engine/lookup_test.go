package engine

import (
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// newFlushedFixture returns a fixture whose database holds newPayload(1) at newKey(0).
func newFlushedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.put(crashUser, newKey(0), newPayload(1))
	testutil.RequireNoError(t, f.engine.Flush())
	return f
}

func TestCachedEntryFollowsEveryKindOfChange(t *testing.T) {
	for name, change := range map[string]func(*fixture) (expected []byte){
		"overwrite": func(f *fixture) []byte {
			f.put(crashUser, newKey(0), newPayload(2))
			return newPayload(2)
		},
		"deletion": func(f *fixture) []byte {
			f.put(crashUser, newKey(0), nil)
			return nil
		},
		"snapshot": func(f *fixture) []byte {
			testutil.RequireNoError(f.t, f.partition.Restore(f.t.Context(), newSnapshot(f.t, f.partition.id, 0, 9, newPayload(2))))
			return newPayload(2)
		},
		"new replica": func(f *fixture) []byte {
			testutil.RequireNoError(f.t, f.engine.RemovePartition(f.partition.id))
			f.partition = f.engine.OpenPartition(f.partition.id)
			testutil.RequireNoError(t, f.partition.Bootstrap(placement.Descriptor{}))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFlushedFixture(t)
			f.expectPayload(crashUser, newKey(0), newPayload(1))
			expected := change(f)
			testutil.RequireNoError(t, f.engine.Flush())
			f.expectPayload(crashUser, newKey(0), expected)
		})
	}
}

func TestEntryThatIsOverwrittenDuringItsReadIsNotCached(t *testing.T) {
	f := newFlushedFixture(t)
	p := f.partition
	p.mutex.RLock()
	var writer sync.WaitGroup
	writer.Go(func() { f.put(crashUser, newKey(0), newPayload(2)) })
	testutil.WaitUntil(t, time.Minute, "the update waits for the lock", func() bool {
		isLocked := p.mutex.TryRLock()
		if isLocked {
			p.mutex.RUnlock()
		}
		return !isLocked
	})
	_, err := p.loadValue(appendRecordKey(nil, crashUser, newKey(0)))
	p.mutex.RUnlock()
	writer.Wait()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, f.engine.Flush())
	f.expectPayload(crashUser, newKey(0), newPayload(2))
}
