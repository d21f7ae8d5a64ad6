package backup

import (
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
)

func TestProgressCountsListedUsers(t *testing.T) {
	ranges := listUserRanges(slices.Values([]wire.StorageID{{1}, {2}, {3}, {4}}))
	run := &jobRun{phaseRanges: ranges}
	run.addResult(ranges[2], &TaskResult{})
	if run.progress.Percent != 25 {
		t.Errorf("progress = %d%% after one of four users, expected 25%%", run.progress.Percent)
	}
}
