package simulation

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/admin"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// signAdminRequest returns a function that sends one attempt of the request, and returns its status, or 0 without an answer in a minute.
func (c *cluster) signAdminRequest(method, path, body string) func() int {
	request := testutil.RequireValue(http.NewRequest(method, c.target.Gateways[0].URL+client.PathPrefix+path, nil))
	request.Header.Set(adminapi.IdempotencyKeyHeader, rand.Text())
	request.Header.Set(adminapi.PositionHeader, "0")
	return c.signRequest(request, body, time.Now())
}

// signRequest is signAdminRequest for any request and signing time.
func (c *cluster) signRequest(request *http.Request, body string, signedAt time.Time) func() int {
	sigv4.NewSigner(c.target.AccessKey.ID, c.target.AccessKey.Secret, client.DefaultRegion).SignHTTP(request, sigv4.UnsignedPayload, signedAt)
	return func() int {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
		defer cancel()
		attempt := request.Clone(ctx)
		if body != "" {
			attempt.Body, attempt.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
		}
		httpClient := c.newHTTPClient()
		defer httpClient.CloseIdleConnections()
		response, err := httpClient.Do(attempt)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		c.logEvent("%s %s: %d %.200s", request.Method, request.URL.Path, response.StatusCode, bytes.TrimSpace(testutil.RequireValue(io.ReadAll(response.Body))))
		return response.StatusCode
	}
}

func TestRefusalOfAGatewayEndsEveryAttempt(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx, attempts := c.t.Context(), map[string]func() int{}
		testutil.RequireValue(c.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil))
		for path, body := range map[string]string{
			"backup-jobs":      `{"request_id": "1", "operation": "restore", "backup_id": "latest", "user": "later", "overwrite": true}`,
			"quotas/later":     `{"bytes": 1}`,
			"migrations/later": `{"origin": "source"}`,
		} {
			attempts[path] = c.signAdminRequest(http.MethodPost, path, body)
			if status := attempts[path](); status != http.StatusNotFound {
				c.t.Fatalf("%s for an unknown user: status = %d, expected 404", path, status)
			}
		}
		testutil.RequireValue(c.admin.CreateUsers(ctx, "later"))
		testutil.RequireValue(c.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil))
		for path, sendAttempt := range attempts {
			if status := sendAttempt(); status != http.StatusNotFound {
				c.t.Errorf("late attempt of %s: status = %d, expected the stored 404", path, status)
			}
		}
	})
}

func TestAppliedRequestIsNeverRefused(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		ctx := c.t.Context()
		testutil.RequireValue(c.admin.CreateUsers(ctx, "restored"))
		testutil.RequireValue(c.admin.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil))
		sendRestore := c.signAdminRequest(http.MethodPost, "backup-jobs", `{"request_id": "1", "operation": "restore", "backup_id": "latest", "user": "restored"}`)
		if status := sendRestore(); status != http.StatusOK {
			c.t.Fatalf("first attempt: status = %d, expected 200", status)
		}
		testutil.RequireValue(c.admin.RequestErasures(ctx, "restored"))
		if status := sendRestore(); status/100 == 4 {
			c.t.Errorf("second attempt: status = %d, although the first was applied", status)
		}
	})
}

func TestEveryAttemptOfAQuotaFindsItsUserErased(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		testutil.RequireValue(c.admin.RequestErasures(c.t.Context(), affectedUserID))
		time.Sleep(5 * time.Second)
		sendQuota := c.signAdminRequest(http.MethodPost, "quotas/"+affectedUserID, `{"bytes": 1000}`)
		if first, second := sendQuota(), sendQuota(); first != http.StatusGone || second != http.StatusGone {
			c.t.Errorf("the attempts got %d and %d, expected 410", first, second)
		}
	})
}

func TestClientWithAFastClockDoesNotUndoItsSetting(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		const clockLead = 30 * time.Second
		for path, member := range map[string]string{"quotas/" + affectedUserID: "bytes", "policy": "repair_delay_seconds"} {
			signChange := func(value int, lead time.Duration) func() int {
				return c.signPost(0, client.PathPrefix+path, fmt.Sprintf(`{%q: %d}`, member, value), time.Now().Add(lead))
			}
			sendDelayed := signChange(100, clockLead)
			time.Sleep(2 * time.Second)
			later, delayed, accurate := signChange(200, clockLead)(), sendDelayed(), signChange(300, 0)()
			if later != http.StatusOK || delayed != http.StatusServiceUnavailable || accurate != http.StatusOK {
				c.t.Errorf("%s: the later change got %d, the delayed one %d, and one with an accurate clock %d, expected 200, 503 and 200", path, later, delayed, accurate)
			}
		}
	})
}

