package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func init() {
	registerCommand(func() *cobra.Command {
		list := newScheduleListCommand(&cobra.Command{
			Short:   "Show scheduled erasures",
			Long:    "Show the erasures that are requested and have not started, or the state of the named users.",
			Example: "  shredstore erasure list\n  shredstore erasure list --file closed.csv --column user_id",
		}, (*client.Client).ListScheduledErasures)
		return newCommandGroup("erasure", "Show or cancel scheduled erasures", list, newErasureCancelCommand())
	})
}

type cancelOptions struct {
	scheduleOptions
	accessKeyID, requestReference              string
	isDryRun, isConfirmed, selectsUnreferenced bool
	// callerID is the command's own access key, as the cluster names it.
	callerID string
}

func newErasureCancelCommand() *cobra.Command {
	var options cancelOptions
	command := &cobra.Command{
		Use:   "cancel {ID... | --file FILE | --access-key KEY}",
		Short: "Cancel erasures that have not started",
		Long: `Cancel the users' erasure requests, end their suspensions, and reopen buckets that
DeleteBucket closed. With the erase permission it cancels only the caller's own requests.
With admin it cancels those of every key, and asks first if another key has one.
--access-key selects the requests of one key, such as the key that sent a wrong file.
--request-reference selects those that were made with one --reference.
It fails for each user whose erasure has started, is still requested, or never was.`,
		Example: `  shredstore erasure cancel halina
  shredstore erasure cancel --file wrong.csv --column user_id --dry-run
  shredstore erasure cancel --access-key SKJ5V2N7QW4XK3M6PB2C
  shredstore erasure cancel --access-key SKJ5V2N7QW4XK3M6PB2C --request-reference PURGE-12`,
		RunE: options.run,
	}
	options.register(command, true)
	command.Flags().StringVar(&options.accessKeyID, "access-key", "", "cancel only the requests of this `KEY`; without IDs, for all users")
	command.Flags().StringVar(&options.requestReference, "request-reference", "", "cancel only the requests that were made with this `TEXT` as their reference")
	console.AllowEmptyValue(command, "reference")
	command.Flags().BoolVar(&options.selectsUnreferenced, "without-reference", false, "cancel only the requests that have no reference")
	command.MarkFlagsMutuallyExclusive("request-reference", "without-reference")
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "show the requests that would be cancelled, and change nothing")
	command.Flags().BoolVarP(&options.isConfirmed, "yes", "y", false, "cancel the requests of other keys without confirmation")
	return command
}

func (o *cancelOptions) run(command *cobra.Command, arguments []string) (err error) {
	var userIDs []string
	cancelsAll := o.accessKeyID != "" && len(arguments) == 0 && o.idFile == console.IDFileFlags{}
	if !cancelsAll {
		if userIDs, err = o.idFile.ReadWithArguments(command, arguments); err != nil {
			return err
		}
	}
	config, err := loadClientConfig()
	if err != nil {
		return err
	}
	o.callerID = wire.GetStoredAccessKeyID(config.AccessKeyID)
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := refuseStrippedZeros(command, cluster, &o.idFile, userIDs); err != nil {
		return err
	}
	if o.isDryRun {
		return o.printDryRun(command, cluster, userIDs)
	}
	requesterID := o.accessKeyID
	if requesterID == "" && !o.isConfirmed {
		if requesterID, err = o.confirmOtherKeys(command, cluster, userIDs); err != nil {
			return err
		}
	}
	otherKeys := requestCounts{}
	defer otherKeys.printCounts(command.ErrOrStderr(), "Cancelled")
	report := &changeReport{hasSucceeded: o.isCancelled}
	err = o.printChange(command, report, !cancelsAll && len(userIDs) <= maxPrintedUsers, func(visit scheduleVisitor) error {
		if cancelsAll {
			return o.cancelAllOfKey(command, cluster, report, visit)
		}
		return visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
			schedules, err := cluster.CancelErasures(command.Context(), o.buildRequest(batch, requesterID))
			otherKeys.addOtherKeys(schedules, o.callerID)
			return schedules, err
		}, visit)
	})
	if err != nil {
		return err
	}
	return o.finishChange(command, report, "Cancelled erasures", "erasures were not cancelled: they have started, another access key requested them, or nobody did")
}

func (o *cancelOptions) selectsReference() bool {
	return o.requestReference != "" || o.selectsUnreferenced
}

// isSelected reports whether request has the selected reference, and belongs to requesterID unless that is empty.
func (o *cancelOptions) isSelected(request client.ScheduledRequest, requesterID string) bool {
	switch {
	case requesterID != "" && request.AccessKey != requesterID:
		return false
	case o.selectsUnreferenced:
		return request.ReferenceHash == ""
	}
	// The text is missing for an ID that was never a user. The cluster compares hashes, so that request may be selected.
	return o.requestReference == "" || request.Reference == o.requestReference || request.Reference == "" && request.ReferenceHash != ""
}

func (o *cancelOptions) buildRequest(userIDs []string, requesterID string) client.CancellationsRequest {
	request := client.CancellationsRequest{Users: userIDs, AccessKey: requesterID, Reference: o.reference}
	if o.selectsReference() {
		request.RequestReference = &o.requestReference
	}
	return request
}

func (o *cancelOptions) cancelAllOfKey(command *cobra.Command, cluster *client.Client, report *changeReport, visit scheduleVisitor) error {
	err := cluster.CancelErasuresOfAllUsers(command.Context(), o.buildRequest(nil, o.accessKeyID), visit)
	switch {
	case errors.Is(err, client.ErrResultsOmitted):
		fmt.Fprintf(command.ErrOrStderr(), "Note: %v; `shredstore events` lists every cancellation.\n", err)
		return nil
	case err == nil && report.totalCount == 0 && o.selectsReference():
		return fmt.Errorf("no waiting erasure request of access key %s has the selected reference, so nothing was cancelled", o.accessKeyID)
	case err == nil && report.totalCount == 0:
		return fmt.Errorf("access key %s has no waiting erasure request, so nothing was cancelled", o.accessKeyID)
	}
	return err
}

// isCancelled accepts the remaining requests of other keys if --access-key selected one, and those of other references.
func (o *cancelOptions) isCancelled(schedule *client.Schedule) bool {
	if o.selectsReference() && !schedule.State.HasStarted() {
		isSelected := func(request client.ScheduledRequest) bool { return o.isSelected(request, o.accessKeyID) }
		isLeft := func(request client.ScheduledRequest) bool {
			return isSelected(request) && (o.selectsUnreferenced || request.Reference != "")
		}
		return slices.ContainsFunc(schedule.PastRequests, isSelected) && !slices.ContainsFunc(schedule.Requests, isLeft)
	}
	if o.accessKeyID == "" || schedule.State.HasStarted() {
		return schedule.State == client.ErasureCancelled
	}
	// A cancellation of another key's request, or from before a remaining request, is not this command's, nor that of its last run.
	if keys := schedule.CancelledAccessKeys; len(schedule.Requests) > 0 && len(keys) > 0 && !slices.Contains(keys, o.accessKeyID) {
		return false
	}
	isLater := func(request client.ScheduledRequest) bool { return request.RequestedAt.After(schedule.CancelledAt) }
	return !schedule.CancelledAt.IsZero() && (len(schedule.CancelledRequests) > 0 || !slices.ContainsFunc(schedule.Requests, isLater))
}
