package admission

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestKnownIssueOverloadBehindASlowLinkIsRefusedLate(t *testing.T) {
	const offeredRate, capacity, latency, expectedDelay = 2, 4, 1200 * time.Millisecond, 5 * time.Second
	model := newLinkModel()
	model.minLatency = latency
	model.runLoad(10*time.Second, offeredRate, capacity)
	_, refused := model.runLoad(expectedDelay, 2*capacity, capacity)
	testutil.ExpectKnownIssue(t, "K62", refused == 0, "expected a refusal within %s at twice the capacity behind a link of %s", expectedDelay, latency)
}
