package s3api_test

import (
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

func TestBatchRefusesNullAndRepeatedMembers(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	bodies := []string{
		`{"operations": [{"type": "delete", "key": "note"}], "idempotency_token": null}`,
		`{"operations": [{"type": "delete", "key": "note", "if_match": "a", "If_Match": "*"}]}`,
		`{"operations": [{"type": "put", "key": "note", "metadata": {"caption": null}}]}`,
	}
	for field := range reflect.TypeFor[client.BatchOperation]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		bodies = append(bodies, fmt.Sprintf(`{"operations": [{"type": "put", "key": "note", %q: null}]}`, name))
	}
	for _, body := range bodies {
		t.Run(body, func(t *testing.T) {
			server.sendCall(t, call{method: "POST", target: "/user?batch", body: body}).expectStatus(t, http.StatusBadRequest, "InvalidArgument")
		})
	}
}

// This test is not parallel, because it measures the allocations of the process.
func TestBatchWithARepeatedListTakesLittleMemory(t *testing.T) {
	const maxAllocatedBytes = 100 << 20
	server := startServer(t)
	body := `{"operations": [` + strings.Repeat("{},", 1_300_000) + `{}], "operations": [{"type": "get", "key": "note"}]}`
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	response := server.sendCall(t, call{method: "POST", target: "/user?batch", body: body})
	runtime.ReadMemStats(&after)
	response.expectStatus(t, http.StatusBadRequest, "InvalidArgument")
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocatedBytes {
		t.Errorf("client and server allocated %d bytes, expected at most %d", allocatedBytes, maxAllocatedBytes)
	}
}

func TestAssumeRoleRefusesAPolicyWithoutAValue(t *testing.T) {
	t.Parallel()
	server := startServer(t)
	for _, policy := range []string{"", "null", `{"Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::user", "Condition": null}}`} {
		body := url.Values{"Action": {"AssumeRole"}, "RoleArn": {temporary.ResourcePrefix + "user"}, "Policy": {policy}}.Encode()
		server.sendCall(t, call{method: "POST", target: "/", body: body}).expectStatus(t, http.StatusBadRequest, "")
	}
}

func TestAdminRouteRefusesEmptyHeadersAndRepeatedParameters(t *testing.T) {
	t.Parallel()
	const target = model.AdminPathPrefix + "status"
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = newPollRoutes(t, func() {})
		config.AdminRoutes[0].Parameters = []string{"after"}
	})
	server.sendCall(t, call{method: "GET", target: target + "?after=a"}).expectStatus(t, http.StatusOK, "")
	server.sendCall(t, call{method: "GET", target: target + "?after=a&after=b"}).expectStatus(t, http.StatusBadRequest, "")
	for _, name := range []string{adminapi.IdempotencyKeyHeader, adminapi.ErasureDelayHeader, adminapi.PositionHeader} {
		server.sendCall(t, call{method: "GET", target: target, headers: headers{name: ""}}).expectStatus(t, http.StatusBadRequest, "")
	}
}
