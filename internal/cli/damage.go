package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("damage", "Find and delete objects that are damaged on every replica", newDamageListCommand(), newDamageDeleteCommand())
	})
}

func newDamageListCommand() *cobra.Command {
	var idFile console.IDFileFlags
	command := &cobra.Command{
		Use:   "list [ID... | --file FILE]",
		Short: "List the objects that cannot be read",
		Long: "Read every record and chunk of the given users. Without users, read every record, and list the chunks\n" +
			"that a read or a scrub has found damaged. Damage that a replica can repair is repaired and not listed.\n" +
			"The command fails if an object is damaged or a user could not be checked.",
		Example: "  shredstore damage list\n  shredstore damage list halina --json",
	}
	idFile.Register(command)
	return clusterReport[client.DamageReport]{
		fetch: func(cluster *client.Client, arguments []string) (_ client.DamageReport, err error) {
			var userIDs []string
			if len(arguments) > 0 || command.Flags().Changed("file") {
				if userIDs, err = idFile.ReadWithArguments(command, arguments); err != nil {
					return client.DamageReport{}, err
				}
			}
			if len(userIDs) == 0 {
				fmt.Fprintln(command.ErrOrStderr(), "Without user IDs, chunks are looked up but not read, so only the damage that a read or a scrub has found is listed.")
			}
			return checkForDamage(command, cluster, userIDs)
		},
		printText: printDamageReport,
		checkResult: func(report client.DamageReport) error {
			if len(report.Damaged)+len(report.Unchecked) == 0 {
				return nil
			}
			return fmt.Errorf("%d objects are damaged, and %d users could not be checked", len(report.Damaged), len(report.Unchecked))
		},
	}.attachTo(command)
}

// checkForDamage checks all users if userIDs is empty.
func checkForDamage(command *cobra.Command, cluster *client.Client, userIDs []string) (client.DamageReport, error) {
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	report := client.DamageReport{Damaged: []client.DamagedObject{}, Unchecked: []client.UncheckedUser{}}
	for cursor := ""; ; {
		batch := userIDs[:min(len(userIDs), client.MaxDamageCheckUsers)]
		step, err := cluster.CheckForDamage(command.Context(), client.DamageCheckRequest{Users: batch, Cursor: cursor})
		if err != nil {
			return report, fmt.Errorf("stopped after %d users, with %d damaged objects: %w", report.CheckedUserCount, len(report.Damaged), err)
		}
		report.Add(step)
		progress.Update("Checked %d users, found %d damaged objects", report.CheckedUserCount, len(report.Damaged))
		if userIDs, cursor = userIDs[len(batch):], step.Cursor; len(userIDs) == 0 && cursor == "" {
			return report, nil
		}
	}
}

func printDamageReport(output io.Writer, report client.DamageReport) {
	if len(report.Damaged) > 0 {
		fmt.Fprintln(output, "USER\tKEY\tVERSION\tHELD COPY\tOBJECT ID")
	}
	for _, object := range report.Damaged {
		key := "unknown"
		if object.Key != "" {
			key = strconv.Quote(object.Key)
		} else if strings.Trim(object.ObjectID, "0") == "" {
			key = "unknown objects or settings in a damaged backup"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", object.User, key, cmp.Or(object.VersionID, "-"), formatYesNo(object.IsHeld), object.ObjectID)
	}
	for _, user := range report.Unchecked {
		fmt.Fprintf(output, "%s could not be checked: %s\n", user.User, user.Error)
	}
	fmt.Fprintf(output, "Checked %d users: %d damaged objects\n", report.CheckedUserCount, len(report.Damaged))
}