func TestClientWithAFastClockUndoesNoHoldOrCancellationOfAnother(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		ctx, body, signedAt := c.t.Context(), `{"users": ["halina"]}`, time.Now().Add(2*time.Minute)
		c.holdAffectedUser()
		delayed := map[string]func() int{
			"release":      c.signPost(0, client.PathPrefix+"hold-releases", body, signedAt),
			"erasure":      c.signPost(0, client.PathPrefix+"erasures", body, signedAt),
			"DeleteBucket": c.signRequest(testutil.RequireValue(http.NewRequest(http.MethodDelete, c.target.Gateways[0].URL+"/"+affectedUserID, nil)), "", signedAt),
		}
		c.deleteNote(affectedUserID, "note")
		time.Sleep(5 * time.Second)
		c.holdAffectedUser()
		testutil.RequireValue(c.admin.CancelErasures(ctx, client.CancellationsRequest{Users: []string{affectedUserID}}))
		for name, send := range delayed {
			if status := send(); status != http.StatusConflict {
				c.t.Errorf("the delayed %s got %d, expected 409", name, status)
			}
		}
		if !c.isAffectedUserHeld() {
			c.t.Error("the hold was released")
		}
		c.putNotes(affectedUserID, "note")
	})
}

func TestRefusedDeleteBucketBlocksNoWrite(t *testing.T) {
	simulateWithUser(t, func(c *cluster) {
		sendRequest := func(method, path string, clockLead time.Duration) int {
			request := testutil.RequireValue(http.NewRequest(method, c.target.Gateways[0].URL+"/"+affectedUserID+path, nil))
			return c.signRequest(request, "", time.Now().Add(clockLead))()
		}
		testutil.RequireValue(c.admin.CancelErasures(c.t.Context(), client.CancellationsRequest{Users: []string{affectedUserID}}))
		for _, refusal := range []struct {
			clockLead      time.Duration
			expectedStatus int
		}{{-30 * time.Second, http.StatusServiceUnavailable}, {30 * time.Second, http.StatusConflict}} {
			c.deleteNote(affectedUserID, "note")
			if status := sendRequest(http.MethodDelete, "", refusal.clockLead); status != refusal.expectedStatus {
				c.t.Fatalf("DeleteBucket with a clock lead of %v got %d, expected %d", refusal.clockLead, status, refusal.expectedStatus)
			}
			if status := sendRequest(http.MethodPut, "/note", 0); status != http.StatusOK {
				c.t.Errorf("the first write after the %d got %d, expected 200", refusal.expectedStatus, status)
			}
		}
	})
}

func TestAbandonedQuotaUndoesNoLaterOne(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		const expectedBytes = 5_000_000
		ctx := c.t.Context()
		testutil.RequireValue(c.admin.CreateUsers(ctx, "limited"))
		for range 2 { // In the second round the later quota has the current value, and an outdated position.
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Both are signed in one second.
			sendAbandoned := c.signAdminRequest(http.MethodPost, "quotas/limited", `{"bytes": 1000}`)
			testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, "limited", client.Quota{Bytes: new(int64(expectedBytes))}))
			status := sendAbandoned()
			if usage := testutil.RequireValue(c.admin.GetUsage(ctx, "limited")); status != http.StatusConflict || usage.QuotaBytes != expectedBytes {
				c.t.Errorf("status = %d with a quota of %d bytes, expected 409 and %d", status, usage.QuotaBytes, expectedBytes)
			}
		}
		testutil.RequireNoError(c.t, c.admin.SetQuota(ctx, "limited", client.Quota{}))
	})
}

func TestEveryAdminRouteAnswersWithoutAKeyMajority(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "cached"))
		testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), "cached", "note", nil))
		bodies := map[string]string{
			"backup-drills":    `{"backup_id": "20000101T000000Z", "first_partition": 0}`,
			"damage-deletions": `{"user": "cached", "object_id": "00000000000000000000000000000000"}`,
		}
		forEach(c.listMachines(wire.RoleKey)[1:], (*machine).kill)
		var requests sync.WaitGroup
		for _, route := range admin.ListRoutes(new(userdata.Store), nil) {
			body := bodies[route.Path]
			if body == "" && route.Method == http.MethodPost {
				body = "{}"
			}
			sendAttempt := c.signAdminRequest(route.Method, regexp.MustCompile(`{\w+}`).ReplaceAllString(route.Path, "cached"), body)
			requests.Go(func() {
				if sendAttempt() == 0 {
					c.t.Errorf("%s %s got no answer", route.Method, route.Path)
				}
			})
		}
		requests.Wait()
	})
}
