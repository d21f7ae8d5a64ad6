package engine

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A child that the pass misses would not be counted or purged.
func TestMarkingThatOverlapsASplitSeesTheChild(t *testing.T) {
	f := newFixture(t)
	marks, result := &marking{engine: f.engine}, make(chan error, 1)
	defer marks.closeViews()
	// These are the first steps of Split, with a pause between them.
	f.engine.ingestMutex.Lock()
	go func() {
		snapshot, _, err := marks.openViews()
		if err == nil {
			err = snapshot.Close()
		}
		result <- err
	}()
	time.Sleep(100 * time.Millisecond)
	f.engine.OpenPartition(childPartition)
	f.engine.ingestMutex.Unlock()
	testutil.RequireNoError(t, <-result)
	if len(marks.partitions) != 2 {
		t.Errorf("the pass has %d views, expected those of the parent and the child", len(marks.partitions))
	}
}
