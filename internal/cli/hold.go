package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() { registerCommand(newHoldCommand) }

func newHoldCommand() *cobra.Command {
	list := newScheduleListCommand(&cobra.Command{
		Short:   "Show legal holds",
		Long:    "Show the users who are held, or the state of the named users.",
		Example: "  shredstore hold list\n  shredstore hold list halina",
	}, (*client.Client).ListHolds)
	return newCommandGroup("hold", "Set, release or show legal holds", newHoldSetCommand(), newHoldReleaseCommand(), list, newHoldExportCommand())
}

type holdOptions struct {
	scheduleOptions
	isHeld, isConfirmed bool
}

func newHoldSetCommand() *cobra.Command {
	options := holdOptions{isHeld: true}
	command := &cobra.Command{
		Use:   "set {ID... | --file FILE}",
		Short: "Keep users and their objects from being erased",
		Long: `Hold the users. Their erasure requests wait, and their overwritten, deleted and expired
objects are kept, until the hold is released. It needs the hold permission, and fails
for each ID that is unknown or whose erasure has started; the others are held.`,
		Example: "  shredstore hold set halina --reference 'case 2027-114'",
		RunE:    options.run,
	}
	options.register(command, true)
	return command
}

func newHoldReleaseCommand() *cobra.Command {
	var options holdOptions
	command := &cobra.Command{
		Use:   "release {ID... | --file FILE}",
		Short: "Release legal holds",
		Long: `Release the users' holds. That deletes the versions that the holds kept and starts the
erasures that are due, neither of which can be undone. It changes nothing if any of the
users was never held.`,
		Example: "  shredstore hold release halina",
		RunE:    options.run,
	}
	options.register(command, true)
	command.Flags().BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func (o *holdOptions) run(command *cobra.Command, arguments []string) error {
	if !o.isHeld && o.idFile.IsStandardInput() && !o.isConfirmed {
		return newUsageError("--file - consumes standard input, so it needs --yes")
	}
	userIDs, err := o.idFile.ReadWithArguments(command, arguments)
	if err != nil {
		return err
	}
	cluster, err := newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := refuseStrippedZeros(command, cluster, &o.idFile, userIDs); err != nil {
		return err
	}
	changeHolds, description := cluster.SetHolds, "Held users"
	if !o.isHeld {
		if err := o.confirmRelease(command, cluster, userIDs); err != nil {
			return err
		}
		changeHolds, description = cluster.ReleaseHolds, "Released holds"
	}
	report := &changeReport{hasSucceeded: func(schedule *client.Schedule) bool { return schedule.IsHeld == o.isHeld }}
	err = o.printChange(command, report, len(userIDs) <= maxPrintedUsers, func(visit scheduleVisitor) error {
		return visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
			return changeHolds(command.Context(), client.HoldsRequest{Users: batch, Reference: o.reference})
		}, visit)
	})
	if err != nil {
		return err
	}
	return o.finishChange(command, report, description, "users are NOT held: they are unknown, or their erasure has started")
}

// confirmRelease refuses a list with users who were never held, which may be the wrong one.
func (o *holdOptions) confirmRelease(command *cobra.Command, cluster *client.Client, userIDs []string) error {
	var neverHeld []string
	requestedCount := 0
	getSchedules := func(batch []string) ([]client.Schedule, error) {
		return cluster.GetSchedules(command.Context(), batch...)
	}
	err := visitBatches(command, userIDs, getSchedules, func(schedules []client.Schedule) error {
		for _, schedule := range schedules {
			if schedule.HeldAt.IsZero() {
				neverHeld = append(neverHeld, schedule.User)
			} else if schedule.State == client.ErasureHeld {
				requestedCount++
			}
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(neverHeld) > 0:
		return fmt.Errorf("%s of the %d listed were never held, so this may be the wrong list. Nothing was changed", summarizeUserIDs(neverHeld), len(userIDs))
	case o.isConfirmed:
		return nil
	}
	return confirmAction(command, fmt.Sprintf("Release %s? The versions that the holds kept are deleted, and %d waiting erasures start once due. "+
		"This cannot be undone.", summarizeUserIDs(userIDs), requestedCount))
}
