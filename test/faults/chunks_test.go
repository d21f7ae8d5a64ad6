package faults

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/harness"
)

// The returning replica applies the record of a photo, but its volume cannot fetch the
// chunk yet, as if it had a long backlog.
func TestReplicaThatLacksChunksIsNotReportedAsHealthy(t *testing.T) {
	const userID, photoBytes, catchUpTime = "marek", 200 << 10, 5 * time.Second
	r := startRun(t, 3, instrumentNode(t))
	lagging := r.GetNode("storage-3")
	lagging.Kill()
	r.createUser(r.Clients[0], userID, photoBytes)
	stall := enableSwitch(t, lagging, "stall-chunk-fetches")
	r.StartNodes(lagging)
	stall.waitForUses(1)
	time.Sleep(catchUpTime)
	if r.CheckRepaired() == nil {
		t.Error("status reports full replication while storage-3 lacks chunks")
	}
	stall.disable()
	harness.WaitUntil(t, "the chunks are replicated", r.CheckRepaired)
	r.repeatUntilStatus(history.OK, func() history.Reply { return getObject(r.Clients[0], userID) })
	r.requireValidHistory()
}
