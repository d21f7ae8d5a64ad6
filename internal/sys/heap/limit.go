package heap

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ReadMemoryLimit returns the memory that the process and its page cache may use: that of
// the machine, or the limit of a control group if that is lower.
func ReadMemoryLimit() int64 {
	limitBytes := readGroupLimit(os.DirFS("/"))
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return limitBytes
	}
	return min(limitBytes, int64(machine.Totalram)*int64(machine.Unit))
}

// readGroupLimit returns the lowest memory limit of the process's control groups and their ancestors.
func readGroupLimit(root fs.FS) int64 {
	limitBytes := int64(math.MaxInt64)
	applyLimits := func(mountPoint, group, name string) {
		for {
			text, _ := fs.ReadFile(root, path.Join(mountPoint, group, name)) // An absent file sets no limit.
			if groupBytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limitBytes = min(limitBytes, groupBytes)
			}
			if group == path.Dir(group) {
				return
			}
			group = path.Dir(group)
		}
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Without it, no limit is known.
	for line := range strings.Lines(string(groups)) {
		line = strings.TrimSpace(line)
		if group, isVersion2 := strings.CutPrefix(line, "0::"); isVersion2 {
			applyLimits("sys/fs/cgroup", group, "memory.max")
			applyLimits("sys/fs/cgroup", group, "memory.high")
		} else if _, group, isVersion1 := strings.Cut(line, ":memory:"); isVersion1 {
			applyLimits("sys/fs/cgroup/memory", group, "memory.limit_in_bytes")
		}
	}
	return limitBytes
}
