package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() { registerCommand(newEraseCommand) }

type eraseOptions struct {
	idFile                                    idFileFlags
	isDryRun, isConfirmed, shouldWait, isJSON bool
	includesUnknown                           bool
}

func newEraseCommand() *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase {ID... | --file FILE}",
		Short: "Irreversibly erase users",
		Long: `Destroy the users' keys, which makes every replica, version and backup of their
data unreadable. This cannot be undone, and an erased ID can never be created again.

All IDs are validated and checked against the cluster before the first request.
Rerunning the command is safe.`,
		Example: `  shredstore erase halina --wait
  shredstore erase --file closed.csv --column user_id --dry-run`,
		RunE: options.runErase,
	}
	options.idFile.register(command)
	flags := command.Flags()
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check and show the IDs, and change nothing")
	flags.BoolVar(&options.includesUnknown, "include-unknown", false, "accept IDs that were never a user, and block them for good")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	flags.BoolVar(&options.shouldWait, "wait", false, "return only when every receipt has been issued")
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	return command
}

func (o *eraseOptions) runErase(command *cobra.Command, arguments []string) error {
	if o.idFile.isStandardInput() && !o.isConfirmed && !o.isDryRun {
		return newUsageError("--file - consumes standard input, so it needs --yes or --dry-run")
	}
	userIDs, err := o.idFile.readWithArguments(command, arguments)
	if err != nil {
		return err
	}
	if o.isDryRun && o.includesUnknown {
		return o.printDryRun(command, userIDs)
	}
	cluster, err := newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if !o.includesUnknown {
		if err := refuseUnknownUsers(command, cluster, userIDs); err != nil {
			return err
		}
	}
	if o.isDryRun {
		return o.printDryRun(command, userIDs)
	}
	if !o.isConfirmed {
		if err := confirmAction(command, fmt.Sprintf("Erase %s? This cannot be undone.", summarizeUserIDs(userIDs))); err != nil {
			return err
		}
	}
	erasures, err := requestErasures(command, cluster, userIDs)
	if err != nil {
		return err
	}
	if o.shouldWait {
		if err := waitForErasures(command, cluster, erasures); err != nil {
			return fmt.Errorf("all requests are durable, but waiting for their receipts failed: %w", err)
		}
	}
	if o.isJSON {
		return printJSON(command, client.ErasuresResponse{Erasures: erasures})
	}
	printErasures(command.OutOrStdout(), erasures)
	return nil
}

func (o *eraseOptions) printDryRun(command *cobra.Command, userIDs []string) error {
	if o.isJSON {
		return printJSON(command, map[string]any{"dry_run": true, "users": userIDs})
	}
	fmt.Fprintf(command.OutOrStdout(), "Would erase %s. Nothing was changed.\n", summarizeUserIDs(userIDs))
	return nil
}

// summarizeUserIDs returns the count and the IDs, or the first and last of many.
func summarizeUserIDs(userIDs []string) string {
	const edgeCount = 3
	if len(userIDs) == 1 {
		return "1 user (" + userIDs[0] + ")"
	}
	shown := userIDs
	if len(userIDs) > maxPrintedUsers {
		shown = slices.Concat(userIDs[:edgeCount], []string{"..."}, userIDs[len(userIDs)-edgeCount:])
	}
	return fmt.Sprintf("%d users (%s)", len(userIDs), strings.Join(shown, ", "))
}

func requestErasures(command *cobra.Command, cluster *client.Client, userIDs []string) ([]client.Erasure, error) {
	progress := newProgressLine(command)
	defer progress.clear()
	erasures := make([]client.Erasure, 0, len(userIDs))
	for batch := range slices.Chunk(userIDs, client.MaxBatchUsers) {
		accepted, err := cluster.RequestErasures(command.Context(), batch...)
		if err != nil {
			return nil, fmt.Errorf("stopped after %d of %d erasure requests (rerunning is safe): %w", len(erasures), len(userIDs), err)
		}
		erasures = append(erasures, accepted...)
		progress.update("Requested %d of %d erasures", len(erasures), len(userIDs))
	}
	return erasures, nil
}

// waitForErasures returns once it has set the state of all erasures to complete.
func waitForErasures(command *cobra.Command, cluster *client.Client, erasures []client.Erasure) error {
	progress := newProgressLine(command)
	defer progress.clear()
	completeCount := 0
	for batch := range slices.Chunk(erasures, client.MaxBatchReceipts) {
		progress.update("Issued %d of %d receipts", completeCount, len(erasures))
		request := client.ReceiptsRequest{StatesOnly: true}
		for _, erasure := range batch {
			if erasure.State != client.ErasureComplete {
				request.Users = append(request.Users, erasure.User)
			}
		}
		if _, err := cluster.WaitForErasures(command.Context(), request); err != nil {
			return err
		}
		for index := range batch {
			batch[index].State = client.ErasureComplete
		}
		completeCount += len(batch)
	}
	return nil
}

func printErasures(output io.Writer, erasures []client.Erasure) {
	pendingCount, unknownCount := 0, 0
	for _, erasure := range erasures {
		note := ""
		if !erasure.Existed {
			unknownCount++
			note = " (no such user existed; the ID can no longer be created)"
		}
		if erasure.State != client.ErasureComplete {
			pendingCount++
		}
		if len(erasures) <= maxPrintedUsers {
			fmt.Fprintf(output, "%s: erasure %s%s\n", erasure.User, erasure.State, note)
		}
	}
	if len(erasures) > maxPrintedUsers {
		fmt.Fprintf(output, "%d erasures: %d complete, %d pending; %d of the users never existed\n",
			len(erasures), len(erasures)-pendingCount, pendingCount, unknownCount)
	}
}
