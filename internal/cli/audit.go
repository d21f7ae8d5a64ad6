package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/evidence/audit"
)

func init() { registerCommand(newAuditCommand) }

func newAuditCommand() *cobra.Command {
	var sources audit.Sources
	var userArguments []string
	var isJSON bool
	command := &cobra.Command{
		Use:   "audit --user ID... PATH...",
		Short: "Attempt to recover users from files, offline",
		Long: "Attempt to recover each user from any mix of data directories, logs, backup repositories and seal\n" +
			"directories. Tombstones and fences are ignored, so this tests the cryptography alone. It modifies\n" +
			"nothing and prints no key or plaintext. The exit status is 1 if a verdict is inconclusive.\n\n" +
			"Use it on test and staging clusters only: production seal stores must never be copied or brought together.",
		Example: "  shredstore audit --user halina --user marek ./cluster ./old-copy ./seal-stores",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if len(userArguments) == 0 {
				return newUsageError("expected at least one --user")
			}
			userIDs, err := new(console.IDFileFlags).ReadWithArguments(command, userArguments)
			if err != nil {
				return err
			}
			progress := console.NewProgressLine(command)
			sources.Paths, sources.ReportProgress = paths, progress.Update
			report, err := audit.Run(command.Context(), sources, userIDs)
			progress.Clear()
			if err != nil {
				return err
			}
			if isJSON {
				err = printJSON(command, report)
			} else {
				printAuditReport(command.OutOrStdout(), report)
			}
			isInconclusive := func(user audit.UserReport) bool { return user.Verdict == audit.VerdictInconclusive }
			if err == nil && slices.ContainsFunc(report.Users, isInconclusive) {
				err = errors.New("the files do not prove a verdict for every user")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&userArguments, "user", nil, "`ID` of a user to recover; repeat it for several users")
	flags.StringArrayVar(&sources.TPMPaths, "tpm", nil, "also read the seal store in this TPM `DEVICE`; repeatable")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func printAuditReport(output io.Writer, report audit.Report) {
	fmt.Fprintf(output, "%d seal stores opened %d of %d roots, which yield the keys of %d users.\n",
		report.SealStoresFound, report.RootsRecovered, report.EpochsFound, report.UserKeysRecovered)
	for _, user := range report.Users {
		detail := user.Reason
		switch user.Verdict {
		case audit.VerdictRecovered:
			detail = fmt.Sprintf("key unwrapped; decrypted %d of %d objects found", user.ObjectsDecrypted, user.ObjectsFound)
		case audit.VerdictErased:
			detail = fmt.Sprintf("no root opens the wrapped key; decrypted 0 of %d objects found", user.ObjectsFound)
		}
		fmt.Fprintf(output, "%s: %s (%s)\n", user.User, user.Verdict, detail)
	}
	for _, path := range report.DamagedFiles {
		fmt.Fprintf(output, "Damaged, and read only in part: %s\n", path)
	}
}
