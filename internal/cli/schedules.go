package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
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

// scheduleOptions are the flags that the commands on schedules and holds share.
type scheduleOptions struct {
	idFile    console.IDFileFlags
	reference string
	isJSON    bool
}

// scheduleVisitor receives one page of results.
type scheduleVisitor = func([]client.Schedule) error

func (o *scheduleOptions) register(command *cobra.Command, takesReference bool) {
	o.idFile.Register(command)
	command.Flags().BoolVar(&o.isJSON, "json", false, "print the result as JSON")
	if takesReference {
		addReferenceFlag(command, &o.reference)
	}
}

func addReferenceFlag(command *cobra.Command, reference *string) {
	command.Flags().StringVar(reference, "reference", "", "`TEXT` for the event log, such as a ticket number; it is erased with the user")
}

// visitBatches calls fetch for each batch of userIDs, and passes the results to visit.
func visitBatches(command *cobra.Command, userIDs []string, fetch func(batch []string) ([]client.Schedule, error), visit scheduleVisitor) error {
	progress, doneCount := console.NewProgressLine(command), 0
	defer progress.Clear()
	for batch := range slices.Chunk(userIDs, client.MaxBatchUsers) {
		schedules, err := fetch(batch)
		if err != nil {
			return newBatchError(err, doneCount, len(batch), len(userIDs))
		}
		progress.Clear()
		if err := visit(schedules); err != nil {
			return err
		}
		doneCount += len(batch)
		progress.Update("Finished %d of %d users", doneCount, len(userIDs))
	}
	return nil
}

// newBatchError describes a command that has finished doneCount of totalCount users, and failed for the next batchCount.
func newBatchError(err error, doneCount, batchCount, totalCount int) error {
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("stopped after %d of %d users (rerunning is safe): %w", doneCount, totalCount, err)
	}
	return fmt.Errorf("the outcome is unknown for %d of %d users; %d before them are done, and %d were not sent (rerunning is safe): %w",
		batchCount, totalCount, doneCount, totalCount-doneCount-batchCount, err)
}

// printSchedules streams what produce visits, as JSON or with one line for each user
// that isShown accepts.
func (o *scheduleOptions) printSchedules(command *cobra.Command, isShown func(*client.Schedule) bool, produce func(scheduleVisitor) error) error {
	output, separator := bufio.NewWriter(command.OutOrStdout()), ""
	if o.isJSON {
		fmt.Fprint(output, `{"users": [`)
	}
	err := produce(func(schedules []client.Schedule) error {
		for index := range schedules {
			switch schedule := &schedules[index]; {
			case o.isJSON:
				encoded, err := json.Marshal(schedule)
				if err != nil {
					return err
				}
				fmt.Fprintf(output, "%s\n  %s", separator, encoded)
				separator = ","
			case isShown(schedule):
				printSchedule(output, schedule)
			}
		}
		return output.Flush()
	})
	if err == nil && o.isJSON {
		fmt.Fprint(output, "\n]}\n")
		err = output.Flush()
	}
	return err
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

func printSchedule(output io.Writer, schedule *client.Schedule) {
	facts := []string{"erasure " + strings.ReplaceAll(string(schedule.State), "_", " ")}
	if !schedule.State.HasStarted() {
		for _, request := range schedule.Requests {
			fact := fmt.Sprintf("due %s by request of %s", formatTime(request.DueAt), request.AccessKey)
			fact += describeReference(request.Reference)
			if request.ClosesBucket {
				fact += " (DeleteBucket)"
			}
			facts = append(facts, fact)
		}
	}
	if schedule.IsSuspended {
		facts = append(facts, "suspended")
	}
	if schedule.CancelledOtherKeys {
		facts = append(facts, "dropped "+describeCancelledRequests(schedule))
	}
	holds := schedule.ListOpenHolds()
	for _, hold := range holds {
		facts = append(facts, "held since "+formatTime(hold.HeldAt)+describeReference(hold.Reference))
	}
	if schedule.IsHeld && len(holds) == 0 { // A cluster of release 0.5.0 lists no holds.
		facts = append(facts, "held since "+formatTime(schedule.HeldAt))
	} else if !schedule.ReleasedAt.IsZero() {
		facts = append(facts, "hold released "+formatTime(schedule.ReleasedAt))
	}
	if schedule.IsHoldPending {
		facts = append(facts, "the hold has not reached the user's partition")
	}
	if !schedule.Existed {
		facts = append(facts, "no such user")
	}
	fmt.Fprintf(output, "%s: %s\n", describeUser(schedule), strings.Join(facts, "; "))
}

// describeReference returns a suffix that quotes reference, or nothing if that is empty.
func describeReference(reference string) string {
	if reference == "" {
		return ""
	}
	return fmt.Sprintf(" for %q", reference)
}

func describeUser(schedule *client.Schedule) string {
	return cmp.Or(schedule.User, "subject "+schedule.Subject)
}

// newScheduleListCommand returns a command that shows the named users, or else what listAll visits.
func newScheduleListCommand(command *cobra.Command, listAll func(*client.Client, context.Context, scheduleVisitor) error) *cobra.Command {
	var options scheduleOptions
	options.register(command, false)
	command.Use = "list [ID... | --file FILE]"
	command.Long += "\nThe cluster keeps no user IDs here, so without IDs it names each user by subject, the\nhash that 'erase --json' prints."
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var userIDs []string
		listsAll := len(arguments) == 0 && options.idFile == console.IDFileFlags{}
		if !listsAll {
			if userIDs, err = options.idFile.ReadWithArguments(command, arguments); err != nil {
				return err
			}
		}
		cluster, err := newClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		count := 0
		err = options.printSchedules(command, func(*client.Schedule) bool { count++; return true }, func(visit scheduleVisitor) error {
			if listsAll {
				return listAll(cluster, command.Context(), visit)
			}
			return visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
				return cluster.GetSchedules(command.Context(), batch...)
			}, visit)
		})
		if err == nil && count == 0 && !options.isJSON {
			fmt.Fprintln(command.ErrOrStderr(), "There are none.")
		}
		return err
	}
	return command
}

// changeReport counts the results of a change that can fail for single users.
type changeReport struct {
	hasSucceeded            func(*client.Schedule) bool
	totalCount, failedCount int
}

// printChange prints every result of a short list, and the failures of a long one.
func (o *scheduleOptions) printChange(command *cobra.Command, report *changeReport, isShort bool, produce func(scheduleVisitor) error) error {
	isShown := func(schedule *client.Schedule) bool { return isShort || !report.hasSucceeded(schedule) }
	return o.printSchedules(command, isShown, func(visit scheduleVisitor) error {
		return produce(func(schedules []client.Schedule) error {
			for index := range schedules {
				if report.totalCount++; !report.hasSucceeded(&schedules[index]) {
					report.failedCount++
				}
			}
			return visit(schedules)
		})
	})
}

// finishChange prints how many of the changes that description names succeeded, and fails
// with failureReason if any did not.
func (o *scheduleOptions) finishChange(command *cobra.Command, report *changeReport, description, failureReason string) error {
	if !o.isJSON {
		fmt.Fprintf(command.OutOrStdout(), "%s: %d\n", description, report.totalCount-report.failedCount)
	}
	if report.failedCount > 0 {
		return fmt.Errorf("%d of %d %s", report.failedCount, report.totalCount, failureReason)
	}
	return nil
}
