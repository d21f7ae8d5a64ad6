package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() { registerCommand(newEraseCommand) }

type eraseOptions struct {
	idFile                                    console.IDFileFlags
	isDryRun, isConfirmed, shouldWait, isJSON bool
	delay                                     time.Duration
	reference                                 string
	includesUnknown, suspends                 bool
}

func newEraseCommand() *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase {ID... | --file FILE}",
		Short: "Irreversibly erase users",
		Long: `Destroy the users' keys, which makes every replica, version and backup of their
data unreadable. This cannot be undone, and an erased ID can never be created again.

With --after, or under the cluster's minimum delay or a legal hold, the users stay usable
until their erasure starts, and 'shredstore erasure cancel' can drop it. A later request
can bring an erasure forward, but not postpone it. With --suspend, every S3 request for
the users is refused while they wait; their objects stay.

All IDs are validated and checked against the cluster before the first request.
Rerunning the command is safe.`,
		Example: `  shredstore erase halina --wait
  shredstore erase halina --after 30d --suspend --reference TICKET-4711
  shredstore erase --file closed.csv --column user_id --dry-run`,
		RunE: options.runErase,
	}
	options.idFile.Register(command)
	flags := command.Flags()
	flags.DurationVar(&options.delay, "after", 0, "start the erasures after this `DURATION`, such as 30d")
	flags.BoolVar(&options.suspends, "suspend", false, "with --after, refuse every S3 request for the users until their erasure starts or is cancelled")
	addReferenceFlag(command, &options.reference)
	console.AllowEmptyValue(command, "reference")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check and show the IDs, and change nothing")
	flags.BoolVar(&options.includesUnknown, "include-unknown", false, "accept IDs that were never a user, and block them for good")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	flags.BoolVar(&options.shouldWait, "wait", false, "return only when every receipt has been issued")
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	return command
}

func (o *eraseOptions) runErase(command *cobra.Command, arguments []string) error {
	if o.idFile.IsStandardInput() && !o.isConfirmed && !o.isDryRun {
		return newUsageError("--file - consumes standard input, so it needs --yes or --dry-run")
	}
	if o.delay < 0 || len(o.reference) > client.MaxReferenceBytes {
		return newUsageError("--after is negative, or --reference exceeds %d bytes", client.MaxReferenceBytes)
	}
	if o.suspends && o.delay == 0 {
		return newUsageError("--suspend needs --after; without a delay the erasure starts at once and cannot be undone")
	}
	userIDs, err := o.idFile.ReadWithArguments(command, arguments)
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
	if err := refuseStrippedZeros(command, cluster, &o.idFile, userIDs); err != nil {
		return err
	}
	if !o.includesUnknown {
		if err := refuseUnknownUsers(command, cluster, userIDs); err != nil {
			return err
		}
	}
	if o.isDryRun {
		return o.printDryRun(command, userIDs)
	}
	if !o.isConfirmed {
		question := fmt.Sprintf("Erase %s? This cannot be undone.", summarizeUserIDs(userIDs))
		if o.delay > 0 {
			question = fmt.Sprintf("Erase %s%s? Until then it can be cancelled.", summarizeUserIDs(userIDs), o.describeDelay())
		}
		if err := confirmAction(command, question); err != nil {
			return err
		}
	}
	request := client.ErasuresRequest{Users: userIDs, Reference: o.reference, Suspend: o.suspends, Delay: o.delay}
	erasures, err := requestErasures(command, cluster, request)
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
	fmt.Fprintf(command.OutOrStdout(), "Would erase %s%s. Nothing was changed.\n", summarizeUserIDs(userIDs), o.describeDelay())
	return nil
}

func (o *eraseOptions) describeDelay() string {
	if o.delay == 0 {
		return ""
	}
	if o.suspends {
		return " in " + console.FormatDuration(o.delay) + ", and suspend access now"
	}
	return " in " + console.FormatDuration(o.delay)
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

func requestErasures(command *cobra.Command, cluster *client.Client, request client.ErasuresRequest) ([]client.Erasure, error) {
	progress, userIDs := console.NewProgressLine(command), request.Users
	defer progress.Clear()
	erasures := make([]client.Erasure, 0, len(userIDs))
	for batchCount := client.MaxBatchUsers; len(erasures) < len(userIDs); {
		request.Users = userIDs[len(erasures):min(len(erasures)+batchCount, len(userIDs))]
		accepted, err := cluster.ScheduleErasures(command.Context(), request)
		// A batch beyond the daily quota is refused whole. Smaller ones use the rest, so that the next day's run advances.
		if errors.Is(err, client.ErrQuota) && len(request.Users) > 1 {
			batchCount = len(request.Users) / 2
			continue
		}
		if errors.Is(err, client.ErrOutcomeUnknown) {
			err = fmt.Errorf("%w. These users may be erased; `shredstore erasure list` with the same IDs shows their state", err)
		}
		if err != nil {
			return nil, newBatchError(err, len(erasures), len(request.Users), len(userIDs))
		}
		erasures = append(erasures, accepted...)
		progress.Update("Requested %d of %d erasures", len(erasures), len(userIDs))
	}
	return erasures, nil
}

// waitForErasures returns once it has set the state of all erasures to complete.
func waitForErasures(command *cobra.Command, cluster *client.Client, erasures []client.Erasure) error {
	if slices.ContainsFunc(erasures, func(erasure client.Erasure) bool { return !erasure.State.HasStarted() }) {
		fmt.Fprintln(command.ErrOrStderr(), "Waiting for erasures that are scheduled or held. An interruption does not cancel them.")
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	completeCount := 0
	for batch := range slices.Chunk(erasures, client.MaxBatchReceipts) {
		progress.Update("Issued %d of %d receipts", completeCount, len(erasures))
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
	stateCounts, unknownCount, suspendedCount := map[client.ErasureState]int{}, 0, 0
	var lastDueAt time.Time
	for _, erasure := range erasures {
		note := ""
		if !erasure.State.HasStarted() && !erasure.DueAt.IsZero() {
			if note = ", due " + formatTime(erasure.DueAt); erasure.DueAt.After(lastDueAt) {
				lastDueAt = erasure.DueAt
			}
		}
		if erasure.IsSuspended {
			note += ", suspended"
			suspendedCount++
		}
		if !erasure.Existed {
			if unknownCount++; erasure.State.HasStarted() {
				note += " (no such user existed; the ID can no longer be created)"
			} else {
				note += " (no such user exists; the ID cannot be created meanwhile)"
			}
		}
		if stateCounts[erasure.State]++; len(erasures) <= maxPrintedUsers {
			fmt.Fprintf(output, "%s: erasure %s%s\n", erasure.User, erasure.State, note)
		}
	}
	if len(erasures) <= maxPrintedUsers {
		return
	}
	fmt.Fprintf(output, "%d erasures: %d complete, %d pending", len(erasures), stateCounts[client.ErasureComplete], stateCounts[client.ErasurePending])
	if !lastDueAt.IsZero() {
		fmt.Fprintf(output, ", %d scheduled, %d held, all due by %s", stateCounts[client.ErasureScheduled], stateCounts[client.ErasureHeld], formatTime(lastDueAt))
	}
	if suspendedCount > 0 {
		fmt.Fprintf(output, ", %d suspended", suspendedCount)
	}
	fmt.Fprintf(output, "; %d of the users never existed\n", unknownCount)
}
