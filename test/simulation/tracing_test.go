package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/simnet"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// The checks at the end of each scenario search the log for this user ID and this object name.
const tracedUserID, tracedObjectName = "probe-traced", "album-traced"

// createTracedUser returns the subject of tracedUserID, whose key every gateway has cached by then.
func (c *cluster) createTracedUser() (subject string) {
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), tracedUserID))
	for index := range c.listMachines(wire.RoleGateway) {
		c.putTracedObject(index)
	}
	return testutil.RequireValue(c.admin.GetSchedules(c.t.Context(), tracedUserID))[0].Subject
}

func (c *cluster) putTracedObject(gatewayIndex int) {
	if err := c.newS3Client(gatewayIndex).Put(c.t.Context(), tracedUserID, tracedObjectName, nil); err != nil {
		c.t.Errorf("write through gateway %d: %v", gatewayIndex, err)
	}
}

func countLongestStage(traces []client.Trace, stage string) (count int64) {
	for _, trace := range traces {
		if trace.LongestStage == stage {
			count++
		}
	}
	return count
}

// requireLongestStage sends concurrent writes through two gateways, and returns their traces.
func (c *cluster) requireLongestStage(expected string) []client.Trace {
	const writeCount = 10
	startedAt := time.Now()
	var writes sync.WaitGroup
	for index := range writeCount {
		writes.Go(func() { c.putTracedObject(index % 2) })
		time.Sleep(20 * time.Millisecond)
	}
	writes.Wait()
	time.Sleep(time.Second)
	list := testutil.RequireValue(c.admin.ListTraces(c.t.Context(), client.TraceQuery{UserID: tracedUserID}))
	traces := slices.DeleteFunc(list.Traces, func(trace client.Trace) bool { return trace.Time.Before(startedAt) })
	if len(traces) != writeCount || len(list.Warnings) > 0 {
		c.t.Fatalf("traces = %+v, warnings = %q, expected %d traces", traces, list.Warnings, writeCount)
	}
	if countLongestStage(traces, expected) == 0 {
		c.t.Errorf("traces = %+v, expected one with the longest stage %s", traces, expected)
	}
	// Any slow stage also makes later requests wait for their batch, once the partition has all its batches in flight.
	for _, trace := range traces {
		for stage, millis := range trace.StageMillis {
			if stage == "raft" {
				// A follower whose previous sync has just begun answers one sync and one round trip after the leader's.
				millis -= simnet.MaxRoundTripTime.Seconds() * 1000
			}
			if stage != "batch" && millis > trace.StageMillis[expected] {
				c.t.Errorf("trace = %+v, expected %s to be shorter than %s", trace, stage, expected)
			}
		}
	}
	return traces
}

// searchReportsForUserData covers the requests of the workload too.
func (c *cluster) searchReportsForUserData() {
	list := testutil.RequireValue(c.admin.ListTraces(c.t.Context(), client.TraceQuery{Limit: adminapi.MaxTraceLimit}))
	encoded := string(testutil.RequireValue(json.Marshal([]any{list, testutil.RequireValue(c.admin.GetTop(c.t.Context()))})))
	for _, marker := range userDataMarkers {
		if strings.Contains(encoded, marker) {
			c.t.Errorf("the traces or the busiest users contain the user data %q", marker)
		}
	}
}

func TestTraceShowsASlowDiskAsTheSyncStage(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		subject := c.createTracedUser()
		forEach(c.listMachines(wire.RoleStorage), func(m *machine) { m.setSyncDelay(120 * time.Millisecond) })
		traces := c.requireLongestStage("sync")
		log := string(testutil.RequireValue(os.ReadFile(filepath.Join(c.directory, "nodes.log"))))
		if !strings.Contains(log, "slow request") || !strings.Contains(log, "sync_ms") {
			c.t.Error("the log has no slow request with its sync stage")
		}
		for _, trace := range traces {
			if trace.Subject != subject || !strings.HasPrefix(trace.Node, "storage-") {
				c.t.Errorf("trace = %+v, expected the subject %s and a storage node", trace, subject)
			}
		}
		byID := testutil.RequireValue(c.admin.ListTraces(c.t.Context(), client.TraceQuery{RequestID: traces[0].RequestID}))
		if len(byID.Traces) != 1 {
			c.t.Errorf("request %s has the traces %+v, expected one", traces[0].RequestID, byID.Traces)
		}
		c.searchReportsForUserData()
		var syncCount int64
		for _, second := range testutil.RequireValue(c.admin.GetTraceSummary(c.t.Context())).Seconds {
			syncCount += second.LongestStages["sync"]
		}
		if expected := countLongestStage(traces, "sync"); syncCount < expected {
			c.t.Errorf("the summary has %d requests that waited for a sync, expected at least %d", syncCount, expected)
		}
	})
}

func TestTraceTellsTheSlowDiskOfALeaderFromSlowLinks(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3, partitionCount: 1}, func(c *cluster) {
		c.createTracedUser()
		gateways, storageNodes := c.listMachines(wire.RoleGateway), c.listMachines(wire.RoleStorage)
		c.setLinks(gateways, storageNodes, simnet.Link{Delay: 60 * time.Millisecond})
		leader := c.getMachine(c.requireLongestStage("network")[0].Node)
		c.endFaults()

		c.setLinks(storageNodes, storageNodes, simnet.Link{Delay: 30 * time.Millisecond})
		c.requireLongestStage("raft")
		c.endFaults()

		// Two followers would commit without the leader.
		c.cutLinks([]*machine{leader}, c.listOthers(wire.RoleStorage, leader)[:1])
		leader.setSyncDelay(200 * time.Millisecond)
		startedAt := time.Now()
		for range 4 {
			c.putTracedObject(0)
		}
		query := client.TraceQuery{UserID: tracedUserID, MaxAge: time.Since(startedAt)}
		traces := testutil.RequireValue(c.admin.ListTraces(c.t.Context(), query)).Traces
		if !slices.ContainsFunc(traces, func(trace client.Trace) bool { return trace.LongestStage == "sync" && trace.Node == leader.name }) {
			c.t.Errorf("traces = %+v, expected a wait for the sync of %s", traces, leader)
		}
	})
}

func TestTopShowsAHotUserWhileAGatewayIsIsolated(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		subject := c.createTracedUser()
		for index := range 600 {
			c.putTracedObject(index % 2)
		}
		time.Sleep(time.Second)
		gateways := c.listMachines(wire.RoleGateway)
		top := testutil.RequireValue(c.admin.GetTop(c.t.Context()))
		if len(top.Users) < 2 || top.Users[0].Subject != subject || len(top.Partitions) == 0 || len(top.Gateways) != len(gateways) {
			c.t.Fatalf("top = %+v, expected all gateways, and the subject %s before other users", top, subject)
		}

		c.cutLinks(gateways[1:2], c.listOthers(wire.RoleGateway, gateways[1]))
		top = testutil.RequireValue(c.admin.GetTop(c.t.Context()))
		if len(top.Users) == 0 || top.Users[0].Subject != subject || !strings.Contains(fmt.Sprint(top.Warnings), "did not answer") {
			c.t.Errorf("top = %+v, expected the subject %s and a warning", top, subject)
		}
	})
}
