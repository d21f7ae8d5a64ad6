package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/harbornote/shredstore/internal/api/keyapi"
)

func printMirrors(output io.Writer, archive keyapi.ArchiveStatus) {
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
