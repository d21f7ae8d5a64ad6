package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/migration"
)

const (
	sourceAccessKeyVariable    = "SHREDSTORE_SOURCE_ACCESS_KEY_ID"
	sourceSecretKeyVariable    = "SHREDSTORE_SOURCE_SECRET_ACCESS_KEY"
	sourceSessionTokenVariable = "SHREDSTORE_SOURCE_SESSION_TOKEN"
	maxMigrationConcurrency    = 4096
)

func init() { registerCommand(newMigrateCommand) }

type migrateOptions struct {
	migration.Config
	idFile                       console.IDFileFlags
	mapPath                      string
	isSync, isCheck, isConfirmed bool
}

func newMigrateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate SOURCE",
		Short: "Split an S3 bucket with a prefix for each user into users",
		Long: "Copy each object PREFIX/ID/NAME of an S3 bucket to the object NAME of the user ID, with its metadata and tags.\n" +
			"SOURCE is s3://BUCKET[/PREFIX]?endpoint=URL[&region=REGION][&server=NAME], and is only read. Its credentials are in\n" +
			sourceAccessKeyVariable + " and " + sourceSecretKeyVariable + ".\n" +
			"Run the command again to resume. Without --sync it never replaces or deletes an object.\n" +
			"It changes nothing more for a user once another client has written to that user.\n" +
			"With --file it visits only the listed users, so several processes can share the work.",
		Example: "  shredstore migrate 's3://app-data/users?endpoint=https://s3.example.com'\n" +
			"  shredstore migrate 's3://app-data/users?endpoint=https://s3.example.com' --sync --file batch-17.txt",
		Args: cobra.ExactArgs(1),
	}
	var options migrateOptions
	options.idFile.Register(command)
	flags := command.Flags()
	flags.StringVar(&options.mapPath, "map", "", "CSV `FILE` with the header source,user that assigns a user ID to each name after the prefix")
	flags.BoolVar(&options.SkipsUnassigned, "skip-unassigned", false, "leave out the names that give no user ID")
	flags.BoolVar(&options.AssumesUnused, "assume-unused", false,
		"state that the app does not use these users yet, to continue after a restore of their partition or a run of release 0.4.0")
	flags.BoolVar(&options.isSync, "sync", false, "also replace objects that differ, and delete those that the source no longer has")
	flags.BoolVar(&options.AllowsEmpty, "allow-empty", false, "let --sync delete all objects of a user for whom the source has no file")
	flags.BoolVar(&options.isCheck, "check", false, "change nothing; fail unless content, metadata and tags are equal on both sides")
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask for confirmation of --sync")
	flags.IntVar(&options.Concurrency, "concurrency", 64, "objects to transfer at a time")
	return clusterReport[migration.Result]{
		checkUsage: func([]string) error {
			if options.isSync && options.isCheck {
				return newUsageError("--sync and --check exclude each other")
			}
			if options.AllowsEmpty && !options.isSync {
				return newUsageError("--allow-empty needs --sync")
			}
			if options.isSync && !options.isConfirmed && options.idFile.IsStandardInput() {
				return newUsageError("--file - consumes standard input, so --sync needs --yes")
			}
			if options.Concurrency < 1 || options.Concurrency > maxMigrationConcurrency {
				return newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, maxMigrationConcurrency)
			}
			return nil
		},
		fetch: func(_ *client.Client, arguments []string) (migration.Result, error) {
			return options.runMigration(command, arguments[0])
		},
		printText: printMigration,
		checkResult: func(result migration.Result) error {
			if result.Problems > 0 {
				return fmt.Errorf("%d objects or users failed or differ; a rerun retries them, and --sync replaces those that differ", result.Problems)
			}
			return nil
		},
	}.attachTo(command)
}

func (o *migrateOptions) runMigration(command *cobra.Command, source string) (result migration.Result, err error) {
	o.Source, o.SourceSessionToken = source, os.Getenv(sourceSessionTokenVariable)
	if o.SourceAccessKeyID, o.SourceSecretKey = os.Getenv(sourceAccessKeyVariable), os.Getenv(sourceSecretKeyVariable); o.SourceAccessKeyID == "" || o.SourceSecretKey == "" {
		return result, fmt.Errorf("%s and %s must be set", sourceAccessKeyVariable, sourceSecretKeyVariable)
	}
	if o.Cluster, err = loadClientConfig(); err != nil {
		return result, err
	}
	if o.mapPath != "" {
		if o.UserIDs, err = readUserMap(o.mapPath); err != nil {
			return result, fmt.Errorf("--map %s: %w", o.mapPath, err)
		}
	}
	if o.idFile != (console.IDFileFlags{}) {
		if o.SelectedUserIDs, err = o.idFile.ReadWithArguments(command, nil); err != nil {
			return result, err
		}
	}
	if o.isCheck {
		o.Mode = migration.ModeCheck
	} else if o.isSync {
		o.Mode = migration.ModeSync
	}
	if o.isSync && !o.isConfirmed {
		users := "the source's users"
		if o.SelectedUserIDs != nil {
			users = summarizeUserIDs(o.SelectedUserIDs)
		}
		if err := confirmAction(command, "Replace or delete the copied objects of "+users+" that differ from the source?"); err != nil {
			return result, err
		}
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	o.ReportProgress = func(current migration.Result) {
		progress.Update("%d users: %d objects copied, %d unchanged", current.Users, current.CopiedObjects, current.UnchangedObjects)
	}
	o.ReportProblem = func(sourceKey string, problem error) {
		progress.Clear()
		fmt.Fprintf(command.ErrOrStderr(), "%q: %v\n", sourceKey, problem)
	}
	return migration.Run(command.Context(), o.Config)
}

func readUserMap(path string) (map[string]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return migration.ReadUserMap(file)
}

func printMigration(output io.Writer, result migration.Result) {
	fmt.Fprintf(output, "users\t%d\n", result.Users)
	fmt.Fprintf(output, "erased users, skipped\t%d\n", result.ErasedUsers)
	fmt.Fprintf(output, "users not from this source, skipped\t%d\n", result.OtherUsers)
	fmt.Fprintf(output, "unassigned names, skipped\t%d\n", result.UnassignedNames)
	fmt.Fprintf(output, "copied objects\t%d (%s)\n", result.CopiedObjects, formatByteCount(result.CopiedBytes))
	fmt.Fprintf(output, "copied without a matching ETag\t%d\n", result.CopiedWithoutETag)
	fmt.Fprintf(output, "unchanged objects\t%d\n", result.UnchangedObjects)
	fmt.Fprintf(output, "deleted objects\t%d\n", result.DeletedObjects)
	fmt.Fprintf(output, "problems\t%d\n", result.Problems)
}
