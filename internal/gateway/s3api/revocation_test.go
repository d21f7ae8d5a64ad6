package s3api_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// revokingBackend revokes every access key after remainingCount lookups.
type revokingBackend struct {
	model.Backend
	remainingCount atomic.Int64
}

func (b *revokingBackend) GetAccessKey(ctx context.Context, id string) (*wire.AccessKey, error) {
	if b.remainingCount.Add(-1) < 0 {
		return nil, wire.ErrNotFound
	}
	return b.Backend.GetAccessKey(ctx, id)
}

func TestRevocationEndsAuthenticatedRequests(t *testing.T) {
	backend, largeBody := &revokingBackend{}, strings.Repeat(" ", 1<<20)
	server := startServer(t, func(config *s3api.Config) {
		backend.Backend, config.Backend = config.Backend, backend
		config.AdminRoutes = []model.AdminRoute{{
			Method: "POST", Path: "tokens", Permission: wire.PermissionAdmin,
			Handle: func(context.Context, *model.AdminRequest) (int, any, error) { return http.StatusOK, nil, nil },
		}}
	})
	backend.remainingCount.Store(100)
	server.putObject(t, "/halina/photo", largeBody, nil)
	for _, sent := range []call{
		{method: "POST", target: model.AdminPathPrefix + "tokens", body: largeBody + "{}"},
		{method: "POST", target: "/halina?delete", body: "<Delete><Object><Key>photo</Key></Object></Delete>"},
		{method: "PUT", target: "/halina/small", body: "note"},
		{method: "PUT", target: "/halina/large", body: largeBody},
		{method: "DELETE", target: "/halina/photo", body: largeBody[:65<<10]},
	} {
		backend.remainingCount.Store(1)
		if actual := server.sendCall(t, sent); actual.status != http.StatusForbidden || !strings.Contains(actual.body, "InvalidAccessKeyId") {
			t.Errorf("%s %s = %d %s, expected 403 InvalidAccessKeyId", sent.method, sent.target, actual.status, actual.body)
		}
	}
	if count := server.backend.CountObjects(); count != 1 {
		t.Fatalf("%d objects, expected 1", count)
	}

	backend.remainingCount.Store(1)
	request := testutil.RequireValue(http.NewRequest(http.MethodGet, "http://"+server.address+"/halina/photo", nil))
	testSigner.SignHTTP(request, sigv4.UnsignedPayload, time.Now())
	if response, err := server.client.Do(request); err == nil {
		defer response.Body.Close()
		if body, err := io.ReadAll(response.Body); err == nil || len(body) > 0 {
			t.Errorf("download = %d bytes, %v, expected an error and no content", len(body), err)
		}
	}
}

func TestAdminBodyWithTwoReadingsIsRefused(t *testing.T) {
	for body, isValid := range map[string]bool{
		`{"users": ["users", "users"], "reference": "users"}`: true,
		`{"users": ["a"], "users": ["b"]}`:                    false,
		`{"users": ["a"], "\u0075sers": ["b"]}`:               false,
		`{"users": ["a"], "USERS": ["b"]}`:                    false,
		`{"Users": ["a"]}`:                                    false,
		`{"uſers": ["a"]}`:                                    false,
		`{"users": ["a"], "not_before": "2099-01-01T00:00:00Z", "not_before": "2000-01-01T00:00:00Z"}`: false,
	} {
		if err := (&model.AdminRequest{Body: []byte(body)}).DecodeJSON(new(adminapi.ErasuresRequest)); (err == nil) != isValid {
			t.Errorf("DecodeJSON(%s) = %v, expected success = %t", body, err, isValid)
		}
	}
	nested := &model.AdminRequest{Body: []byte(`{"rules": [{"Expiration": {"Days": 365, "days": 1}}]}`)}
	if err := nested.DecodeJSON(new(any)); err == nil {
		t.Error("DecodeJSON accepted a repeated member of a nested object")
	}
}
