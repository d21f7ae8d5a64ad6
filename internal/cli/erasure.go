package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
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
	accessKeyID string
}

func newErasureCancelCommand() *cobra.Command {
	var options cancelOptions
	command := &cobra.Command{
		Use:   "cancel {ID... | --file FILE | --access-key KEY}",
		Short: "Cancel erasures that have not started",
		Long: `Cancel the users' erasure requests, and reopen buckets that DeleteBucket closed. With
the admin permission it cancels every request, and with erase only the caller's own.
It fails for each user whose erasure has started, is still requested, or never was.`,
		Example: `  shredstore erasure cancel halina
  shredstore erasure cancel --access-key SKJ5V2N7QW4XK3M6PB2C`,
		RunE: options.run,
	}
	options.register(command, true)
	command.Flags().StringVar(&options.accessKeyID, "access-key", "", "cancel only the requests of this `KEY`; without IDs, for all users")
	return command
}

func (o *cancelOptions) run(command *cobra.Command, arguments []string) (err error) {
	var userIDs []string
	cancelsAll := o.accessKeyID != "" && len(arguments) == 0 && o.idFile == console.IDFileFlags{}
	if command.Flags().Changed("access-key") && o.accessKeyID == "" {
		return newUsageError("--access-key is empty")
	} else if !cancelsAll {
		if userIDs, err = o.idFile.ReadWithArguments(command, arguments); err != nil {
			return err
		}
	}
	cluster, err := newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	report := &changeReport{hasSucceeded: o.isCancelled}
	err = o.printChange(command, report, !cancelsAll && len(userIDs) <= maxPrintedUsers, func(visit scheduleVisitor) error {
		if cancelsAll {
			return cluster.CancelErasuresOfKey(command.Context(), o.accessKeyID, o.reference, visit)
		}
		return visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
			return cluster.CancelErasures(command.Context(), client.CancellationsRequest{Users: batch, AccessKey: o.accessKeyID, Reference: o.reference})
		}, visit)
	})
	if err == nil && cancelsAll && report.totalCount == 0 {
		return fmt.Errorf("access key %s has no waiting erasure request, so nothing was cancelled", o.accessKeyID)
	} else if err != nil {
		return err
	}
	return o.finishChange(command, report, "Cancelled erasures", "erasures were not cancelled: they have started, another access key requested them, or nobody did")
}

// isCancelled accepts the remaining requests of other keys if --access-key selected one.
func (o *cancelOptions) isCancelled(schedule *client.Schedule) bool {
	if o.accessKeyID == "" || schedule.State.HasStarted() {
		return schedule.State == client.ErasureCancelled
	}
	return !schedule.CancelledAt.IsZero()
}
