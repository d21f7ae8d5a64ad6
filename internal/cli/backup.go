package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("backup", "Create, verify, restore and prune data backups",
			newBackupCreateCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newBackupPruneCommand())
	})
}

func describeBackupJob(job client.BackupJob) string {
	progress := job.Progress
	return fmt.Sprintf("%s %s: %s, %d of %d partitions",
		job.Request.Operation, job.ID, cmp.Or(progress.Phase, "waiting"), progress.DonePartitions, progress.TotalPartitions)
}

func runBackupJob(command *cobra.Command, cluster *client.Client, request client.BackupRequest) (client.BackupJob, error) {
	progress := newProgressLine(command)
	defer progress.clear()
	job, err := cluster.RunBackupJob(command.Context(), request, func(job client.BackupJob) { progress.update("%s", describeBackupJob(job)) })
	if err != nil && job.ID != "" && !job.IsFinished {
		err = fmt.Errorf("%w; job %s continues in the cluster, and `shredstore status` shows it", err, job.ID)
	}
	return job, err
}

func printDryRunNotice(output io.Writer, job client.BackupJob) {
	if job.Request.DryRun {
		fmt.Fprintln(output, "Dry run: nothing was changed. A real run would report:")
	}
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create",
		Short:   "Back up what changed since the last backup",
		Example: "  shredstore backup create --json",
		Args:    cobra.NoArgs,
	}
	request := client.BackupRequest{Operation: client.BackupCreate}
	command.Flags().BoolVar(&request.Full, "full", false, "copy everything, sharing no file with earlier backups")
	return clusterReport[client.BackupJob]{
		fetch: func(cluster *client.Client, _ []string) (client.BackupJob, error) {
			return runBackupJob(command, cluster, request)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			fmt.Fprintf(output, "Backup %s is complete: %s written\n", job.ID, formatByteCount(job.Result.WrittenBytes))
		},
	}.attachTo(command)
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the complete backups, oldest first", Example: "  shredstore backup list", Args: cobra.NoArgs}
	return clusterReport[client.BackupsResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.BackupsResponse, error) {
			backups, err := cluster.ListBackups(command.Context())
			return client.BackupsResponse{Backups: backups}, err
		},
		printText: func(output io.Writer, response client.BackupsResponse) {
			fmt.Fprintln(output, "ID\tSTARTED\tTOTAL\tWRITTEN\tSTATE")
			for _, backup := range response.Backups {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", backup.ID, humanize.Time(backup.StartedAt),
					formatByteCount(backup.TotalBytes), formatByteCount(backup.WrittenBytes), cmp.Or(backup.Error, "complete"))
			}
		},
	}.attachTo(command)
}

// backupVerification is the result of `backup verify`.
type backupVerification struct {
	ID            string `json:"id"`
	VerifiedBytes int64  `json:"verified_bytes"`
	*client.DrillCounts
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify [ID]",
		Short:   "Check every file of a backup, by default the newest",
		Example: "  shredstore backup verify 20270108T020000.000Z --decrypt",
		Args:    cobra.MaximumNArgs(1),
	}
	isDrill := command.Flags().Bool("decrypt", false, "also decrypt every object with the current keys: a read-only restore drill")
	partitionLimit := command.Flags().Uint32("partitions", 0, "with --decrypt, decrypt only this many partitions, which are a random sample of users")
	return clusterReport[backupVerification]{
		fetch: func(cluster *client.Client, arguments []string) (verification backupVerification, err error) {
			if verification.ID, err = selectBackup(command, cluster, arguments); err != nil {
				return verification, err
			}
			job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupVerify, BackupID: verification.ID})
			if verification.VerifiedBytes = job.Result.VerifiedBytes; err == nil && *isDrill {
				verification.DrillCounts, err = runDrill(command, cluster, client.DrillRequest{BackupID: verification.ID, MaxPartitions: int(*partitionLimit)})
			}
			return verification, err
		},
		printText: func(output io.Writer, verification backupVerification) {
			fmt.Fprintf(output, "Backup %s is intact: %s checked\n", verification.ID, formatByteCount(verification.VerifiedBytes))
			if counts := verification.DrillCounts; counts != nil {
				fmt.Fprintf(output, "Decrypted %d records (%s) of %d users; %d erased users have no key\n",
					counts.DecryptedRecords, formatByteCount(counts.DecryptedBytes), counts.DecryptedUsers, counts.ErasedUsers)
				if counts.LostUsers > 0 {
					fmt.Fprintf(output, "%d users lost their keys in a recovery of the key service\n", counts.LostUsers)
				}
			}
		},
	}.attachTo(command)
}

