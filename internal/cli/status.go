package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxPrintedNodes is the number of nodes up to which text output has healthy ones.
const maxPrintedNodes = 50

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show a verdict, and the zones, nodes, partitions, volumes, erasures and backups",
		Example: "  shredstore status --json\n  shredstore status --check",
		Args:    cobra.NoArgs,
	}
	isCheck := command.Flags().Bool("check", false, "exit with 1 unless the verdict is healthy")
	return clusterReport[client.ClusterStatus]{
		fetch: func(cluster *client.Client, _ []string) (client.ClusterStatus, error) {
			return cluster.GetStatus(command.Context())
		},
		printText: printStatus,
		checkResult: func(status client.ClusterStatus) error {
			if *isCheck && status.Verdict != client.VerdictHealthy {
				return fmt.Errorf("the verdict is %s", formatVerdict(status.Verdict))
			}
			return nil
		},
	}.attachTo(command)
}

func printStatus(output io.Writer, status client.ClusterStatus) {
	printVerdict(output, status)
	printZones(output, status.Nodes)
	counts := status.Partitions
	fmt.Fprintf(output, "Cluster:\t%s, version %d, controller leader %s\n", status.ClusterID, status.ClusterVersion, status.ControllerLeader)
	fmt.Fprintf(output, "Partitions:\t%d; %d unavailable, %d under-replicated, %d moving\n", counts.Total, counts.Unavailable, counts.UnderReplicated, counts.Moving)
	if status.NeedsAdoption {
		fmt.Fprintln(output, "Stopped replicas:\tthe key archive may lack restores and storage nodes, so the list of nodes may be incomplete; "+
			"start every storage node on its latest data directory, and run `shredstore partition adopt`")
	}
	if count := status.PartitionsWithMissingReplicas; count > 0 {
		fmt.Fprintf(output, "Missing replicas:\t%d partitions keep unreferenced chunks for them; if no lost disk will return, "+
			"run `shredstore partition returned discard --missing`\n", count)
	}
	if status.ReturnedReplicas > 0 {
		fmt.Fprintf(output, "Returned replicas:\t%d, which may hold writes that the cluster lacks; see `shredstore partition returned --help`\n", status.ReturnedReplicas)
	}
	printSlowMoves(output, status.SlowMoves)
	printVolumeStatus(output, status)
	var keyStatus keyapi.Status
	if err := json.Unmarshal(status.KeyService, &keyStatus); err != nil {
		fmt.Fprintf(output, "Key service:\tunknown: %s\n", cmp.Or(status.KeyServiceError, err.Error()))
	} else {
		printKeyStatus(output, keyStatus)
	}
	printRisks(output, status, keyStatus)
	printKeyWiping(output, status.Nodes)
	printClockOffsets(output, status.Nodes)
	printBackupStatus(output, status.Backup)
	for _, node := range status.Nodes {
		printIfSet(output, "Disk of "+node.Name, node.DiskProblem)
		printIfSet(output, "Slow node "+node.Name, node.Slowness)
	}
	printNodes(output, status.Nodes)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second / 10).String()
}

