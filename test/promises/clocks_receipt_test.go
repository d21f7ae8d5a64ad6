package main

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	receipts "github.com/harbornote/shredstore/receipt"
	"github.com/harbornote/shredstore/test/harness"
)

func TestReceiptHasTheTimeOfAMajorityThatDidNotSign(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	keyNodes := c.ListNodes(wire.RoleKey)
	verifier := receipts.NewVerifier(testutil.RequireValue(receipts.ParseTrust(testutil.RequireValue(os.ReadFile(c.TrustFile())))))
	eraseUser := func(userID string) {
		requestedAt := time.Now()
		result := testutil.RequireValue(verifier.VerifyJSON(c.EraseUsers(userID)[0]))
		if result.CompletedAt.Before(requestedAt) || time.Until(result.CompletedAt) > time.Minute {
			t.Errorf("the receipt of %s has the time %s, expected one between %s and %s", userID, result.CompletedAt, requestedAt, time.Now())
		}
	}
	c.setClockOffset(20*24*time.Hour, keyNodes[:2])
	eraseUser(userWithRules)
	harness.ApplyToNodes(keyNodes[3:], (*harness.Node).Stop)
	eraseUser(userWithoutRules)
}

func TestLeaderWhoseClockIsAheadDoesNotDateTheRequest(t *testing.T) {
	t.Parallel()
	c := startSkewedCluster(t)
	verifier := receipts.NewVerifier(testutil.RequireValue(receipts.ParseTrust(testutil.RequireValue(os.ReadFile(c.TrustFile())))))
	eraseUser := func(userID string) {
		if result := testutil.RequireValue(verifier.VerifyJSON(c.EraseUsers(userID)[0])); time.Until(result.RequestedAt) > time.Minute {
			t.Errorf("the request for %s has the time %s, and its receipt %s", userID, result.RequestedAt, result.CompletedAt)
		}
	}
	leader := c.FindKeyLeader()
	c.setClockOffset(10*time.Minute, []*harness.Node{leader})
	eraseUser(userWithRules)
	followers := slices.DeleteFunc(c.ListNodes(wire.RoleKey), func(node *harness.Node) bool { return node == leader })
	harness.ApplyToNodes(followers[:2], (*harness.Node).Stop)
	time.Sleep(3 * time.Second) // The key leader counts a reported clock for 2 s.
	eraseUser(userWithoutRules)
}
