package agent

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestBriefReadErrorsDoNotRetireAStore(t *testing.T) {
	var timer readErrorTimer
	readError, start := errors.Join(syscall.EIO, wire.ErrCorrupt), time.Now()
	for _, elapsed := range []time.Duration{0, 3 * time.Second, 2 * time.Hour} {
		if new(agent).shouldRetire(t.Context(), readError, timer.measureDuration(readError, start.Add(elapsed))) {
			t.Errorf("the read error after %s retires the store", elapsed)
		}
	}
	if !new(agent).shouldRetire(t.Context(), wire.ErrCorrupt, 0) {
		t.Error("a checksum error does not retire the store")
	}
}

func TestRolledBackStoreIsNeverCurrentAgain(t *testing.T) {
	directory := t.TempDir()
	stores := testutil.RequireValue(openStoreSet(vfs.Default, directory, wire.ClusterID{1}, 7))
	defer stores.close()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(testutil.RequireValue(stores.ensureCurrent()).directory, "log", "file"), 0o700))
	testutil.RequireNoError(t, stores.retireFailed(wire.ErrStale))
	reopened := testutil.RequireValue(openStoreSet(vfs.Default, directory, wire.ClusterID{1}, 7))
	defer reopened.close()
	if reopened.current != nil || len(reopened.listInspectable(true)) != 0 || len(reopened.listInspectable(false)) != 1 {
		t.Fatalf("current = %v, retired = %v, expected one store that may only be exported", reopened.current, reopened.retired)
	}
}
