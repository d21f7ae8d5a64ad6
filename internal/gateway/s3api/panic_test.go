package s3api_test

import (
	"context"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func TestPanicSendsNoStackTrace(t *testing.T) {
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []s3api.AdminRoute{{
			Method: "GET", Path: "fail", Permission: wire.AllPermissions,
			Handle: func(context.Context, *s3api.AdminRequest) (int, any, error) { panic("index out of range") },
		}}
	})
	result := server.sendCall(t, call{method: "GET", target: s3api.AdminPathPrefix + "fail"}).expectStatus(t, 500, "")
	if strings.Contains(result.body, "goroutine") {
		t.Errorf("the response has a stack trace: %s", result.body)
	}
}