// selectBackup returns the backup that arguments name, or else the newest.
func selectBackup(command *cobra.Command, cluster *client.Client, arguments []string) (string, error) {
	if len(arguments) > 0 {
		return arguments[0], nil
	}
	backups, err := cluster.ListBackups(command.Context())
	if len(backups) == 0 {
		return "", cmp.Or(err, fmt.Errorf("the repository holds no backup: %w", client.ErrNotFound))
	}
	return backups[len(backups)-1].ID, nil
}

func runDrill(command *cobra.Command, cluster *client.Client, step client.DrillRequest) (*client.DrillCounts, error) {
	progress := newProgressLine(command)
	defer progress.clear()
	total := &client.DrillCounts{}
	for limit := step.MaxPartitions; ; {
		progress.update("Decrypting; %d partitions done", step.FirstPartition)
		response, err := cluster.RunDrillStep(command.Context(), step)
		total.Add(response.DrillCounts)
		if err != nil || response.NextPartition == response.PartitionCount || response.NextPartition == limit {
			return total, err
		}
		step.FirstPartition, step.MaxPartitions = response.NextPartition, max(0, limit-response.NextPartition)
	}
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore ID {--all | --user ID}",
		Short: "Restore missing objects from a backup",
		Long: "Restore the objects of a backup that are missing now. Objects that the backup lacks are kept, and erased\n" +
			"users stay erased. The backup is verified first: a damaged one changes nothing.",
		Example: "  shredstore backup restore 20270108T020000.000Z --user marek --yes",
		Args:    cobra.ExactArgs(1),
	}
	request, flags := client.BackupRequest{Operation: client.BackupRestore}, command.Flags()
	flags.BoolVar(&request.All, "all", false, "restore every user, and re-create partitions whose replicas are all lost")
	userIDs := flags.StringArray("user", nil, "restore one user")
	flags.BoolVar(&request.Overwrite, "overwrite", false, "also replace objects that exist, losing their newer contents")
	flags.BoolVar(&request.DryRun, "dry-run", false, "verify and count, but change nothing")
	flags.BoolVar(&request.LostOnly, "lost-only", false, "with --all, restore only the lost partitions, and leave the others as they are")
	flags.BoolVar(&request.DiscardMinority, "discard-minority", false, "with --all, also re-create partitions of which only a minority of replicas survives, deleting those")
	isConfirmed := flags.Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.BackupJob]{
		checkUsage: func([]string) error {
			if request.All == (len(*userIDs) > 0) || len(*userIDs) > 1 {
				return newUsageError("give either --all or one --user")
			}
			return nil
		},
		fetch: func(cluster *client.Client, arguments []string) (client.BackupJob, error) {
			request.BackupID, request.User = arguments[0], cmp.Or(*userIDs...)
			if !*isConfirmed && !request.DryRun {
				if err := confirmAction(command, formatRestoreQuestion(request)); err != nil {
					return client.BackupJob{}, err
				}
			}
			return runBackupJob(command, cluster, request)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			printDryRunNotice(output, job)
			fmt.Fprintf(output, "Restored %d objects; skipped %d that exist and %d of erased users\n",
				job.Result.RestoredObjects, job.Result.ExistingObjects, job.Result.ErasedObjects)
			if job.Result.RecreatedPartitions > 0 {
				fmt.Fprintf(output, "Re-created %d lost partitions\n", job.Result.RecreatedPartitions)
			}
		},
	}.attachTo(command)
}

func formatRestoreQuestion(request client.BackupRequest) string {
	question := fmt.Sprintf("Restore %s from backup %s", cmp.Or(request.User, "all users"), request.BackupID)
	if request.Overwrite {
		question += ", replacing newer objects"
	}
	if request.All && !request.LostOnly {
		question += ", bringing back every object that was deleted since"
	}
	if request.DiscardMinority {
		question += ", and DELETE the surviving replicas of partitions without a majority, which may hold newer data"
	}
	return question + "?"
}
