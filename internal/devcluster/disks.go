package devcluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/harbornote/shredstore/internal/node"
)

const maxDiskCount = 64

// addBlobDirectories gives a storage node DiskCount blob directories, and every one that an
// earlier start created. The first is the default one, so a single disk needs no flag.
func (l *Layout) addBlobDirectories(spec *NodeSpec) {
	first := filepath.Join(spec.DataDirectory, node.DefaultBlobDirectory)
	spec.BlobDirectories = []string{first}
	for number := 2; number <= maxDiskCount; number++ {
		directory := fmt.Sprintf("%s-%d", first, number)
		if _, err := os.Stat(directory); err != nil && number > l.DiskCount {
			break
		}
		spec.BlobDirectories = append(spec.BlobDirectories, directory)
	}
	if len(spec.BlobDirectories) == 1 {
		return
	}
	for _, directory := range spec.BlobDirectories {
		spec.Command = append(spec.Command, "--blob-dir", directory)
	}
}
