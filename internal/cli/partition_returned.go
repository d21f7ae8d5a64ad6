package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/backup"
)

func newPartitionReturnedCommand() *cobra.Command {
	return newCommandGroup("returned", "List, recover, export and discard replicas that came back after their partition was replaced",
		newReturnedListCommand(), newReturnedRecoverCommand(), newReturnedExportCommand(), newReturnedDiscardCommand())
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
			job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore, FromReturned: true})
			if err != nil && len(job.Result.LeftSpans) > 0 {
				err = fmt.Errorf("%w; `shredstore partition returned export` saves what is left", err)
			}
			return job, err
		},
		printText: func(output io.Writer, job client.BackupJob) {
			fmt.Fprintf(output, "Recovered %d objects; kept %d that were changed later\n", job.Result.RestoredObjects, job.Result.ExistingObjects)
		},
	}.attachTo(command)
}

func newReturnedDiscardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "discard [ID...]",
		Short: "Delete returned replicas",
		Long: "Delete the given returned replicas, or all. The command first compares the returned replicas with the cluster, and\n" +
			"deletes nothing while they have anything that `partition returned recover` has not recovered.",
		Example: "  shredstore partition returned discard --missing --yes",
	}
	var request client.DiscardReturnedRequest
	command.Flags().BoolVar(&request.Force, "force", false, "delete the replicas even if that loses objects")
	command.Flags().BoolVar(&request.Missing, "missing", false, "also give up the lost replicas that have not returned, so that sweeps free their chunks")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.ReturnedReplicasResponse]{
		fetch: func(cluster *client.Client, ids []string) (client.ReturnedReplicasResponse, error) {
			listed, err := cluster.ListReturnedReplicas(command.Context())
			if err == nil {
				request.IDs, err = selectReturnedIDs(listed.Replicas, ids)
			}
			if err != nil || (len(request.IDs) == 0 && !request.Missing) {
				return listed, err
			}
			var comparison client.BackupJob
			if len(request.IDs) > 0 {
				if comparison, err = compareReturnedReplicas(command, cluster, request.Force); err != nil {
					return listed, err
				}
			}
			question := fmt.Sprintf("Delete %d returned replicas?", len(request.IDs))
			if request.Missing {
				question += " The photos that only a disk which returns later refers to are then lost for good."
			}
			if !*isConfirmed {
				if err := confirmAction(command, question); err != nil {
					return listed, err
				}
			}
			if err := recordLostChanges(command, cluster, &comparison.Result, request.IDs); err != nil {
				return listed, err
			}
			request.ComparisonJobID = comparison.ID
			return cluster.DiscardReturnedReplicas(command.Context(), request)
		},
		printText: printReturnedReplicas,
	}.attachTo(command)
}

// compareReturnedReplicas returns a dry run of `partition returned recover`. What
// a discard would lose is an error, or with isForced a warning.
func compareReturnedReplicas(command *cobra.Command, cluster *client.Client, isForced bool) (client.BackupJob, error) {
	job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore, FromReturned: true, DryRun: true})
	if count := job.Result.RestoredObjects; err == nil && count > 0 {
		err = fmt.Errorf("the returned replicas have changes of %d objects that the cluster lacks", count)
	}
	if err != nil && !isForced {
		return job, fmt.Errorf("nothing was discarded: %w; run `shredstore partition returned recover`, or accept the loss with --force", err)
	} else if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s\n", err)
	}
	return job, nil
}

// recordLostChanges tells the partitions which changes a discard of the replicas with ids loses, if comparison has found any.
// The controller would do so too, unless it is of release 0.6.0, but could show no progress.
func recordLostChanges(command *cobra.Command, cluster *client.Client, comparison *client.BackupResult, ids []string) error {
	if !backup.HasLostChanges(comparison) {
		return nil
	}
	job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore, FromReturned: true, DryRun: true, DiscardedIDs: ids})
	if err != nil && !job.Result.HasComparedAll {
		return fmt.Errorf("nothing was discarded: %w; run the command again", err)
	}
	return nil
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
