package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/cli/console"
)

// majorityTimeout is how long a partition may be unavailable once the cluster no longer recovers it.
// The controller learns of a new majority from the next heartbeats.
const majorityTimeout = time.Minute

// archiveCheckInterval separates the checks for a failing key archive, for which a recovery waits.
const archiveCheckInterval = 10 * time.Second

func newPartitionRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue partitions that lost their majority from a surviving replica",
		Long: "Continue each partition that has lost its majority for good from its newest surviving replica, and wait until it serves again.\n" +
			"Writes that only the lost replicas had are gone. First start the lost nodes on empty disks, or remove them and add others.\n" +
			"A partition serves only once the key archive has recorded its recovery.\n" +
			"The recovery continues if the command is interrupted. The exit status is 1 if a partition remains without a majority.",
		Example: "  shredstore partition recover --dry-run",
		Args:    cobra.NoArgs,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "only show the surviving replicas")
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	return clusterReport[client.RecoveryPlan]{
		fetch: func(cluster *client.Client, _ []string) (client.RecoveryPlan, error) {
			plan, err := cluster.RecoverPartitions(command.Context(), client.RecoveryRequest{})
			if err != nil || *isDryRun {
				return plan, err
			}
			if len(plan.Survivors) == 0 { // The recovery of an earlier command may be unfinished.
				return plan, waitForRecovery(command, cluster, plan, majorityTimeout)
			}
			if !*isConfirmed {
				if err := confirmAction(command, describeRecoveryRisk(plan)); err != nil {
					return plan, err
				}
			}
			if plan, err = cluster.RecoverPartitions(command.Context(), client.RecoveryRequest{Survivors: plan.Survivors}); err != nil {
				return plan, err
			}
			return plan, waitForRecovery(command, cluster, plan, majorityTimeout)
		},
		printText: func(output io.Writer, plan client.RecoveryPlan) { printRecoveryPlan(output, plan, *isDryRun) },
		checkResult: func(plan client.RecoveryPlan) error {
			if len(plan.Skipped) > 0 {
				return fmt.Errorf("%d partitions cannot be recovered", len(plan.Skipped))
			}
			return nil
		},
	}.attachTo(command)
}

func describeRecoveryRisk(plan client.RecoveryPlan) string {
	var nodes []string
	for _, survivor := range plan.Survivors {
		nodes = append(nodes, survivor.Node)
	}
	question := fmt.Sprintf("Recover %d partitions from their replicas on %s? Writes that only the lost replicas had are gone, "+
		"unless those return for `partition returned recover`.", len(plan.Survivors), strings.Join(slices.Compact(slices.Sorted(slices.Values(nodes))), ", "))
	if plan.HasUnknownNodes {
		question += " Some are on nodes that have not registered since the key service was recovered; start those first if they still exist."
	}
	return question
}

// waitForRecovery waits for plan.Survivors and for every other unfinished recovery, except those of plan.Skipped.
func waitForRecovery(command *cobra.Command, cluster *client.Client, plan client.RecoveryPlan, timeout time.Duration) error {
	isAwaited := map[uint32]bool{}
	for _, survivor := range plan.Survivors {
		isAwaited[survivor.ID] = true
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	archiveCheckedAt := time.Now()
	for lastRecoveringAt := time.Now(); ; {
		response, err := cluster.ListPartitions(command.Context())
		if err != nil {
			return fmt.Errorf("%w; the recovery continues in the cluster, and `shredstore partition list` shows it", err)
		}
		recoveringCount, unavailableCount := 0, 0
		for _, partition := range response.Partitions {
			isSkipped := slices.ContainsFunc(plan.Skipped, func(skipped client.SkippedPartition) bool { return skipped.ID == partition.ID })
			if partition.State == client.PartitionRecovering && !isSkipped {
				isAwaited[partition.ID] = true
				recoveringCount, lastRecoveringAt = recoveringCount+1, time.Now()
			} else if isAwaited[partition.ID] && partition.State == client.PartitionUnavailable {
				unavailableCount++
			}
		}
		if recoveringCount+unavailableCount == 0 {
			return nil
		}
		if recoveringCount == 0 && time.Since(lastRecoveringAt) >= timeout {
			return fmt.Errorf("%d partitions are still without a majority, and the cluster no longer recovers them; run the command again", unavailableCount)
		}
		if recoveringCount > 0 && time.Since(archiveCheckedAt) >= archiveCheckInterval {
			if problem := fetchArchiveError(command.Context(), cluster); problem != "" {
				progress.Clear()
				fmt.Fprintf(command.ErrOrStderr(), "The recovery waits for the key archive: %s\n", problem)
			}
			archiveCheckedAt = time.Now()
		}
		progress.Update("%d partitions are being copied and fenced", recoveringCount+unavailableCount)
		time.Sleep(drainPollInterval)
	}
}

// fetchArchiveError returns "" if the key archive works, or its status is unknown.
func fetchArchiveError(ctx context.Context, cluster *client.Client) string {
	var keyStatus keyapi.Status
	if status, err := cluster.GetStatus(ctx); err != nil || json.Unmarshal(status.KeyService, &keyStatus) != nil {
		return ""
	}
	return keyStatus.Archive.LastError
}

func printRecoveryPlan(output io.Writer, plan client.RecoveryPlan, isDryRun bool) {
	verb := "Recovered"
	if isDryRun {
		verb = "Would recover"
	}
	for _, survivor := range plan.Survivors {
		fmt.Fprintf(output, "%s partition %d from %s at log index %d\n", verb, survivor.ID, survivor.Node, survivor.LastIndex)
	}
	for _, skipped := range plan.Skipped {
		fmt.Fprintf(output, "Partition %d cannot be recovered: %s\n", skipped.ID, skipped.Reason)
	}
	if len(plan.Survivors) > 0 && !isDryRun {
		fmt.Fprintln(output, "Run `shredstore damage list` to find objects whose chunks are gone, and restore those from a backup")
	}
	if len(plan.Survivors)+len(plan.Skipped) == 0 {
		fmt.Fprintln(output, "Every partition has a majority")
	}
}
