package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newPartitionReturnedCommand() *cobra.Command {
	return newCommandGroup("returned", "List, recover and discard replicas that came back after their partition was replaced",
		newReturnedListCommand(), newReturnedRecoverCommand(), newReturnedDiscardCommand())
}

func printReturnedReplicas(output io.Writer, response client.ReturnedReplicasResponse) {
	if len(response.Replicas) == 0 {
		fmt.Fprintln(output, "No returned replica is kept")
		return
	}
	fmt.Fprintln(output, "ID\tPARTITION\tRANGE\tLOG INDEX\tSIZE")
	for _, replica := range response.Replicas {
		fmt.Fprintf(output, "%s\t%d\t%s\t%d\t%s\n", replica.ID, replica.Partition, replica.Range, replica.LastIndex, formatByteCount(replica.SizeBytes))
	}
}

func newReturnedListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the returned replicas",
		Long: "Show the replicas whose disks came back after a restore or `partition recover` had replaced their partition.\n" +
			"They may hold the only copy of acknowledged writes, so they are kept until they are discarded.",
		Example: "  shredstore partition returned list",
		Args:    cobra.NoArgs,
	}
	return clusterReport[client.ReturnedReplicasResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.ReturnedReplicasResponse, error) {
			return cluster.ListReturnedReplicas(command.Context())
		},
		printText: printReturnedReplicas,
	}.attachTo(command)
}

func newReturnedRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Repeat the writes and deletions that only the returned replicas have",
		Long: "Repeat the writes and deletions that only the returned replicas have. An object that has been written or\n" +
			"deleted since its partition was replaced stays as it is, and erased users stay erased. The replicas are kept.",
		Example: "  shredstore partition returned recover --yes",
		Args:    cobra.NoArgs,
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.BackupJob]{
		fetch: func(cluster *client.Client, _ []string) (client.BackupJob, error) {
			if !*isConfirmed {
				if err := confirmAction(command, "Repeat the writes and deletions that only the returned replicas have?"); err != nil {
					return client.BackupJob{}, err
				}
			}
			return runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore, FromReturned: true})
		},
		printText: func(output io.Writer, job client.BackupJob) {
			fmt.Fprintf(output, "Recovered %d objects; kept %d that were changed later\n", job.Result.RestoredObjects, job.Result.ExistingObjects)
		},
	}.attachTo(command)
}

func newReturnedDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "discard [ID...]",
		Short:   "Delete returned replicas",
		Long:    "Delete the given returned replicas, or all. What was not recovered from them is lost, and its chunks are freed by the next sweep.",
		Example: "  shredstore partition returned discard --yes",
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.ReturnedReplicasResponse]{
		fetch: func(cluster *client.Client, ids []string) (client.ReturnedReplicasResponse, error) {
			listed, err := cluster.ListReturnedReplicas(command.Context())
			if err == nil {
				ids, err = selectReturnedIDs(listed.Replicas, ids)
			}
			if err != nil || len(ids) == 0 {
				return listed, err
			}
			if !*isConfirmed {
				question := fmt.Sprintf("Delete %d returned replicas? What `partition returned recover` has not recovered is lost for good.", len(ids))
				if err := confirmAction(command, question); err != nil {
					return listed, err
				}
			}
			return cluster.DiscardReturnedReplicas(command.Context(), ids)
		},
		printText: printReturnedReplicas,
	}.attachTo(command)
}

// selectReturnedIDs returns requestedIDs, or the IDs of all replicas if that is empty.
func selectReturnedIDs(replicas []client.ReturnedReplica, requestedIDs []string) (ids []string, _ error) {
	for _, replica := range replicas {
		if len(requestedIDs) == 0 || slices.Contains(requestedIDs, replica.ID) {
			ids = append(ids, replica.ID)
		}
	}
	for _, id := range requestedIDs {
		if !slices.Contains(ids, id) {
			return nil, fmt.Errorf("%q is not a returned replica; `shredstore partition returned list` shows them", id)
		}
	}
	return ids, nil
}
