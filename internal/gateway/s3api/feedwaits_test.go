package s3api_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// idleFeedBackend has no change, and reports each wait.
type idleFeedBackend struct {
	model.Backend
	waits chan struct{}
}

func (idleFeedBackend) ReadChanges(context.Context, model.ChangeQuery) (model.ChangePage, error) {
	return model.ChangePage{Cursor: "cursor"}, nil
}

func (b idleFeedBackend) AwaitChange(ctx context.Context, _, _ string) error {
	b.waits <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

func TestWaitingFeedsLeaveConnectionsForOtherUsersAndRequests(t *testing.T) {
	const connectionCount = 16
	waits := make(chan struct{}, 2*connectionCount)
	server := startServer(t, withLimits(s3api.Limits{MaxConnections: connectionCount}), func(config *s3api.Config) {
		config.Backend = idleFeedBackend{config.Backend, waits}
	})
	// startWaits returns how many requests of the user wait before one is refused.
	startWaits := func(userID string) (count int) {
		for ; count < connectionCount; count++ {
			request := testutil.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+server.address+"/"+userID+"?changes=&wait=5m", nil))
			testSigner.SignHTTP(request, sigv4.UnsignedPayload, time.Now())
			answered := make(chan struct{})
			go func() {
				defer close(answered)
				if response, err := server.client.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					_ = response.Body.Close()
				}
			}()
			select {
			case <-waits:
			case <-answered:
				return count
			}
		}
		return count
	}
	if first, second := startWaits("halina"), startWaits("marek"); first != 6 || second != 3 {
		t.Fatalf("%d and %d requests wait, expected half of the free waits for each user", first, second)
	}
	server.sendCall(t, call{method: "GET", target: "/halina?changes=&wait=5m"}).expectStatus(t, 503, "SlowDown")
	server.putObject(t, "/halina/note", "note", nil)
}
