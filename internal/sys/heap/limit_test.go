package heap

import (
	"math"
	"testing"
	"testing/fstest"
	"time"
)

func TestLowestGroupLimitApplies(t *testing.T) {
	for groups, expected := range map[string]int64{
		"0::/slice/service\n":                3000,
		"4:memory:/container\n0::/\n":        5000,
		"4:cpu:/container\n0::/other/path\n": math.MaxInt64,
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":                           {Data: []byte(groups)},
			"sys/fs/cgroup/slice/service/memory.max":     {Data: []byte("max\n")},
			"sys/fs/cgroup/slice/service/memory.high":    {Data: []byte("4000\n")},
			"sys/fs/cgroup/slice/memory.max":             {Data: []byte("3000\n")},
			"sys/fs/cgroup/memory/memory.limit_in_bytes": {Data: []byte("5000\n")},
		}
		if actual := readGroupLimit(root); actual != expected {
			t.Errorf("groups %q: limit = %d, expected %d", groups, actual, expected)
		}
	}
}

func TestHeadroomLeavesMemoryForThePageCache(t *testing.T) {
	current := usage{sampledAt: time.Now(), allocatedBytes: 1 << 40, scannedBytes: 64 << 20, cpuCount: 32, memoryLimitBytes: 2 << 30}
	if percent := (&pacer{windowStart: usage{sampledAt: current.sampledAt}}).computeGCPercent(current); percent != 400 {
		t.Errorf("GC percent = %d, expected 400, which is an eighth of the memory", percent)
	}
}
