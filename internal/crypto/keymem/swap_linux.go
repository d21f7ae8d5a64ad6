package keymem

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
)

// IsSwappable reports whether the kernel may write this process's memory to a swap
// device. Keys pass through the Go heap and stacks, which are not locked.
func IsSwappable() bool { return isSwappableUnder(os.DirFS("/")) }

func isSwappableUnder(root fs.FS) bool {
	// A kernel without swap support lacks the file, whose first line is a header.
	devices, err := fs.ReadFile(root, "proc/swaps")
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !strings.Contains(strings.TrimSpace(string(devices)), "\n")) {
		return false
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Without it, no limit is known.
	for line := range strings.Lines(string(groups)) {
		group, isVersion2 := strings.CutPrefix(strings.TrimSpace(line), "0::/")
		for group = "/" + group; isVersion2; group = path.Dir(group) {
			if limit, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.swap.max")); string(limit) == "0\n" {
				return false
			}
			isVersion2 = group != "/"
		}
	}
	return true
}
