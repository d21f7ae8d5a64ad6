package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("backup", "Create, verify, restore and prune data backups",
			newBackupCreateCommand(), newBackupListCommand(), newBackupPointsCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(),
			newBackupPruneCommand(), newBackupCancelCommand())
	})
}

func describeBackupJob(job client.BackupJob) string {
	progress, state := job.Progress, "waiting"
	if progress.Phase != "" {
		state = fmt.Sprintf("%s, %d%% of users done, %s transferred", progress.Phase, progress.Percent, formatByteCount(progress.TransferredBytes))
	}
	if progress.IsStarting {
		state += "; not started in every partition, so it may still undo new writes"
	}
	if job.Result.UndoID != "" {
		state += "; a rollback to " + job.Result.UndoID + " undoes it"
	}
	return fmt.Sprintf("%s %s: %s", job.Request.Operation, job.ID, state)
}

func runBackupJob(command *cobra.Command, cluster *client.Client, request client.BackupRequest) (client.BackupJob, error) {
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	if request.Operation == client.BackupRestore {
		progress.Update("restore: not begun; waiting until the cluster accepts the job")
	}
	var hasPrintedUndoID bool
	job, err := cluster.RunBackupJob(command.Context(), request, func(job client.BackupJob) {
		if job.Result.UndoID != "" && !hasPrintedUndoID {
			progress.Clear()
			printUndoID(command.ErrOrStderr(), &job)
			hasPrintedUndoID = true
		}
		progress.Update("%s", describeBackupJob(job))
	})
	switch {
	case err == nil || job.ID == "" || job.IsFinished:
	case errors.Is(err, client.ErrNotFound):
		err = fmt.Errorf("%w; the cluster no longer knows job %s, as after `key-service recover`; run the command again", err, job.ID)
	default:
		err = fmt.Errorf("%w; job %s continues in the cluster; `shredstore status` shows it, and `shredstore backup cancel` ends it", err, job.ID)
	}
	if files := job.Result.DamagedFiles; err == nil && len(files) > 0 {
		progress.Clear()
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the repository had damaged or missing files: %s\n", strings.Join(files, ", "))
	}
	if partial := job.Result.Partial; partial != nil && request.Operation == client.BackupRestore {
		progress.Clear()
		fmt.Fprintf(command.ErrOrStderr(), "Warning: backup %s is partial: %s\n", request.BackupID, partial)
	}
	if count := job.Result.DamagedObjects; err == nil && count > 0 && !hasNewOmissions(job) {
		progress.Clear()
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %d objects were left out, because no replica has an intact copy\n", count)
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
	command.Flags().BoolVar(&request.Full, "full", false, "write every record again, and read back every blob that earlier backups hold")
	return clusterReport[client.BackupJob]{
		fetch: func(cluster *client.Client, _ []string) (client.BackupJob, error) {
			return runBackupJob(command, cluster, request)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			state := "complete"
			if job.Result.DamagedObjects > 0 {
				state = "incomplete"
			}
			fmt.Fprintf(output, "Backup %s is %s: %s written\n", job.ID, state, formatByteCount(job.Result.WrittenBytes))
		},
		checkResult: checkOmittedObjects,
	}.attachTo(command)
}

// hasNewOmissions reports whether job is the first backup that lacks some object.
func hasNewOmissions(job client.BackupJob) bool {
	return job.Request.Operation == client.BackupCreate && job.Result.DamagedObjects > job.Result.PreviouslyOmittedObjects
}

// checkOmittedObjects fails for the first backup that lacks an object. Its job succeeds, because an earlier retry could not do better.
func checkOmittedObjects(job client.BackupJob) error {
	if hasNewOmissions(job) {
		return fmt.Errorf("backup %s lacks %d objects of which no replica has an intact copy, and holds all others; `shredstore damage list` names them",
			job.ID, job.Result.DamagedObjects)
	}
	return nil
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the backups, oldest first", Example: "  shredstore backup list", Args: cobra.NoArgs}
	return clusterReport[client.BackupsResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.BackupsResponse, error) {
			backups, err := cluster.ListBackups(command.Context())
			return client.BackupsResponse{Backups: backups}, err
		},
		printText: func(output io.Writer, response client.BackupsResponse) {
			fmt.Fprintln(output, "ID\tSTARTED\tTOTAL\tWRITTEN\tSTATE")
			for _, backup := range response.Backups {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", backup.ID, humanize.Time(backup.StartedAt),
					formatByteCount(backup.TotalBytes), formatByteCount(backup.WrittenBytes), describeBackupState(backup))
			}
		},
	}.attachTo(command)
}

