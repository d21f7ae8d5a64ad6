package agent

import (
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/peerhealth"
)

func TestSelectLeader(t *testing.T) {
	// Node 1 leads. Latencies are those of nodes 1, 2 and 3, in milliseconds.
	for name, test := range map[string]struct {
		latencies           []int
		preferred, expected wire.NodeID
	}{
		"unknown latencies select the preferred leader": {[]int{0, 0, 0}, 2, 2},
		"a lagging preferred leader is not selected":    {[]int{5, 5}, 3, 1},
		"a slow leader selects the fastest follower":    {[]int{30, 14, 10}, 1, 3},
		"a nearly as fast follower may take over":       {[]int{30, 12, 10}, 1, 2},
		"a slow leader ignores unknown followers":       {[]int{30, 0, 0}, 1, 1},
		"a difference within the margin is ignored":     {[]int{3, 1, 1}, 1, 1},
		"a slow preferred leader is not selected":       {[]int{0, 30, 10}, 2, 1},
		"between the thresholds a leader stays":         {[]int{15, 10, 10}, 1, 1},
		"between the thresholds a successor stays":      {[]int{10, 15, 10}, 2, 1},
		"a recovered preferred leader returns":          {[]int{10, 12, 10}, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var candidates []candidate
			for index, latency := range test.latencies {
				candidates = append(candidates, candidate{wire.NodeID(index + 1), peerhealth.Report{Latency: time.Duration(latency) * time.Millisecond}})
			}
			if actual := selectLeader(candidates[0], candidates[1:], test.preferred); actual != test.expected {
				t.Errorf("selected node %d, expected %d", actual, test.expected)
			}
		})
	}
}

func TestSelectLeaderAvoidsFullDisks(t *testing.T) {
	// Node 1 leads. A disk is full (f), low (l), has space (s) or is unknown (u).
	for _, test := range []struct {
		disks               string
		preferred, expected wire.NodeID
	}{{"sls", 2, 1}, {"lll", 2, 2}, {"fsf", 2, 1}, {"fsu", 1, 1}, {"fs", 1, 1}, {"sfs", 2, 1}, {"sus", 2, 2}} {
		var candidates []candidate
		for index, disk := range test.disks {
			candidates = append(candidates, candidate{wire.NodeID(index + 1), peerhealth.Report{Disk: peerhealth.DiskState(strings.IndexRune("uslf", disk))}})
		}
		if actual := selectLeader(candidates[0], candidates[1:], test.preferred); actual != test.expected {
			t.Errorf("%+v: selected node %d", test, actual)
		}
	}
}
