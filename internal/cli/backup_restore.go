package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore ID {--all | --user ID [--prefix PREFIX] | --file FILE | --range RANGE,...}",
		Short: "Restore missing objects from a backup",
		Long: "Restore the objects of a backup that are missing now. Objects that the backup lacks are kept, and erased\n" +
			"users stay erased. The objects that a damaged file holds are left out, and the command then fails.",
		Example: "  shredstore backup restore 20270108T020000.000Z --user marek --yes",
		Args:    cobra.ExactArgs(1),
	}
	request, flags := client.BackupRequest{Operation: client.BackupRestore}, command.Flags()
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
		checkUsage: func([]string) error {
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
			request.BackupID, request.User = arguments[0], cmp.Or(*userIDs...)
			if flags.Changed("file") {
				if request.Users, err = idFile.ReadWithArguments(command, nil); err != nil {
					return client.BackupJob{}, err
				}
			}
			if request.Overwrite {
				if err := refuseStrippedZeros(command, cluster, &idFile, request.Users); err != nil {
					return client.BackupJob{}, err
				}
			}
			if !*isConfirmed && !request.DryRun {
				if err := confirmAction(command, formatRestoreQuestion(request)); err != nil {
					return client.BackupJob{}, err
				}
			}
			job, err := runBackupJob(command, cluster, request)
			printAddedVersions(command, cluster, &job.Result)
			return job, err
		},
		printText: func(output io.Writer, job client.BackupJob) {
			printDryRunNotice(output, job)
			fmt.Fprintf(output, "Restored %d objects; skipped %d that exist and %d of erased users\n",
				job.Result.RestoredObjects, job.Result.ExistingObjects, job.Result.ErasedObjects)
			if job.Result.RepairedVersions > 0 {
				fmt.Fprintf(output, "Repaired the chunks of %d existing versions\n", job.Result.RepairedVersions)
			}
			if job.Result.RecreatedPartitions > 0 {
				fmt.Fprintf(output, "Re-created %d lost partitions\n", job.Result.RecreatedPartitions)
			}
		},
	}.attachTo(command)
}

func formatRestoreQuestion(request client.BackupRequest) string {
	subject := cmp.Or(request.User, strings.Join(request.Ranges, ","), "all users")
	if len(request.Users) > 0 {
		subject = fmt.Sprintf("%d users", len(request.Users))
	} else if request.Prefix != "" {
		subject = fmt.Sprintf("the objects of %s that start with %q", subject, request.Prefix)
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