func describeBackupState(backup client.Backup) string {
	switch {
	case backup.Error != "":
		return backup.Error
	case backup.Partial != nil:
		return "partial: " + backup.Partial.String()
	case backup.DamagedObjects > 0:
		return fmt.Sprintf("incomplete: lacks %d damaged objects", backup.DamagedObjects)
	case !backup.IsAuthenticated:
		return "complete, not authenticated"
	default:
		return "complete"
	}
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
	isRolling := command.Flags().Bool("rolling", false, "check the next part of all backups, within the policy's --backup-verify-bytes, as the schedule does")
	return clusterReport[backupVerification]{
		checkUsage: func(arguments []string) error {
			if *isRolling && (*isDrill || len(arguments) > 0) {
				return newUsageError("--rolling takes neither an ID nor --decrypt")
			}
			return nil
		},
		fetch: func(cluster *client.Client, arguments []string) (verification backupVerification, err error) {
			if *isRolling {
				job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupVerify, Rolling: true})
				return backupVerification{VerifiedBytes: job.Result.VerifiedBytes}, err
			}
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
			if *isRolling {
				fmt.Fprintf(output, "The next part of the backups is intact: %s checked\n", formatByteCount(verification.VerifiedBytes))
				return
			}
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
		selected, err := resolveBackup(command, cluster, arguments[0])
		return selected.ID, err
	}
	backups, err := cluster.ListBackups(command.Context())
	if len(backups) == 0 {
		return "", cmp.Or(err, fmt.Errorf("the repository holds no backup: %w", client.ErrNotFound))
	}
	return backups[len(backups)-1].ID, nil
}

// resolveBackup returns the backup that selector stands for, so that a question and every later step concern the same one.
// If selector is an ID, the result has only that.
func resolveBackup(command *cobra.Command, cluster *client.Client, selector string) (client.Backup, error) {
	if !backup.IsIndirect(selector) {
		return client.Backup{ID: selector}, nil
	}
	return cluster.SelectBackup(command.Context(), selector)
}

func newBackupPointsCommand() *cobra.Command {
	command := &cobra.Command{Use: "points", Short: "List the restore points, oldest first", Example: "  shredstore backup points", Args: cobra.NoArgs}
	return clusterReport[client.RestorePointsResponse]{
		fetch: func(cluster *client.Client, _ []string) (client.RestorePointsResponse, error) {
			ids, err := cluster.ListRestorePoints(command.Context())
			return client.RestorePointsResponse{IDs: ids}, err
		},
		printText: func(output io.Writer, response client.RestorePointsResponse) {
			for _, id := range response.IDs {
				fmt.Fprintln(output, id)
			}
		},
	}.attachTo(command)
}

func runDrill(command *cobra.Command, cluster *client.Client, step client.DrillRequest) (*client.DrillCounts, error) {
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	total := &client.DrillCounts{}
	for limit := step.MaxPartitions; ; {
		progress.Update("Decrypting; %d partitions done", step.FirstPartition)
		response, err := cluster.RunDrillStep(command.Context(), step)
		total.Add(response.DrillCounts)
		if err != nil || response.NextPartition == response.PartitionCount || response.NextPartition == limit {
			return total, err
		}
		step.FirstPartition, step.MaxPartitions = response.NextPartition, max(0, limit-response.NextPartition)
	}
}
