package s3api_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3apitest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// longNameBackend returns a listing of 6 MB.
type longNameBackend struct{ model.Backend }

func (longNameBackend) ListObjects(context.Context, model.ListQuery) (model.Listing[model.ObjectInfo], error) {
	return s3apitest.NewListing(slices.Repeat([]model.ObjectInfo{{Key: strings.Repeat(`"`, 1000)}}, 1000)), nil
}

func TestUnreadResponsesKeepTheirMemoryReserved(t *testing.T) {
	t.Parallel()
	const limitBytes, responseBytes = 32 << 20, 6_000_000
	for _, path := range []string{"/user", model.AdminPathPrefix + "events"} {
		memory := admission.NewMemory(limitBytes)
		server := startServer(t, func(config *s3api.Config) {
			config.Memory, config.Backend = memory, longNameBackend{config.Backend}
			config.AdminRoutes = []model.AdminRoute{{
				Method: "GET", Path: "events", Permission: wire.AllPermissions,
				Handle: func(context.Context, *model.AdminRequest) (int, any, error) {
					return http.StatusOK, strings.Repeat("x", responseBytes), nil
				},
			}}
		})
		var connections []rawConnection
		for statusLine := ""; statusLine != "HTTP/1.1 503"; {
			if len(connections) > limitBytes/responseBytes {
				t.Fatalf("%s: %d unread responses were admitted, which exceeds the memory limit", path, len(connections))
			}
			conn := server.openConnection(t)
			conn.sendHead(t, "GET", path, "")
			start, err := conn.reader.Peek(len("HTTP/1.1 503"))
			if err != nil {
				t.Fatal(err)
			}
			connections, statusLine = append(connections, conn), string(start)
		}
		server.sendCall(t, call{method: "GET", target: "/other-user"}).expectStatus(t, http.StatusOK, "")
		connections[0].receiveReply(t).expectStatus(t, http.StatusOK, "")
		for _, conn := range connections {
			conn.Close()
		}
		testutil.WaitUntil(t, testTimeout, "the memory is released", func() bool { return memory.GetUsedBytes() == 0 })
	}
}

func TestXMLNodesAreLimitedBeforeDecoding(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) { config.Memory = admission.NewMemory(16 << 20) })
	sendDeletion := func(padding string) reply {
		return server.sendCall(t, call{method: "POST", target: "/user?delete", body: "<Delete><Object><Key>note</Key></Object>" + padding + "</Delete>"})
	}
	sendDeletion(strings.Repeat("<a/>", 200_000)).expectStatus(t, http.StatusBadRequest, "MalformedXML")
	sendDeletion("<a"+strings.Repeat(" b= ''", 200_000)+"/>").expectStatus(t, http.StatusBadRequest, "MalformedXML")
	sendDeletion(strings.Repeat("<a/>", 100_000)).expectStatus(t, http.StatusServiceUnavailable, "SlowDown")
}
