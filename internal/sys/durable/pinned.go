package durable

import (
	"fmt"
)

// GetPinnedPath returns a path that leads to directory for as long as that is open, even
// after it is moved, unmounted or covered by a mount. A database that creates files by their
// original path would put them on another disk than the open files that refer to them.
func GetPinnedPath(directory File) string { return fmt.Sprint("/proc/self/fd/", directory.Fd()) }
