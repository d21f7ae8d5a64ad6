package s3api_test

import (
	"context"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func TestPanicSendsNoStackTrace(t *testing.T) {
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []model.AdminRoute{{
			Method: "GET", Path: "fail", Permission: wire.AllPermissions,
			Handle: func(context.Context, *model.AdminRequest) (int, any, error) { panic("index out of range") },
		}}
	})
	result := server.sendCall(t, call{method: "GET", target: model.AdminPathPrefix + "fail"}).expectStatus(t, 500, "")
	if strings.Contains(result.body, "goroutine") {
		t.Errorf("the response has a stack trace: %s", result.body)
	}
}
