package engine

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// A child that the pass misses would have its values reclaimed.
func TestMarkingThatOverlapsASplitSeesTheChild(t *testing.T) {
	f := newFixture(t)
	marks, result := &marking{engine: f.engine}, make(chan error, 1)
	defer marks.closeViews()
	// These are the first steps of Split, with a pause between them.
	f.engine.ingestMutex.Lock()
	go func() { result <- marks.openCurrentViews() }()
	time.Sleep(100 * time.Millisecond)
	f.engine.OpenPartition(childPartition)
	f.engine.ingestMutex.Unlock()
	testutil.RequireNoError(t, <-result)
	if len(marks.views) != 2 {
		t.Errorf("the pass has %d views, expected those of the parent and the child", len(marks.views))
	}
}
