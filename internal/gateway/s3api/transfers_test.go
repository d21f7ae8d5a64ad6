package s3api_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSlowUploadsOfOneUserLeaveSlotsForOthers(t *testing.T) {
	t.Parallel()
	const slowUploadCount = 1100
	var admittedCount, refusedCount atomic.Int64
	server := startServer(t, withPutHook(func(_ context.Context, input s3api.PutInput) error {
		if input.Bucket == "slow" {
			admittedCount.Add(1)
		}
		_, err := io.Copy(io.Discard, input.Body)
		return err
	}))
	for range slowUploadCount {
		conn := server.openConnection(t)
		conn.sendHead(t, "PUT", "/slow/photo", largeLength)
		conn.sendText(t, "partial")
		go func() {
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				refusedCount.Add(1)
			}
		}()
	}
	testutil.WaitUntil(t, time.Minute, "every upload is admitted or refused", func() bool {
		return admittedCount.Load()+refusedCount.Load() >= slowUploadCount
	})
	server.putObject(t, "/user/photo", strings.Repeat("x", 1<<20), nil)
	if count := admittedCount.Load(); count < slowUploadCount/4 {
		t.Fatalf("only %d uploads were admitted on an idle gateway", count)
	}
}

func TestSlowUploadsOfManyUsersExcludeNobody(t *testing.T) {
	t.Parallel()
	const slowUploadCount = 1100
	var admittedCount atomic.Int64
	server := startServer(t, withPutHook(func(_ context.Context, input s3api.PutInput) error {
		admittedCount.Add(1)
		_, err := io.Copy(io.Discard, input.Body)
		return err
	}))
	for index := range slowUploadCount {
		conn := server.openConnection(t)
		conn.sendHead(t, "PUT", fmt.Sprintf("/slow-%d/photo", index), largeLength)
		conn.sendText(t, "partial")
	}
	testutil.WaitUntil(t, testTimeout, "every upload is admitted", func() bool { return admittedCount.Load() == slowUploadCount })
	server.putObject(t, "/user/photo", strings.Repeat("x", 1<<20), nil)
}

func TestUnfinishedDocumentsCannotBlockAdminRequests(t *testing.T) {
	t.Parallel()
	const documentCount, sentBytes = 200, 100 << 10
	memory := admission.NewMemory(32 << 20)
	server := startServer(t, withLimits(s3api.Limits{ClientTimeout: time.Hour}), func(config *s3api.Config) {
		config.Memory = memory
		config.AdminRoutes = []s3api.AdminRoute{{
			Method: "POST", Path: "erasures", Permission: wire.PermissionErase,
			Handle: func(context.Context, *s3api.AdminRequest) (int, any, error) { return 202, "", nil },
		}}
	})
	for index := range documentCount {
		conn := server.openConnection(t)
		conn.sendHead(t, "POST", fmt.Sprintf("/slow-%d?delete", index), largeLength)
		conn.sendText(t, strings.Repeat(" ", sentBytes))
	}
	testutil.WaitUntil(t, testTimeout, "the documents fill the memory", memory.IsNearlyFull)
	server.sendCall(t, call{method: "POST", target: s3api.AdminPathPrefix + "erasures", body: strings.Repeat(" ", 200<<10), signer: newSigner("erase")}).
		expectStatus(t, 202, "")
	server.putObject(t, "/user/note", "body", nil)
}
