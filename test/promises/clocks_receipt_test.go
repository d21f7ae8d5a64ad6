package main

import (
	"os"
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
	c.setClockOffset(10*time.Minute, []*harness.Node{c.FindKeyLeader()})
	if result := testutil.RequireValue(verifier.VerifyJSON(c.EraseUsers(userWithRules)[0])); time.Until(result.RequestedAt) > time.Minute {
		t.Errorf("the request has the time %s, and its receipt %s", result.RequestedAt, result.CompletedAt)
	}
}
