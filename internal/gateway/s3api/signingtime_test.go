package s3api_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func TestSecondAttemptIsInOrderAtAGatewayWithASlowClock(t *testing.T) {
	clusterMillis := time.Now().Add(time.Hour).Truncate(time.Second).UnixMilli()
	server := startServer(t, func(config *s3api.Config) {
		config.AdminRoutes = []model.AdminRoute{{
			Method: http.MethodPost, Path: "holds", Permission: wire.AllPermissions,
			Handle: func(_ context.Context, request *model.AdminRequest) (int, any, error) {
				err := wire.RequestTime{SignedAtMillis: request.SignedAt.UnixMilli()}.CheckOrder(wire.RequestTime{SignedAtMillis: clusterMillis}, clusterMillis)
				return http.StatusNoContent, nil, wire.EncodeRefusal(err).Err()
			},
		}}
	})
	attempt := call{method: http.MethodPost, target: model.AdminPathPrefix + "holds"}
	minSigningTime := server.sendCall(t, attempt).expectStatus(t, 503, "").header.Get(adminapi.MinSigningTimeHeader)
	for value, expectedStatus := range map[string]int{minSigningTime: 204, "1": 503, "soon": 400, minSigningTime + "000": 400} {
		attempt.headers = headers{adminapi.MinSigningTimeHeader: value}
		server.sendCall(t, attempt).expectStatus(t, expectedStatus, "")
	}
	attempt.headers = nil
	attempt.afterSigning = func(request *http.Request) { request.Header.Set(adminapi.MinSigningTimeHeader, minSigningTime) }
	server.sendCall(t, attempt).expectStatus(t, 403, "")
}
