package s3api_test

import (
	"context"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func TestSourceIsTheAddressThatTheProxyAppended(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) {
		config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8")}
		config.AdminRoutes = []model.AdminRoute{{Method: "GET", Path: "source", Permission: wire.AllPermissions,
			Handle: func(_ context.Context, request *model.AdminRequest) (int, any, error) {
				return 200, request.Source, nil
			}}}
	})
	for _, lines := range [][]string{{"192.0.2.1, 192.0.2.2"}, {"192.0.2.1", "192.0.2.2"}, {"192.0.2.1, 192.0.2.2", "10.0.0.1"}} {
		received := server.sendCall(t, call{method: "GET", target: model.AdminPathPrefix + "source",
			afterSigning: func(request *http.Request) { request.Header["X-Forwarded-For"] = lines }})
		if !strings.Contains(received.body, `"127.0.0.1 for 192.0.2.2"`) {
			t.Errorf("X-Forwarded-For %q: source = %s, expected the last address", lines, received.body)
		}
	}
}

func TestDirectClientCannotChooseItsSource(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []model.AdminRoute{{Method: "GET", Path: "source", Permission: wire.AllPermissions,
			Handle: func(_ context.Context, request *model.AdminRequest) (int, any, error) {
				return 200, request.Source, nil
			}}}
	})
	server.sendCall(t, call{method: "GET", target: model.AdminPathPrefix + "source", headers: headers{"X-Forwarded-For": "192.0.2.1"}}).
		expectBody(t, `"127.0.0.1"`+"\n")
}
