package backup

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/repositorytest"
	"github.com/harbornote/shredstore/test/harness"
)

func TestS3RepositoryMeetsContractDespiteResets(t *testing.T) {
	t.Parallel()
	proxy := startS3Proxy(t)
	proxy.injectFaults(injectEvery(3, faultReset))
	repositorytest.CheckContract(t, proxy.location)

	files, err := repository.Open(proxy.location)
	harness.RequireNoError(t, err)
	const fileCount = 2100 // three pages
	proxy.injectFaults(injectEvery(50, faultReset))
	var writers errgroup.Group
	writers.SetLimit(16)
	for index := range fileCount {
		writers.Go(func() error { return files.Put(t.Context(), fmt.Sprint("many/", index), nil) })
	}
	harness.RequireNoError(t, writers.Wait())
	proxy.injectFaults(injectEvery(2, faultReset))
	if listed, err := files.List(t.Context(), "many/"); len(listed) != fileCount {
		t.Fatalf("List returned %d files and error %v, expected %d files", len(listed), err, fileCount)
	}
	proxy.injectFaults(injectEvery(1, faultStorageFull))
	if err := files.Put(t.Context(), "file", nil); !errors.Is(err, repository.ErrFull) {
		t.Fatalf("Put error = %v, expected ErrFull", err)
	}
}

func TestS3RepositoryToleratesStallsAndThrottling(t *testing.T) {
	t.Parallel()
	proxy := startS3Proxy(t)
	files, err := repository.Open(proxy.location)
	harness.RequireNoError(t, err)
	content := bytes.Repeat([]byte("content"), 100_000)
	harness.RequireNoError(t, files.Put(t.Context(), "stalled", content))
	// The S3 library alone gives up after at most 12 s.
	throttledUntil := time.Now().Add(13 * time.Second)
	var stalledMethods sync.Map
	proxy.injectFaults(func(request *http.Request) s3Fault {
		if request.URL.Path == "/backups/cluster-1/throttled" {
			if time.Now().Before(throttledUntil) {
				return faultSlowDown
			}
		} else if _, hasStalled := stalledMethods.LoadOrStore(request.Method+request.URL.Path, true); !hasStalled {
			return faultStall
		}
		return faultNone
	})
	var requests errgroup.Group
	requests.Go(func() error { return files.Put(t.Context(), "throttled", content) })
	requests.Go(func() error { return files.Put(t.Context(), "stalled", content) })
	requests.Go(func() error {
		_, err := files.List(t.Context(), "")
		return err
	})
	if actual, err := files.Get(t.Context(), "stalled"); !bytes.Equal(actual, content) {
		t.Errorf("Get returned %d other bytes and error %v", len(actual), err)
	}
	harness.RequireNoError(t, requests.Wait())
}

func TestBackupToS3ThatResetsConnections(t *testing.T) {
	t.Parallel()
	proxy := startS3Proxy(t)
	d := startDataset(t, proxy.location, 12)
	proxy.injectFaults(injectEvery(20, faultReset))
	d.putObject(d.userIDs[0], "video", 20<<20)
	d.createBackup()
	d.putObject(d.userIDs[0], "video", 20<<20)
	d.createBackup("--full")
	d.putPhotos(d.userIDs[:3])
	backup := d.createBackup()
	d.eraseUsers(d.userIDs[1])
	if pruned := d.runJob("prune", "--yes", "--keep-last", "1"); pruned.Result.DeletedBytes < 20<<20 {
		t.Fatalf("prune result = %+v", pruned.Result)
	}
	d.RunCLI("backup", "verify", "--decrypt")
	d.wipeStorageNodes(3)
	d.restoreAndCheck(backup)
}
