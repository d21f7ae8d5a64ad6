package schedules

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

func TestLateCopiesUndoNoLaterRequest(t *testing.T) {
	f, ctx := startWithUsers(t, "halina", "marek"), t.Context()
	f.StartNodes(f.AddNode(wire.RoleStorage)) // A drain needs a fourth node.
	key, _ := f.newKey("admin", "erase", "hold")
	c, storageNode := f.NewRecordingClient(key.ID, key.Secret), f.ListNodes(wire.RoleStorage)[0].Name
	var lateCopies []func() int
	copyRequest := func(_ any, err error) {
		t.Helper()
		harness.RequireNoError(t, err)
		lateCopies = append(lateCopies, c.CopyLastRequest())
	}
	halina, marek := []string{"halina"}, []string{"marek"}
	copyRequest(c.ScheduleErasures(ctx, client.ErasuresRequest{Users: halina, NotBefore: time.Now().Add(time.Hour)}))
	copyRequest(c.SetHolds(ctx, client.HoldsRequest{Users: halina}))
	copyRequest(c.CancelErasures(ctx, client.CancellationsRequest{Users: marek})) // This and the next change nothing.
	copyRequest(c.ReleaseHolds(ctx, client.HoldsRequest{Users: marek}))
	copyRequest(c.UpdateErasurePolicy(ctx, client.ErasurePolicyRequest{MinimumDelaySeconds: new(int64(0))}))
	copyRequest(c.UpdatePolicy(ctx, map[string]int64{"backup_retention_seconds": 60}))
	copyRequest(c.SetBucketDefaults(ctx, json.RawMessage(`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Days": 1}}]}`)))
	copyRequest(c.DrainNode(ctx, client.DrainRequest{Node: storageNode}))

	testutil.RequireValue(c.CancelErasures(ctx, client.CancellationsRequest{Users: halina}))
	testutil.RequireValue(c.ReleaseHolds(ctx, client.HoldsRequest{Users: halina}))
	testutil.RequireValue(c.SetHolds(ctx, client.HoldsRequest{Users: marek}))
	testutil.RequireValue(c.RequestErasures(ctx, marek...))
	testutil.RequireValue(c.UpdateErasurePolicy(ctx, client.ErasurePolicyRequest{MinimumDelaySeconds: new(int64(3600))}))
	testutil.RequireValue(c.UpdatePolicy(ctx, map[string]int64{"backup_retention_seconds": 86400}))
	testutil.RequireValue(c.SetBucketDefaults(ctx, json.RawMessage(`{}`)))
	testutil.RequireValue(c.DrainNode(ctx, client.DrainRequest{Node: storageNode, Cancel: true}))

	describeState := func() string {
		return string(testutil.RequireValue(json.Marshal([]any{
			f.getSchedule("halina"), f.getSchedule("marek"), f.RunCLI("policy"), len(f.listEvents()),
			testutil.RequireValue(c.GetBucketDefaults(ctx)).Document,
			strings.Contains(string(testutil.RequireValue(c.GetNode(ctx, storageNode)).State), "drain"),
		})))
	}
	expected, keyNodes := describeState(), f.ListNodes(wire.RoleKey)
	harness.ApplyToNodes(keyNodes, (*harness.Node).Stop)
	f.StartNodes(keyNodes...)
	for index, sendCopy := range lateCopies {
		if statusCode, actual := sendCopy(), describeState(); statusCode/100 != 2 || actual != expected {
			t.Fatalf("copy %d got status %d and left the state\n%s\nexpected\n%s", index, statusCode, actual, expected)
		}
	}
	harness.RequireNoError(t, f.gateways[0].Put(ctx, "marek", noteName, nil))
	f.expectKeptVersions("marek", []byte("marek"))
}

func TestAbandonedRequestUndoesNoLaterOne(t *testing.T) {
	f, halina := startWithUsers(t, "halina"), client.HoldsRequest{Users: []string{"halina"}}
	key, _ := f.newKey("admin", "erase", "hold")
	c := f.NewRecordingClient(key.ID, key.Secret)
	expectRefusal := func(path string, body any, laterCommand string) {
		t.Helper()
		if err := c.PostLate(path, body, func() { f.RunCLI(strings.Fields(laterCommand)...) }); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("POST %s after %q = %v, expected ErrUnavailable", path, laterCommand, err)
		}
	}
	f.RunCLI("erase", "halina", "--after", "1d", "--yes")
	expectRefusal("policy", map[string]int64{"backup_retention_seconds": 60}, "policy --backup-retention 40d")
	expectRefusal("erasures", halina, "erasure cancel halina --yes")
	expectRefusal("hold-releases", halina, "hold set halina")
	if actual := f.getSchedule("halina"); !actual.IsHeld || actual.State != client.ErasureCancelled {
		t.Errorf("schedule = %+v, expected a hold and a cancellation", actual)
	}
}

// The stored signing time is ahead of the clocks of both the second client and the gateway.
func TestRefusalSuppliesTheSigningTimeOfTheNextAttempt(t *testing.T) {
	f, halina := startWithUsers(t, "halina"), client.HoldsRequest{Users: []string{"halina"}}
	key, slowClient := f.newKey("hold")
	fastClient, signedAt := f.NewRecordingClient(key.ID, key.Secret), time.Now().Add(14*time.Minute)
	fastClient.GetTime = func() time.Time { return signedAt }
	testutil.RequireValue(fastClient.SetHolds(t.Context(), halina))
	signedAt = signedAt.Add(-time.Minute)
	if err := fastClient.PostLate("hold-releases", halina, func() {}); !errors.Is(err, client.ErrUnavailable) || !f.getSchedule("halina").IsHeld {
		t.Fatalf("release with an older signature = %v, expected ErrUnavailable and a hold", err)
	}
	if _, err := slowClient.ReleaseHolds(t.Context(), halina); err != nil || f.getSchedule("halina").IsHeld {
		t.Errorf("release with retries = %v, expected no hold", err)
	}
}

