package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("partition", "List, split and recover partitions", newPartitionListCommand(), newPartitionSplitCommand(), newPartitionRecoverCommand(),
			newPartitionAdoptCommand(), newPartitionReturnedCommand())
	})
}

func printPartitions(output io.Writer, response client.PartitionsResponse) {
	fmt.Fprintln(output, "ID\tRANGE\tSTATE\tSIZE\tRECORDS\tWRITES/S\tREADS/S\tNODES")
	for _, partition := range response.Partitions {
		size, recordCount := "-", "-"
		if partition.SizeBytes != nil {
			size, recordCount = formatByteCount(*partition.SizeBytes), fmt.Sprint(partition.RecordCount)
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%.0f\t%.0f\t%s\n", partition.ID, partition.Range, partition.State, size, recordCount,
			partition.WritesPerSecond, partition.ReadsPerSecond, strings.Join(partition.Nodes, ","))
	}
}

func newPartitionListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show each partition's range, state, size, load and nodes",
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

func newPartitionSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split ID",
		Short: "Divide a partition into two",
		Long: "Divide a partition into two of about equal size while it serves, and show the result.\n" +
			"Partitions split by themselves as they grow or get busy, and never merge.",
		Example: "  shredstore partition split 7",
		Args:    cobra.ExactArgs(1),
	}
	var id uint64
	return clusterReport[client.PartitionsResponse]{
		checkUsage: func(arguments []string) (err error) {
			if id, err = strconv.ParseUint(arguments[0], 10, 32); err != nil {
				return newUsageError("%q is not a partition ID; `shredstore partition list` shows them", arguments[0])
			}
			return nil
		},
		fetch: func(cluster *client.Client, _ []string) (client.PartitionsResponse, error) {
			return splitPartition(command.Context(), cluster, uint32(id))
		},
		printText: printPartitions,
	}.attachTo(command)
}

// splitPartition returns the two halves.
func splitPartition(ctx context.Context, cluster *client.Client, id uint32) (client.PartitionsResponse, error) {
	const pollInterval, maxSettlingCount = 100 * time.Millisecond, 30
	settlingCount := 0
	var request *client.SplitRequest
	for ; ; time.Sleep(pollInterval) {
		response, err := cluster.ListPartitions(ctx)
		if err != nil {
			return response, err
		}
		index := slices.IndexFunc(response.Partitions, func(partition client.PartitionStatus) bool { return partition.ID == id })
		if index < 0 {
			return response, fmt.Errorf("partition %d does not exist; `shredstore partition list` shows those that do", id)
		}
		switch parent := response.Partitions[index]; {
		case request == nil:
			request = &client.SplitRequest{ID: id, Generation: parent.Generation}
			if _, err := cluster.SplitPartition(ctx, *request); err != nil {
				return response, err
			}
		case parent.Generation > request.Generation:
			halves := response.Partitions[index:min(index+2, len(response.Partitions))]
			// The child needs a moment to elect its leader.
			if settlingCount++; halves[len(halves)-1].State == client.PartitionHealthy || settlingCount > maxSettlingCount {
				return client.PartitionsResponse{Partitions: halves}, nil
			}
		case parent.State != client.PartitionSplitting:
			return response, fmt.Errorf("partition %d became %s before it split; the split follows once its group has a majority again", id, parent.State)
		}
	}
}
