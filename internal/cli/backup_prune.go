package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newBackupPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "prune",
		Short:   "Delete expired backups and the files that no other backup needs",
		Long:    "Delete the backups that are older than the retention that `shredstore policy` shows.\nThe newest backups are always kept: as many as the schedule makes in that time, and at least one.",
		Example: "  shredstore backup prune --dry-run",
		Args:    cobra.NoArgs,
	}
	request := client.BackupRequest{Operation: client.BackupPrune}
	command.Flags().IntVar(&request.KeepLast, "keep-last", 0, "keep this many backups instead, regardless of their age")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "count, but delete nothing")
	isConfirmed := command.Flags().Bool("yes", false, "with --keep-last, do not ask for confirmation")
	return clusterReport[client.BackupJob]{
		checkUsage: func([]string) error {
			if command.Flags().Changed("keep-last") && request.KeepLast < 1 {
				return newUsageError("--keep-last is %d, expected at least 1", request.KeepLast)
			}
			return nil
		},
		fetch: func(cluster *client.Client, _ []string) (client.BackupJob, error) {
			if request.KeepLast > 0 && !request.DryRun && !*isConfirmed {
				if err := confirmPrune(command, cluster, request.KeepLast); err != nil {
					return client.BackupJob{}, err
				}
			}
			return runBackupJob(command, cluster, request)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			printDryRunNotice(output, job)
			fmt.Fprintf(output, "Deleted %d backups and %s of data\n", len(job.Result.DeletedBackups), formatByteCount(job.Result.DeletedBytes))
		},
	}.attachTo(command)
}

// confirmPrune asks even if no backup exceeds keptCount now, because a running
// backup may complete before the prune starts.
func confirmPrune(command *cobra.Command, cluster *client.Client, keptCount int) error {
	backups, err := cluster.ListBackups(command.Context())
	if err != nil {
		return err
	}
	return confirmAction(command, fmt.Sprintf("Keep only the newest %d backups, regardless of the retention? That deletes %s.\n"+
		"It also deletes the restore points before those backups, or in a full repository all but the newest.",
		keptCount, describeDeletedBackups(backups, max(0, len(backups)-keptCount))))
}

// describeDeletedBackups names the oldest deletedCount of the sorted backups.
func describeDeletedBackups(backups []client.Backup, deletedCount int) string {
	description := fmt.Sprintf("%d of the %d existing backups", deletedCount, len(backups))
	if deletedCount > 0 {
		description += fmt.Sprintf(" (%s to %s)", backups[0].ID, backups[deletedCount-1].ID)
	}
	return description
}
