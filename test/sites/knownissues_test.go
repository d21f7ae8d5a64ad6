package sites

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// This is a race: if HAProxy removes a gateway while the users are cached, both gateways can get every key.
func TestKnownIssueHAProxySendsCachedUsersToAGatewayWithoutTheirKeys(t *testing.T) {
	const uncachedUserID, uncachedLoopCount = "uncached", 32
	t.Parallel()
	c := harness.Start(t, harness.Options{KeyNodeCount: 3})
	c.RunCLI("policy", "--gateway-lease", "5m")
	var userIDs []string
	for index := range 24 {
		userIDs = append(userIDs, fmt.Sprint("user-", index))
	}
	c.CreateUsers(slices.Concat(userIDs, []string{uncachedUserID})...)
	gateways := c.ListNodes(wire.RoleGateway)
	harness.KillNodes(gateways) // This empties their caches.
	c.StartNodes(gateways...)
	url := c.StartHAProxy("s3.localhost")
	balancer := c.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint, options.RetryMaxAttempts = &url, 1 })
	for _, userID := range userIDs {
		harness.WaitUntil(t, "the note is written", func() error { return balancer.Put(t.Context(), userID, "note", nil) })
	}
	harness.KillNodes(c.ListNodes(wire.RoleKey)[1:])

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var loops sync.WaitGroup
	for range uncachedLoopCount {
		loops.Go(func() {
			for ctx.Err() == nil {
				_, _ = balancer.Get(ctx, uncachedUserID, "note") // It gets 503 after 0.9 s.
			}
		})
	}
	var refusedUserID string
	for index := 0; ctx.Err() == nil; index++ {
		userID := userIDs[index%len(userIDs)]
		if _, err := balancer.Get(t.Context(), userID, "note"); harness.GetErrorCode(err) == "ServiceUnavailable" {
			refusedUserID = userID
			cancel()
		} else if harness.GetErrorCode(err) == "NoSuchKey" {
			t.Errorf("the note of %s is missing", userID)
		}
	}
	loops.Wait()
	testutil.ExpectKnownRace(t, "LOAD-22", refusedUserID != "", "the cached %s got 503 through HAProxy", refusedUserID)
	if refusedUserID == "" {
		return
	}
	harness.WaitUntil(t, "a gateway serves the refused user from its cache", func() error {
		_, err := c.NewS3Client(0).Get(t.Context(), refusedUserID, "note")
		if err != nil {
			_, err = c.NewS3Client(1).Get(t.Context(), refusedUserID, "note")
		}
		return err
	})
}
