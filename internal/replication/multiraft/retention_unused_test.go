package multiraft

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestUnusedHostRetiresNoSegment(t *testing.T) {
	t.Parallel()
	node := newTestCluster(t, 3, Config{StoresValues: true, MaxRetainedBytes: testSegmentBytes}).nodes[0]
	testutil.RequireNoError(t, node.host.Close())
	config := node.host.config
	config.Directory += "-unused"
	for range 3 {
		host, err := Open(config)
		testutil.RequireNoError(t, err)
		host.requestRetention()
		time.Sleep(2 * retentionInterval)
		first, active := host.Log().GetReplayRange()
		testutil.RequireNoError(t, host.Close())
		if first != 1 {
			t.Fatalf("the replay range is %d to %d, expected it to start at 1", first, active)
		}
	}
}
