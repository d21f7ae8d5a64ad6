package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/backup"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {ID | latest | --at TIME} {--all | --user ID [--prefix PREFIX] | --file FILE | --range RANGE,...}",
		Short: "Restore missing objects from a backup or a restore point",
		Long: "Restore the objects of a backup that are missing now. Objects that the backup lacks are kept, and erased\n" +
			"users stay erased. The objects that a damaged file holds are left out, and the command then fails.",
		Example: "  shredstore backup restore 20270108T020000.000Z --user marek --yes\n" +
			"  shredstore backup restore --at 2027-01-08T14:30:00Z --all --rollback --dry-run",
		Args: cobra.MaximumNArgs(1),
	}
	request, flags := client.BackupRequest{Operation: client.BackupRestore}, command.Flags()
	moment := flags.String("at", "", "restore from the last restore point before this time, in RFC 3339, or from the latest")
	flags.BoolVar(&request.Rollback, "rollback", false, "also revert overwritten objects and delete newer ones; it first writes a restore point that undoes this")
	flags.BoolVar(&request.All, "all", false, "restore every user, and re-create partitions whose replicas are all lost")
	userIDs := flags.StringArray("user", nil, "restore one user")
	flags.StringVar(&request.Prefix, "prefix", "", "with --user, restore only the objects whose names start with this")
	var idFile console.IDFileFlags
	idFile.Register(command)
	flags.StringSliceVar(&request.Ranges, "range", nil, "restore the ranges of storage IDs that the restore of a damaged backup has named")
	flags.BoolVar(&request.Overwrite, "overwrite", false, "also replace objects that exist, losing their newer contents")
	flags.BoolVar(&request.DryRun, "dry-run", false, "count, but change nothing")
	flags.BoolVar(&request.LostOnly, "lost-only", false, "with --all, restore only the lost partitions, and the lost chunks of the others")
	flags.BoolVar(&request.DiscardMinority, "discard-minority", false, "with --all, also re-create partitions of which only a minority of replicas survives; those become returned replicas")
	isConfirmed := flags.Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.BackupJob]{
		checkUsage: func(arguments []string) error {
			if err := checkRestoreSource(&request, arguments, *moment, flags.Changed("at")); err != nil {
				return err
			}
			selectorCount := len(*userIDs) + min(len(request.Ranges), 1)
			if flags.Changed("file") {
				selectorCount++
			}
			if selectorCount > 1 || request.All == (selectorCount == 1) {
				return newUsageError("give --all, one --user, --file or --range")
			}
			if request.Prefix != "" && len(*userIDs) == 0 {
				return newUsageError("--prefix needs --user")
			}
			return nil
		},
		fetch: func(cluster *client.Client, arguments []string) (_ client.BackupJob, err error) {
			request.User = cmp.Or(*userIDs...)
			if request.BackupID, err = selectRestoreSource(command, cluster, &request, cmp.Or(*moment, cmp.Or(arguments...))); err != nil {
				return client.BackupJob{}, err
			}
			if flags.Changed("file") {
				request.Users, err = idFile.ReadWithArguments(command, nil)
			}
			if err == nil && (request.Overwrite || request.Rollback) {
				err = refuseStrippedZeros(command, cluster, &idFile, request.Users)
			}
			if err == nil && !*isConfirmed && !request.DryRun {
				err = confirmAction(command, formatRestoreQuestion(request))
			}
			if err != nil {
				return client.BackupJob{}, err
			}
			job, err := runBackupJob(command, cluster, request)
			printAddedVersions(command, cluster, &job.Result)
			return job, addUndoID(err, &job)
		},
		printText: func(output io.Writer, job client.BackupJob) {
			printDryRunNotice(output, job)
			printRestoreCounts(output, &job, backup.IsIndirect(cmp.Or(*moment, cmp.Or(flags.Args()...))))
		},
	}.attachTo(command)
}

func checkRestoreSource(request *client.BackupRequest, arguments []string, moment string, hasMoment bool) error {
	if _, err := time.Parse(time.RFC3339, moment); hasMoment && moment != client.LatestBackupID && err != nil {
		return newUsageError("--at is %q, expected latest or a time with its zone, such as 2027-01-08T14:30:00Z", moment)
	}
	if hasMoment == (len(arguments) > 0) {
		return newUsageError("give either an ID or --at")
	}
	if !hasMoment && arguments[0] == "" {
		return newUsageError("the ID is empty")
	}
	if request.Rollback && (request.Prefix != "" || request.LostOnly || request.DiscardMinority) {
		return newUsageError("--rollback excludes --prefix, --lost-only and --discard-minority")
	}
	return nil
}

