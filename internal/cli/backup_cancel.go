package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newBackupCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel [JOB]",
		Short: "End a backup job, by default the only unfinished one",
		Long: "End a running or waiting job, which `shredstore status` lists. What it has done stays: the next backup\n" +
			"continues a canceled one, and a canceled restore can be run again.",
		Example: "  shredstore backup cancel",
		Args:    cobra.MaximumNArgs(1),
	}
	return clusterReport[client.BackupJob]{
		fetch: func(cluster *client.Client, arguments []string) (client.BackupJob, error) {
			if len(arguments) > 0 {
				return cluster.CancelBackupJob(command.Context(), arguments[0])
			}
			status, err := cluster.GetStatus(command.Context())
			if jobs := status.Backup.Jobs; len(jobs) != 1 {
				return client.BackupJob{}, cmp.Or(err, fmt.Errorf("%d jobs are unfinished, expected 1; name one that `shredstore status` lists", len(jobs)))
			}
			return cluster.CancelBackupJob(command.Context(), status.Backup.Jobs[0].ID)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			fmt.Fprintf(output, "The %s job %s has ended: %s\n", job.Request.Operation, job.ID, cmp.Or(job.Error, "it had already succeeded"))
			printUndoID(output, &job)
		},
	}.attachTo(command)
}
