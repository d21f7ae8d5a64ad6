package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

// requestCounts holds the number of erasure requests of each access key.
type requestCounts map[string]int

// addOtherKeys counts the cancelled requests of all keys but callerID.
func (c requestCounts) addOtherKeys(schedules []client.Schedule, callerID string) {
	for index := range schedules {
		for _, request := range schedules[index].CancelledRequests {
			if request.AccessKey != callerID {
				c[request.AccessKey]++
			}
		}
	}
}

func (c requestCounts) printCounts(output io.Writer, verb string) {
	for _, accessKeyID := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(output, "%s requests of another access key, %s: %d\n", verb, accessKeyID, c[accessKeyID])
	}
}

func describeCancelledRequests(schedule *client.Schedule) string {
	var descriptions []string
	for _, request := range schedule.CancelledRequests {
		descriptions = append(descriptions, fmt.Sprintf("the request of %s%s (made %s, due %s)",
			request.AccessKey, describeReference(request.Reference), formatTime(request.RequestedAt), formatTime(request.DueAt)))
	}
	return strings.Join(descriptions, " and ")
}

// findRequester returns the key whose requests the cancellation selects, or "" for all keys.
func (o *cancelOptions) findRequester(command *cobra.Command, cluster *client.Client) (string, error) {
	// Listing access keys needs the same permission as cancelling their requests.
	if _, err := cluster.ListAccessKeys(command.Context()); !errors.Is(err, client.ErrDenied) {
		return o.accessKeyID, err
	}
	if o.accessKeyID != "" && o.accessKeyID != o.callerID {
		return "", fmt.Errorf("cancelling the requests of access key %s needs the admin permission", o.accessKeyID)
	}
	return o.callerID, nil
}

// previewCancellation visits the current schedules, with the requests that the cancellation would
// drop in CancelledRequests. Without userIDs it visits the users who have such a request.
func (o *cancelOptions) previewCancellation(command *cobra.Command, cluster *client.Client, userIDs []string, visit scheduleVisitor) (requestCounts, error) {
	requesterID, err := o.findRequester(command, cluster)
	if err != nil {
		return nil, err
	}
	otherKeys := requestCounts{}
	visitPage := func(schedules []client.Schedule) error {
		for index := range schedules {
			schedule := &schedules[index]
			for _, request := range schedule.Requests {
				if !schedule.State.HasStarted() && o.isSelected(request, requesterID) {
					schedule.AddCancelledRequest(request, o.callerID)
				}
			}
		}
		otherKeys.addOtherKeys(schedules, o.callerID)
		if userIDs == nil {
			schedules = slices.DeleteFunc(schedules, func(schedule client.Schedule) bool { return len(schedule.CancelledRequests) == 0 })
		}
		return visit(schedules)
	}
	if userIDs == nil {
		return otherKeys, cluster.ListScheduledErasures(command.Context(), visitPage)
	}
	return otherKeys, visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
		return cluster.GetSchedules(command.Context(), batch...)
	}, visitPage)
}

// confirmOtherKeys asks before the requests of other keys are cancelled, and then returns "".
// If there are none it returns the caller's key, so that one made after the preview stays.
func (o *cancelOptions) confirmOtherKeys(command *cobra.Command, cluster *client.Client, userIDs []string) (requesterID string, _ error) {
	var affectedIDs []string
	otherKeys, err := o.previewCancellation(command, cluster, userIDs, func(schedules []client.Schedule) error {
		for index := range schedules {
			if schedules[index].CancelledOtherKeys {
				affectedIDs = append(affectedIDs, schedules[index].User)
			}
		}
		return nil
	})
	if err != nil || len(affectedIDs) == 0 {
		return o.callerID, err
	}
	otherKeys.printCounts(command.ErrOrStderr(), "Would cancel")
	fmt.Fprintf(command.ErrOrStderr(), "--dry-run lists them. --access-key KEY cancels the requests of one key only; yours is %s.\n", o.callerID)
	return "", confirmAction(command, fmt.Sprintf("Cancel what other keys requested for %s?", summarizeUserIDs(affectedIDs)))
}

func (o *cancelOptions) printDryRun(command *cobra.Command, cluster *client.Client, userIDs []string) error {
	var otherKeys requestCounts
	userCount := 0
	isUnchanged := func(schedule *client.Schedule) bool { return len(schedule.CancelledRequests) == 0 }
	err := o.printSchedules(command, isUnchanged, func(printPage scheduleVisitor) (err error) {
		otherKeys, err = o.previewCancellation(command, cluster, userIDs, func(schedules []client.Schedule) error {
			for index := range schedules {
				if schedule := &schedules[index]; !o.isJSON && !isUnchanged(schedule) {
					userCount++
					fmt.Fprintf(command.OutOrStdout(), "%s: would cancel %s; remaining requests: %d\n",
						describeUser(schedule), describeCancelledRequests(schedule), len(schedule.Requests)-len(schedule.CancelledRequests))
				}
			}
			return printPage(schedules)
		})
		return err
	})
	if err == nil && !o.isJSON {
		otherKeys.printCounts(command.OutOrStdout(), "Would cancel")
		fmt.Fprintf(command.OutOrStdout(), "Users with a request to cancel: %d. Nothing was changed.\n", userCount)
	}
	return err
}
