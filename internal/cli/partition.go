package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("partition", "List, split and recover partitions", newPartitionListCommand(), newPartitionRecoverCommand())
	})
}

func printPartitions(output io.Writer, response client.PartitionsResponse) {
	fmt.Fprintln(output, "ID\tRANGE\tSTATE\tNODES")
	for _, partition := range response.Partitions {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\n", partition.ID, partition.Range, partition.State, strings.Join(partition.Nodes, ","))
	}
}

func newPartitionListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show each partition's range, state and nodes",
		Example: "  shredstore partition list",
		Args:    cobra.NoArgs,
	}
	return clusterReport[client.PartitionsResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.PartitionsResponse, error) {
			return cluster.ListPartitions(command.Context())
		},
		printText: printPartitions,
	}.attachTo(command)
}
