package s3api_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
