package keymem

import (
	"testing"
	"testing/fstest"
)

func TestSwapNeedsADeviceAndNoCgroupLimit(t *testing.T) {
	const header, device = "Filename\tType\tSize\tUsed\tPriority\n", "/swapfile\tfile\t1024\t0\t-2\n"
	for name, testCase := range map[string]struct {
		swaps, cgroup, limitPath, limit string
		expected                        bool
	}{
		"no device":             {header, "0::/a/b\n", "a/b/", "max\n", false},
		"no limit":              {header + device, "0::/a/b\n", "a/b/", "max\n", true},
		"nonzero limit":         {header + device, "0::/a/b\n", "a/b/", "4096\n", true},
		"own limit":             {header + device, "0::/a/b\n", "a/b/", "0\n", false},
		"ancestor's limit":      {header + device, "1:name=systemd:/\n0::/a/b\n", "a/", "0\n", false},
		"container's limit":     {header + device, "0::/\n", "", "0\n", false},
		"sibling's limit":       {header + device, "0::/a/b\n", "a/c/", "0\n", true},
		"cgroup version 1 only": {header + device, "4:memory:/a\n", "a/", "0\n", true},
	} {
		root := fstest.MapFS{
			"proc/swaps":       {Data: []byte(testCase.swaps)},
			"proc/self/cgroup": {Data: []byte(testCase.cgroup)},
			"sys/fs/cgroup/" + testCase.limitPath + "memory.swap.max": {Data: []byte(testCase.limit)},
		}
		if actual := isSwappableUnder(root); actual != testCase.expected {
			t.Errorf("%s: swappable = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
