package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestOnlyAReplacedSegmentIsReportedAfterAnInspection(t *testing.T) {
	set := testutil.RequireValue(openStoreSet(vfs.Default, t.TempDir(), wire.ClusterID{}, 1))
	defer set.close()
	retired := testutil.RequireValue(set.ensureCurrent())
	segment := filepath.Join(retired.directory, "log", "0000000001.wal")
	testutil.RequireNoError(t, os.Mkdir(filepath.Dir(segment), 0o700))
	testutil.RequireNoError(t, os.WriteFile(segment, nil, 0o600))
	hasReplacedSegment := set.watchSegments(retired)
	testutil.RequireNoError(t, os.WriteFile(segment, []byte("header"), 0o600))
	if hasReplacedSegment() {
		t.Error("a write to the segment counts as its replacement")
	}
	testutil.RequireNoError(t, os.WriteFile(segment+".copy", []byte("entries"), 0o600))
	testutil.RequireNoError(t, os.Rename(segment+".copy", segment))
	if !hasReplacedSegment() {
		t.Error("the replacement of the segment is not reported")
	}
}
