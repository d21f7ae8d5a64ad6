package schedules

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// delayingProxy keeps a client's request instead of sending it, and signs it with a clock that is ahead.
type delayingProxy struct {
	signer  *sigv4.Signer
	request *http.Request
}

func (p *delayingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	p.request = request.Clone(context.WithoutCancel(request.Context()))
	p.signer.SignHTTP(p.request, sigv4.UnsignedPayload, time.Now().Add(2*time.Minute))
	return nil, errors.New("the proxy has timed out")
}

func TestRequestDelayedBeforeTheGatewayUndoesNoLaterOne(t *testing.T) {
	f, ctx, halina := startWithUsers(t, "halina"), t.Context(), []string{"halina"}
	proxy := &delayingProxy{signer: sigv4.NewSigner(f.AccessKey.ID, f.AccessKey.Secret, client.DefaultRegion)}
	c := testutil.RequireValue(client.New(client.Config{
		Endpoints: []string{f.ListNodes(wire.RoleGateway)[0].S3URL}, AccessKeyID: f.AccessKey.ID, SecretAccessKey: f.AccessKey.Secret,
		HTTPClient: &http.Client{Transport: proxy}, RetryTimeout: time.Nanosecond,
	}))
	expectRefusalAfter := func(laterCommand string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("error = %v, expected ErrOutcomeUnknown", err)
			}
			f.RunCLI(strings.Fields(laterCommand)...)
			f.expectDelivery(proxy.request, http.StatusConflict)
		}
	}
	f.RunCLI("erase", "halina", "--after", "1d", "--yes")
	expectRefusalAfter("erasure cancel halina")(c.RequestErasures(ctx, halina...))
	expectRefusalAfter("erase halina --after 1d --yes")(c.CancelErasures(ctx, client.CancellationsRequest{Users: halina}))
	expectRefusalAfter("hold set halina")(c.ReleaseHolds(ctx, client.HoldsRequest{Users: halina}))
	expectRefusalAfter("policy --minimum-erasure-delay 1h")(c.UpdateErasurePolicy(ctx, client.ErasurePolicyRequest{MinimumDelaySeconds: new(int64(0))}))
	expectRefusalAfter("policy --repair-delay 2h")(c.UpdatePolicy(ctx, map[string]int64{"repair_delay_seconds": 60}))
	if actual := f.getSchedule("halina"); actual.State != client.ErasureHeld {
		t.Errorf("schedule = %+v, expected a hold and a request", actual)
	}
	// A client that still waits passes the same conflict.
	if policy, err := f.newSingleAttemptClient().UpdatePolicy(ctx, map[string]int64{"repair_delay_seconds": 60}); err != nil {
		t.Errorf("policy = %+v, %v, expected no error", policy, err)
	}
}

// expectDelivery sends request until its status is not 503.
func (f *fixture) expectDelivery(request *http.Request, expectedStatus int) {
	f.t.Helper()
	statusCode := http.StatusServiceUnavailable
	testutil.WaitUntil(f.t, time.Minute, "the delayed request is answered", func() bool {
		request.Body = testutil.RequireValue(request.GetBody())
		response, err := http.DefaultTransport.RoundTrip(request)
		testutil.RequireNoError(f.t, err)
		defer response.Body.Close()
		statusCode = response.StatusCode
		return statusCode != http.StatusServiceUnavailable
	})
	if statusCode != expectedStatus {
		f.t.Fatalf("the delayed %s got status %d, expected %d", request.URL.Path, statusCode, expectedStatus)
	}
}

func TestReleaseEndsNoHoldThatItsCallerHasNotSeen(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("hold", "set", "halina", "--reference", "case-A")
	release := client.HoldsRequest{Users: []string{"halina"}, All: true, Position: f.getSchedule("halina").Position}
	f.RunCLI("hold", "set", "halina", "--reference", "case-B")
	if _, err := f.Client.ReleaseHolds(t.Context(), release); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("release of all holds = %v, expected ErrConflict", err)
	}
	release.All, release.Reference = false, "case-A"
	if holds := testutil.RequireValue(f.Client.ReleaseHolds(t.Context(), release))[0].ListOpenHolds(); len(holds) != 1 {
		t.Errorf("holds = %+v, expected that of case-B", holds)
	}
}