func TestLateCopyOfARefusedRequestIsRefused(t *testing.T) {
	f := startWithUsers(t, "halina")
	key, _ := f.newKey("admin")
	c, added := f.NewRecordingClient(key.ID, key.Secret), f.AddNode(wire.RoleStorage)
	if _, err := c.RemoveNode(t.Context(), client.RemoveRequest{Node: added.Name, Force: true}); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("removal of a node that has not joined = %v, expected ErrNotFound", err)
	}
	sendCopy := c.CopyLastRequest()
	f.StartNodes(added)
	if statusCode := sendCopy(); statusCode != http.StatusNotFound {
		t.Errorf("the late copy got status %d, expected 404", statusCode)
	}
}

// firstResponseDropper loses the first successful response.
type firstResponseDropper struct{ hasDropped bool }

func (d *firstResponseDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || d.hasDropped {
		return response, err
	}
	d.hasDropped = true
	return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
}

func TestRetriedCancellationOfAKeyReportsOmittedResults(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("erase", "halina", "--after", "1h", "--yes")
	c := testutil.RequireValue(client.New(client.Config{
		Endpoints: []string{f.ListNodes(wire.RoleGateway)[0].S3URL}, AccessKeyID: f.AccessKey.ID, SecretAccessKey: f.AccessKey.Secret,
		HTTPClient: &http.Client{Transport: &firstResponseDropper{}}, RetryTimeout: harness.Timeout,
	}))
	err := c.CancelErasuresOfKey(t.Context(), f.AccessKey.ID, "", func([]client.Schedule) error { return nil })
	if state := f.getSchedule("halina").State; !errors.Is(err, client.ErrResultsOmitted) || state != client.ErasureCancelled {
		t.Errorf("error = %v and state = %s, expected ErrResultsOmitted and a cancellation", err, state)
	}
}

func TestIdenticalCredentialCreationsSucceedInAnyOrder(t *testing.T) {
	f := startWithUsers(t, "halina")
	c := f.NewRecordingClient(f.AccessKey.ID, f.AccessKey.Secret)
	for _, signatureAge := range []time.Duration{0, time.Minute} {
		c.GetTime = func() time.Time { return time.Now().Add(-signatureAge) }
		if _, err := c.CreateAccessKey(t.Context(), client.CreateAccessKeyRequest{Permissions: []string{"read"}}); err != nil {
			t.Errorf("CreateAccessKey signed %s ago = %v, expected a key", signatureAge, err)
		}
		if _, err := c.CreateToken(t.Context(), client.CreateTokenRequest{Role: wire.RoleStorage.String()}); err != nil {
			t.Errorf("CreateToken signed %s ago = %v, expected a token", signatureAge, err)
		}
	}
}

func TestResumedGatewayRefusesAChangeThatWaited(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("hold", "set", "halina")
	gateway, c := f.ListNodes(wire.RoleGateway)[0], f.newSingleAttemptClient()
	gateway.Freeze()
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { time.AfterFunc(5*time.Second, gateway.Resume) }}
	_, err := c.ReleaseHolds(httptrace.WithClientTrace(t.Context(), trace), client.HoldsRequest{Users: []string{"halina"}})
	if isHeld := f.getSchedule("halina").IsHeld; !errors.Is(err, client.ErrUnavailable) || !isHeld {
		t.Errorf("release = %v and held = %t, expected ErrUnavailable and no change", err, isHeld)
	}
}

func TestGatewayDoesNotRemoveItself(t *testing.T) {
	f := startWithUsers(t, "halina")
	name := f.ListNodes(wire.RoleGateway)[0].Name
	if _, err := f.newSingleAttemptClient().RemoveNode(t.Context(), client.RemoveRequest{Node: name}); err == nil || !strings.Contains(err.Error(), "another gateway") {
		t.Fatalf("removal through the same gateway = %v, expected a refusal", err)
	}
	f.expectNote("halina", "")
	f.RunCLI("node", "remove", name)
	f.expectCLI("events", 0, "node_removed")
}

func TestUnconfirmedPolicyChangesNothing(t *testing.T) {
	f := startWithUsers(t, "halina")
	expected := f.RunCLI("policy")
	if result := f.TryCLI("policy", "--backup-repository", t.TempDir(), "--minimum-erasure-delay", "30d"); result.ExitCode == 0 {
		t.Fatalf("policy without a confirmation = %+v, expected a refusal", result)
	}
	if actual := f.RunCLI("policy"); actual != expected {
		t.Errorf("policy = %s, expected %s", actual, expected)
	}
}

func TestStoppingGatewayAnswersLongPolls(t *testing.T) {
	f := startWithUsers(t, "halina")
	f.RunCLI("erase", "halina", "--after", "1d", "--yes")
	gateway, isSent := f.ListNodes(wire.RoleGateway)[0], make(chan struct{}, 1)
	poller := f.newSingleAttemptClient()
	testutil.RequireValue(poller.GetTrust(t.Context())) // The gateway has then accepted the connection.
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { isSent <- struct{}{} }}
	var poll sync.WaitGroup
	poll.Go(func() {
		status, err := poller.GetErasure(httptrace.WithClientTrace(t.Context(), trace), "halina", time.Minute)
		if err != nil || status.State != client.ErasureScheduled {
			t.Errorf("poll during a shutdown = %+v, %v, expected the state scheduled", status, err)
		}
	})
	<-isSent
	f.expectNote("halina", "")
	gateway.Stop()
	poll.Wait()
}
