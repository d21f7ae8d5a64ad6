package s3api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestSlowUploadsOfOneUserLeaveSlotsForOthers(t *testing.T) {
	t.Parallel()
	const slowUploadCount = 1100
	var admittedCount, refusedCount atomic.Int64
	server := startServer(t, withPutHook(func(_ context.Context, input model.PutInput) error {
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
	server := startServer(t, withPutHook(func(_ context.Context, input model.PutInput) error {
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
		config.AdminRoutes = []model.AdminRoute{{
			Method: "POST", Path: "erasures", Permission: wire.PermissionErase,
			Handle: func(context.Context, *model.AdminRequest) (int, any, error) { return 202, "", nil },
		}}
	})
	for index := range documentCount {
		conn := server.openConnection(t)
		conn.sendHead(t, "POST", fmt.Sprintf("/slow-%d?delete", index), largeLength)
		conn.sendText(t, strings.Repeat(" ", sentBytes))
	}
	testutil.WaitUntil(t, testTimeout, "the documents fill the memory", memory.IsNearlyFull)
	server.sendCall(t, call{method: "POST", target: model.AdminPathPrefix + "erasures", body: strings.Repeat(" ", 200<<10), signer: newSigner("erase")}).
		expectStatus(t, 202, "")
	server.putObject(t, "/user/note", "body", nil)
}

func countTickets(t *testing.T, registry *prometheus.Registry) int {
	t.Helper()
	families, err := registry.Gather()
	for _, family := range families {
		if strings.HasSuffix(family.GetName(), "requests_in_flight") {
			return int(family.GetMetric()[0].GetGauge().GetValue())
		}
	}
	t.Fatalf("no gauge requests_in_flight, error %v", err)
	return 0
}

func TestEmptyUploadHoldsNoTicketWhileItWaitsForItsTrailers(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	conn := startServer(t, func(config *s3api.Config) { config.Metrics = registry }).openConnection(t)
	request, err := http.NewRequest(http.MethodPut, "http://gateway/user/empty", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Amz-Decoded-Content-Length", "0")
	testSigner.SignHTTP(request, sigv4.StreamingUnsignedTrailer, time.Now())
	var signedLines strings.Builder
	if err := request.Header.Write(&signedLines); err != nil {
		t.Fatal(err)
	}
	conn.sendText(t, "PUT /user/empty HTTP/1.1\r\nHost: gateway\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n"+signedLines.String()+"\r\n")
	conn.receiveReply(t).expectStatus(t, http.StatusContinue, "")
	if count := countTickets(t, registry); count != 0 {
		t.Errorf("tickets = %d while the gateway waits for the client, expected 0", count)
	}
	conn.sendText(t, "5\r\n0\r\n\r\n\r\n0\r\n\r\n")
	conn.receiveReply(t).expectStatus(t, http.StatusOK, "")
}
