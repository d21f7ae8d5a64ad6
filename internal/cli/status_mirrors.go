package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/mirrorapi"
)

func printMirrors(output io.Writer, archive keyapi.ArchiveStatus) {
	for _, address := range archive.NewerMirrors {
		fmt.Fprintf(output, "Newer mirror:\t%s has changes that the last recovery lacked; before the next erasure, recover from it as "+
			"docs/operations/disaster-recovery.md#a-mirror-that-returns-late says, or give them up by deleting its directory %s\n", address, mirrorapi.DirectoryName)
	}
	if len(archive.Mirrors) == 0 {
		return
	}
	var addresses []string
	for _, mirror := range archive.Mirrors {
		addresses = append(addresses, mirror.Address)
	}
	fmt.Fprintf(output, "Archive mirrors:\t%d of %d current, at %s", archive.CountCurrentMirrors(), len(addresses), strings.Join(addresses, ", "))
	if archive.NeedsMirrors {
		fmt.Fprint(output, "; a recovery needs most of them")
	}
	fmt.Fprintln(output)
	for _, mirror := range archive.Mirrors {
		if mirror.Problem != "" {
			fmt.Fprintf(output, "Mirror problem:\t%s: %s\n", mirror.Address, mirror.Problem)
		}
	}
}
