package engine

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The limit is far below the time of the scan, which a busy machine only lengthens.
func TestKnownIssueFirstQuotaOfALargeUserHoldsUpThePartition(t *testing.T) {
	createCounter := prepareUsageCounter(t)
	startedAt := time.Now()
	createCounter()
	elapsed := time.Since(startedAt)
	testutil.ExpectKnownIssue(t, "K31", elapsed > 2*time.Millisecond, "Apply took %s", elapsed)
}
