package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() { registerCommand(newTopCommand) }

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest users and partitions",
		Long: `Print the users and the partitions with the most requests in the last 15 to 30 seconds, over all
gateways. Users are named by subject, the hash that 'erasure list --json ID' prints. It needs the
admin permission.`,
		Example: "  shredstore top",
		Args:    cobra.NoArgs,
	}
	return clusterReport[client.Top]{
		fetch:     func(cluster *client.Client, _ []string) (client.Top, error) { return cluster.GetTop(command.Context()) },
		printText: printTop,
	}.attachTo(command)
}

func printTop(output io.Writer, top client.Top) {
	const loadColumns = "REQUESTS/S\tBYTES/S\tSLOW/S\tFAILED/S"
	printLoad := func(name any, load client.Load) {
		fmt.Fprintf(output, "%v\t%.1f\t%s\t%.1f\t%.1f\n",
			name, load.RequestsPerSecond, formatByteCount(int64(load.BytesPerSecond)), load.SlowPerSecond, load.FailedPerSecond)
	}
	printWarnings(output, top.Warnings)
	fmt.Fprintln(output, "SUBJECT\t"+loadColumns)
	for _, user := range top.Users {
		printLoad(cmp.Or(user.Subject, "(not looked up yet)"), user.Load)
	}
	fmt.Fprintln(output, "\nPARTITION\t"+loadColumns)
	for _, partition := range top.Partitions {
		printLoad(partition.Partition, partition.Load)
	}
}
