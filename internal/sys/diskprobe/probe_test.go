package diskprobe

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbornote/shredstore/internal/sys/durable"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

func TestReplacedDirectoryFailsTheProbe(t *testing.T) {
	faults := map[string]func(directory string) error{
		"deleted": os.RemoveAll,
		"emptied": func(directory string) error { return os.Remove(filepath.Join(directory, FileName)) },
		"deleted and created again": func(directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
		},
		"covered by an empty directory": func(directory string) error {
			return errors.Join(os.Rename(directory, directory+".moved"), os.Mkdir(directory, 0o700))
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			p := &probe{directory: testutil.RequireValue(durable.OpenFile(nil, directory, os.O_RDONLY, 0))}
			defer p.close()
			testutil.RequireNoError(t, p.check())
			testutil.RequireNoError(t, injectFault(directory))
			testutil.RequireError(t, p.check(), ErrReplaced)
			if entries, _ := os.ReadDir(directory); len(entries) > 0 {
				t.Fatalf("the probe wrote %v to the replacement", entries)
			}
		})
	}
}

func TestHealthFollowsTheProbes(t *testing.T) {
	virtualtime.RunInProcess(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		results := make(chan error)
		defer close(results)
		m := &Monitor{directory: "data"}
		m.latest.Store(&outcome{succeededAt: time.Now()})
		go m.run(ctx, func() error { return <-results }, nil)
		expectProblem := func(expected string) {
			t.Helper()
			synctest.Wait()
			if problem := m.GetHealth().Problem; (problem == "") != (expected == "") || !strings.Contains(problem, expected) {
				t.Fatalf("problem = %q, expected %q", problem, expected)
			}
		}
		time.Sleep(Timeout)
		expectProblem("")
		time.Sleep(3 * probeInterval)
		expectProblem("no write to data")
		results <- nil // A probe that began too long ago proves nothing about the present.
		expectProblem("no write to data")
		results <- nil
		expectProblem("")
		results <- syscall.EROFS
		expectProblem("read-only")
		results <- nil
		expectProblem("")
	})
}
