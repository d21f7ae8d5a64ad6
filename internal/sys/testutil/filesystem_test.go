package testutil

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCrashCloneDoesNotDeadlockWithConcurrentChanges(t *testing.T) {
	const roundCount = 20_000
	disk := NewCrashableFS()
	var cloner sync.WaitGroup
	defer cloner.Wait()
	cloner.Go(func() {
		for range roundCount {
			disk.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range roundCount {
		RequireNoError(t, errors.Join(RequireValue(disk.Lock("lock")).Close(), disk.Link("lock", "link")))
		RequireNoError(t, RequireValue(disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)).Close())
	}
}