// selectRestoreSource returns the ID that selector stands for. It prints the period before a selected time whose writes
// the source may lack, and fails if that is too long for a request that replaces objects.
func selectRestoreSource(command *cobra.Command, cluster *client.Client, request *client.BackupRequest, selector string) (string, error) {
	selected, err := resolveBackup(command, cluster, selector)
	if err == nil && (request.Overwrite || request.Rollback) {
		err = backup.CheckSelectionGap(selector, selected)
	}
	if gap := backup.GetSelectionGap(selector, selected); err == nil && gap > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "%s may lack the writes of the %s before %s.\n", selected.ID, gap.Round(time.Millisecond), selector)
	}
	return selected.ID, err
}

func addUndoID(err error, job *client.BackupJob) error {
	switch {
	case err == nil:
	case job.Result.UndoID != "":
		return fmt.Errorf("%w; a rollback to %s undoes what this one has changed", err, job.Result.UndoID)
	case job.Request.Rollback && !job.Request.DryRun && !job.IsFinished:
		return fmt.Errorf("%w; both print the restore point that undoes it, as does its event restore_finished; that of a repeated command does not undo it", err)
	}
	return err
}

// printRestoreCounts names the backup if the command has selected it.
func printRestoreCounts(output io.Writer, job *client.BackupJob, isSelected bool) {
	result := &job.Result
	if isSelected {
		fmt.Fprintf(output, "Source: %s\n", job.Request.BackupID)
	}
	if job.Request.Rollback {
		fmt.Fprintf(output, "Reverted %d objects and deleted %d; kept %d that were changed since the start\n", result.RestoredObjects, result.RemovedObjects, result.ExistingObjects)
	} else {
		fmt.Fprintf(output, "Restored %d objects; skipped %d that exist and %d of erased users\n", result.RestoredObjects, result.ExistingObjects, result.ErasedObjects)
	}
	if result.RepairedVersions > 0 {
		fmt.Fprintf(output, "Repaired %d existing versions\n", result.RepairedVersions)
	}
	if result.RecreatedPartitions > 0 {
		fmt.Fprintf(output, "Re-created %d lost partitions\n", result.RecreatedPartitions)
	}
	printUndoID(output, job)
}

func printUndoID(output io.Writer, job *client.BackupJob) {
	if job.Result.UndoID != "" {
		fmt.Fprintf(output, "To undo this, roll the same users back to %s\n", job.Result.UndoID)
	}
}

func formatRestoreQuestion(request client.BackupRequest) string {
	subject := cmp.Or(request.User, strings.Join(request.Ranges, ","), "all users")
	if len(request.Users) > 0 {
		subject = fmt.Sprintf("%d users", len(request.Users))
	} else if request.Prefix != "" {
		subject = fmt.Sprintf("the objects of %s that start with %q", subject, request.Prefix)
	}
	if request.Rollback {
		return fmt.Sprintf("Roll %s back to %s, reverting every later write and DELETING every newer object?", subject, request.BackupID)
	}
	question := fmt.Sprintf("Restore %s from backup %s", subject, request.BackupID)
	if request.Overwrite {
		question += ", replacing newer objects"
	}
	if request.All && !request.LostOnly {
		question += ", bringing back every object that was deleted since"
	}
	if request.DiscardMinority {
		question += ", and REPLACE the surviving replicas of partitions without a majority, whose newer data remains only in returned replicas"
	}
	if request.All {
		question = "Partitions of which no node has a replica are re-created, without the writes since the backup. " +
			"If those disks are only unmounted, mount them instead.\n" + question
	}
	return question + "?"
}

// printAddedVersions warns of the versions that may have been deleted in a damaged backup. It names a user by the storage ID if the lookup fails.
func printAddedVersions(command *cobra.Command, cluster *client.Client, result *client.BackupResult) {
	if result.AddedVersionCount == 0 {
		return
	}
	fmt.Fprintf(command.ErrOrStderr(), "Warning: %d older versions were added to existing objects. Their users may have deleted some since this backup. The first %d, by user and version ID:\n",
		result.AddedVersionCount, len(result.AddedVersions))
	var storageIDs []string
	for _, version := range result.AddedVersions {
		storageID, _, _ := strings.Cut(version, "/")
		storageIDs = append(storageIDs, storageID)
	}
	owners, _ := cluster.FindOwners(command.Context(), slices.Compact(slices.Sorted(slices.Values(storageIDs))))
	for _, version := range result.AddedVersions {
		storageID, versionID, _ := strings.Cut(version, "/")
		if strings.Trim(versionID, "0") == "" {
			versionID = "null"
		}
		fmt.Fprintf(command.ErrOrStderr(), "  %s %s\n", cmp.Or(owners[storageID], storageID), versionID)
	}
}
