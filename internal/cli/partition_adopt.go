package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newPartitionAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Start the replicas that the key archive cannot prove to be current",
		Long: "After `key-service recover`, start the stopped replicas of the partitions that have no leader yet. Replicas are stopped if the key archive\n" +
			"may lack a restore or `partition recover`, as after --allow-gap or with an archive of release 0.4.0 or earlier.\n" +
			"First start every storage node on the data directory that it used last: of each partition, the latest replicas that are present serve.",
		Example: "  shredstore partition adopt --dry-run",
		Args:    cobra.NoArgs,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "only show the nodes and their stopped replicas")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.AdoptionPlan]{
		fetch: func(cluster *client.Client, _ []string) (client.AdoptionPlan, error) {
			plan, err := cluster.AdoptReplicas(command.Context(), client.AdoptionRequest{})
			if err != nil || *isDryRun || plan.ReplicaCount == 0 {
				return plan, err
			}
			var request client.AdoptionRequest
			for _, node := range plan.Nodes {
				request.Nodes = append(request.Nodes, node.Name)
			}
			if !*isConfirmed {
				question := fmt.Sprintf("Start %d replicas? Confirm that these are all the storage nodes that still exist, each on the data directory that it used last: %s. "+
					"Otherwise users may get earlier contents, and lose later writes.", plan.ReplicaCount, strings.Join(request.Nodes, ", "))
				if err := confirmAction(command, question); err != nil {
					return plan, err
				}
			}
			return cluster.AdoptReplicas(command.Context(), request)
		},
		printText: func(output io.Writer, plan client.AdoptionPlan) {
			if plan.ReplicaCount == 0 {
				fmt.Fprintln(output, "No registered storage node keeps a replica that waits for adoption")
				return
			}
			verb := "Started"
			if *isDryRun {
				verb = "Would start"
			}
			for _, node := range plan.Nodes {
				fmt.Fprintf(output, "%s %d replicas on %s\n", verb, node.ReplicaCount, node.Name)
			}
		},
	}.attachTo(command)
}
