package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() { registerCommand(newHoldCommand) }

// maxConfirmationAge is well below wire.RequestRetention, for which the cluster remembers that a hold followed a position.
const maxConfirmationAge = time.Hour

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
	isHeld, isConfirmed, releasesAll bool
	// seenPosition is the log position of the holds that confirmRelease has read.
	seenPosition uint64
}

func newHoldSetCommand() *cobra.Command {
	options := holdOptions{isHeld: true}
	command := &cobra.Command{
		Use:   "set {ID... | --file FILE}",
		Short: "Keep users and their objects from being erased",
		Long: `Hold the users. Their erasure requests wait, and their overwritten, deleted and expired
objects are kept, until every hold is released. A user has one hold for each --reference.
It needs the hold permission, and fails for each ID that is unknown or whose erasure has
started; the others are held.`,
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
		Long: `Release the hold that was set with --reference, or with --all every hold of the users.
With neither it releases each user's only hold, and changes nothing if one has several.
Releasing a user's last hold deletes the versions that the holds kept and starts the
erasure if it is due, neither of which can be undone. It changes nothing if any of the
users never had such a hold.`,
		Example: "  shredstore hold release halina --reference 'case 2027-114'\n  shredstore hold release halina --all",
		RunE:    options.run,
	}
	options.register(command, true)
	command.Flags().BoolVar(&options.releasesAll, "all", false, "release the holds of every reference")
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
	failureReason := "users are NOT held: they are unknown, or their erasure has started"
	if !o.isHeld {
		if err := o.confirmRelease(command, cluster, userIDs); err != nil {
			return err
		}
		changeHolds, description, failureReason = cluster.ReleaseHolds, "Released holds", "holds are still in force"
	}
	report := &changeReport{hasSucceeded: o.hasSucceeded}
	err = o.printChange(command, report, len(userIDs) <= maxPrintedUsers, func(visit scheduleVisitor) error {
		return visitBatches(command, userIDs, func(batch []string) ([]client.Schedule, error) {
			return changeHolds(command.Context(), client.HoldsRequest{Users: batch, Reference: o.reference, All: o.releasesAll, Position: o.seenPosition})
		}, visit)
	})
	if err != nil {
		return err
	}
	return o.finishChange(command, report, description, failureReason)
}

// selectsCase reports whether the release concerns the hold of one reference.
func (o *holdOptions) selectsCase() bool { return o.reference != "" && !o.releasesAll }

func (o *holdOptions) isSelected(hold client.Hold) bool {
	return !o.selectsCase() || hold.Reference == o.reference
}

func (o *holdOptions) hasSucceeded(schedule *client.Schedule) bool {
	if o.isHeld {
		return schedule.IsHeld
	}
	return !schedule.IsHeld || o.selectsCase() && !slices.ContainsFunc(schedule.ListOpenHolds(), o.isSelected)
}

// releasePreview sorts the users of a release by what it would do to them.
type releasePreview struct {
	neverHeld, heldForOtherCases, heldForSeveralCases []string
	// keptCount users keep another hold. The erasures of requestedCount others wait for this release.
	keptCount, requestedCount int
}

func (o *holdOptions) previewRelease(schedule *client.Schedule, preview *releasePreview) {
	openHolds := schedule.ListOpenHolds()
	switch {
	case schedule.HeldAt.IsZero():
		preview.neverHeld = append(preview.neverHeld, schedule.User)
	case schedule.IsHeld && o.selectsCase() && !slices.ContainsFunc(schedule.Holds, o.isSelected): // Release 0.5.0 lists no holds.
		preview.heldForOtherCases = append(preview.heldForOtherCases, schedule.User)
	case len(openHolds) > 1 && o.reference == "" && !o.releasesAll:
		preview.heldForSeveralCases = append(preview.heldForSeveralCases, schedule.User)
	case len(slices.DeleteFunc(openHolds, o.isSelected)) > 0:
		preview.keptCount++
	case schedule.State == client.ErasureHeld:
		preview.requestedCount++
	}
}

// confirmRelease refuses a list with users who never had the selected hold, which may be the wrong one.
func (o *holdOptions) confirmRelease(command *cobra.Command, cluster *client.Client, userIDs []string) error {
	var preview releasePreview
	getSchedules := func(batch []string) ([]client.Schedule, error) {
		return cluster.GetSchedules(command.Context(), batch...)
	}
	err := visitBatches(command, userIDs, getSchedules, func(schedules []client.Schedule) error {
		for index := range schedules {
			o.previewRelease(&schedules[index], &preview)
			o.seenPosition = cmp.Or(o.seenPosition, schedules[index].Position)
		}
		return nil
	})
	switch {
	case err != nil:
		return fmt.Errorf("read the users' holds (nothing was changed): %w", err)
	case len(preview.neverHeld) > 0:
		return fmt.Errorf("%s of the %d listed were never held, so this may be the wrong list. Nothing was changed", summarizeUserIDs(preview.neverHeld), len(userIDs))
	case len(preview.heldForOtherCases) > 0:
		return fmt.Errorf("%s of the %d listed have no hold for %q, and stay held. Nothing was changed. `shredstore hold list` shows the references; "+
			"a hold from release 0.5.0 or earlier has none, so release it without --reference", summarizeUserIDs(preview.heldForOtherCases), len(userIDs), o.reference)
	case len(preview.heldForSeveralCases) > 0:
		return fmt.Errorf("%s of the %d listed have several holds, which `shredstore hold list` shows. Nothing was changed. "+
			"Name one with --reference, or pass --all", summarizeUserIDs(preview.heldForSeveralCases), len(userIDs))
	case o.isConfirmed:
		return nil
	}
	if preview.keptCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "%d of the users have another hold, and stay held. The rest of this applies to the others.\n", preview.keptCount)
	}
	askedAt := time.Now().Round(0) // Unlike the monotonic clock, the wall clock counts a suspension of this host.
	err = confirmAction(command, fmt.Sprintf("Release %s? The versions that the holds kept are deleted, and %d waiting erasures start once due. "+
		"This cannot be undone.", summarizeUserIDs(userIDs), preview.requestedCount))
	if err == nil && time.Since(askedAt) > maxConfirmationAge {
		err = fmt.Errorf("the question is older than %s, so the holds may differ. Nothing was changed; run the command again", maxConfirmationAge)
	}
	return err
}