func formatYesNo(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

func printKeyStatus(output io.Writer, status keyapi.Status) {
	shareCount := 0
	for _, member := range status.Members {
		if member.HasShare {
			shareCount++
		}
	}
	fmt.Fprintf(output, "Key service:\tleader %s, epoch %d, %d users\n", status.Leader, status.Epoch, status.UserCount)
	if depth, progress := math.Modf(status.TreeDepth); progress > 0 {
		fmt.Fprintf(output, "Key tree:\tdeepening to %d levels, %d%% done\n", int(depth)+1, int(100*progress))
	}
	fmt.Fprintf(output, "Root shares:\t%d of %d available, %d needed, root open: %s\n", shareCount, len(status.Members), status.ShareThreshold, formatYesNo(status.RootOpen))
	for _, member := range status.Members {
		printIfSet(output, "Problem of "+member.Name, member.Problem)
		if member.IsCatchingUp {
			printIfSet(output, "Catching up", member.Name)
		}
	}
	printSealStores(output, status)
	printIfSet(output, "Replacement", status.Replacement)
	fmt.Fprintf(output, "Erasures:\t%d pending, %d receipts\n", status.PendingErasureCount, status.ReceiptCount)
	if status.ScheduledErasureCount+status.HoldCount > 0 {
		fmt.Fprintf(output, "Schedules:\t%d erasures waiting, %d users held\n", status.ScheduledErasureCount, status.HoldCount)
	}
	if status.PendingErasureCount > 0 {
		fmt.Fprintf(output, "Oldest pending:\t%s old; blocked by: %s\n", formatSeconds(status.OldestPendingSeconds), status.OldestPendingBlocker)
	}
	if status.Archive.Enabled {
		fmt.Fprintf(output, "Key archive:\trecoverable: %s, lag %s\n", formatYesNo(status.Archive.Recoverable), formatSeconds(status.Archive.LagSeconds))
	}
	printIfSet(output, "Key archive error", status.Archive.LastError)
	printMirrors(output, status.Archive)
}

func printIfSet(output io.Writer, label, value string) {
	if value != "" {
		fmt.Fprintf(output, "%s:\t%s\n", label, value)
	}
}

func printBackupStatus(output io.Writer, status client.BackupStatus) {
	switch {
	case !status.IsEnabled:
		fmt.Fprintln(output, "Backups:\tdisabled, as is the key archive: the cluster has no repository")
	case status.LastID == "":
		fmt.Fprintln(output, "Last backup:\tnone")
	default:
		fmt.Fprintf(output, "Last backup:\t%s (%s)\n", status.LastID, humanize.Time(status.LastStartedAt))
	}
	printIfSet(output, "Backup error", status.LastError)
	if continuous := status.Continuous; continuous != nil {
		state := "none"
		if continuous.LastID == "" && continuous.Error == "" { // Without any restore point there is an error.
			state = "not known until the new controller leader's first round has ended"
		}
		if !continuous.RecoveryPoint.IsZero() {
			state = fmt.Sprintf("%s (%s), in restore point %s", continuous.RecoveryPoint.Format(time.RFC3339), humanize.Time(continuous.RecoveryPoint), continuous.LastID)
		}
		fmt.Fprintf(output, "Recovery point:\t%s\n", state)
		if continuous.LostObjects > 0 {
			fmt.Fprintf(output, "Restore points lack:\t%d objects without an intact replica (see `damage list`)\n", continuous.LostObjects)
		}
		printIfSet(output, "Restore point error", continuous.Error)
	}
	for _, former := range status.FormerRepositories {
		state := fmt.Sprintf("holds %d backups that nothing prunes, %d of them beyond the retention", former.BackupCount, former.ExpiredBackupCount)
		if former.Error != "" {
			state = "cannot be listed: " + former.Error
		}
		fmt.Fprintf(output, "Former repository:\t%s %s\n", former.Location, state)
	}
	for _, job := range status.Jobs {
		fmt.Fprintf(output, "Backup job:\t%s\n", describeBackupJob(job))
	}
}

func printNodes(output io.Writer, nodes []client.NodeStatus) {
	fmt.Fprintln(output, "\nNODE\tROLE\tZONE\tADDRESS\tUP\tSTATE\tREPLICAS\tLEADERS\tVOLUMES\tBLOBS\tBLOB FS USED\tFREE\tRELEASE")
	omittedCount := 0
	for _, node := range nodes {
		if len(nodes) > maxPrintedNodes && node.IsUp && node.State == client.NodeActive && node.MaxClusterVersion == int(wire.MaxClusterVersion) {
			omittedCount++
			continue
		}
		chunkBytes, filesystemBytes := formatBlobBytes(node)
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n",
			node.Name, node.Role, cmp.Or(node.Zone, "-"), node.Address, formatYesNo(node.IsUp), node.State, node.ReplicaCount, node.LeaderCount,
			node.VolumeCount, chunkBytes, filesystemBytes, formatFreeBytes(node), cmp.Or(node.Release, "-"))
	}
	if omittedCount > 0 {
		fmt.Fprintf(output, "%d more nodes are up and active; --json lists them\n", omittedCount)
	}
}

func printSlowMoves(output io.Writer, moves []client.SlowMove) {
	const maxLineCount = 10
	for _, move := range moves[:min(len(moves), maxLineCount)] {
		fmt.Fprintf(output, "Partition %d:\tmoving for %s: %s\n", move.Partition, time.Duration(move.DurationSeconds)*time.Second, move.Reason)
	}
	if len(moves) > maxLineCount {
		fmt.Fprintf(output, "Other slow moves:\t%d; --json lists all\n", len(moves)-maxLineCount)
	}
}
