package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newUserUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "usage ID",
		Short:   "Show a user's object count and bytes",
		Example: "  shredstore user usage halina",
		Args:    cobra.ExactArgs(1),
	}
	return clusterReport[client.Usage]{
		fetch: func(cluster *client.Client, arguments []string) (client.Usage, error) {
			return cluster.GetUsage(command.Context(), arguments[0])
		},
		printText: func(output io.Writer, usage client.Usage) {
			fmt.Fprintf(output, "objects\t%d\t%s\n", usage.Objects, formatByteCount(usage.Bytes))
			fmt.Fprintf(output, "noncurrent versions\t%d\t%s\n", usage.NoncurrentVersions, formatByteCount(usage.NoncurrentBytes))
			fmt.Fprintf(output, "delete markers\t%d\n", usage.DeleteMarkers)
			fmt.Fprintf(output, "open uploads\t%d\t%s\n", usage.OpenUploads, formatByteCount(usage.PartBytes))
			if usage.QuotaObjects > 0 {
				fmt.Fprintf(output, "quota of objects\t%d\n", usage.QuotaObjects)
			}
			if usage.QuotaBytes > 0 {
				fmt.Fprintf(output, "quota of bytes\t\t%s\n", formatByteCount(usage.QuotaBytes))
			}
		},
	}.attachTo(command)
}
