package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

const drainPollInterval = 500 * time.Millisecond

func init() {
	registerCommand(func() *cobra.Command {
		return newCommandGroup("node", "Manage the cluster's membership",
			newNodeConfirmCommand(), newNodeDrainCommand(), newNodeDrainDiskCommand(), newNodeMaintenanceCommand(),
			newNodeRemoveCommand(), newNodeSafeToStopCommand())
	})
}

func printNodeState(output io.Writer, node client.NodeStatus) {
	fmt.Fprintf(output, "%s: %s, %d replicas\n", node.Name, node.State, node.ReplicaCount+node.VolumeCount)
}

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "drain NAME",
		Short:   "Move every replica off a storage node",
		Long:    "Move every replica off a storage node and wait until that is done.\nThe drain continues if the command is interrupted.",
		Example: "  shredstore node drain storage-4",
		Args:    cobra.ExactArgs(1),
	}
	isCancel := command.Flags().Bool("cancel", false, "make the node active again")
	isNoWait := command.Flags().Bool("no-wait", false, "return once the drain has started")
	return clusterReport[client.NodeStatus]{
		fetch: func(cluster *client.Client, arguments []string) (client.NodeStatus, error) {
			node, err := cluster.DrainNode(command.Context(), client.DrainRequest{Node: arguments[0], Cancel: *isCancel})
			progress := console.NewProgressLine(command)
			defer progress.Clear()
			for err == nil && node.State == client.NodeDraining && !*isNoWait {
				progress.Update("%d replicas left on %s", node.ReplicaCount+node.VolumeCount, node.Name)
				time.Sleep(drainPollInterval)
				node, err = cluster.GetNode(command.Context(), node.Name)
			}
			return node, err
		},
		printText: printNodeState,
		checkResult: func(node client.NodeStatus) error {
			if node.State == client.NodeActive && !*isCancel {
				return errors.New("the drain was canceled")
			}
			return nil
		},
	}.attachTo(command)
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Lock a node out of the cluster for good",
		Long: "Lock a node out of the cluster; its name cannot be used again. A storage node must be drained or down,\n" +
			"and its replicas are rebuilt at once. A key node must have been replaced.",
		Example: "  shredstore node remove storage-4",
		Args:    cobra.ExactArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "remove a storage node even if it is in use or partitions lose their majority, which loses data")
	isUnlisted := command.Flags().Bool("unlisted", false, "with --force, accept a storage node that the cluster has not known since key-service recover")
	isConfirmed := command.Flags().Bool("yes", false, "with --force, remove a running node without a question")
	return clusterReport[client.NodeStatus]{
		fetch: func(cluster *client.Client, arguments []string) (client.NodeStatus, error) {
			request := client.RemoveRequest{Node: arguments[0], Force: *isForced, IsUnlisted: *isUnlisted, AcceptsRunning: *isForced && *isConfirmed}
			if *isForced && !*isConfirmed {
				var err error
				if request.AcceptsRunning, err = confirmForcedRemoval(command, cluster, request.Node); err != nil {
					return client.NodeStatus{}, err
				}
			}
			return cluster.RemoveNode(command.Context(), request)
		},
		printText: printNodeState,
	}.attachTo(command)
}

func newNodeSafeToStopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "safe-to-stop NAME...",
		Short: "Check that quorums and root shares survive if the nodes stop",
		Long: "Check that every quorum and enough root shares survive if all the named nodes stop now.\nThe exit status is 1 if they would not.\n" +
			"Later calls count the approved nodes as stopped until they restart.",
		Example: "  shredstore node safe-to-stop key-2 storage-1",
		Args:    cobra.MinimumNArgs(1),
	}
	isCheckOnly := command.Flags().Bool("check-only", false, "for monitoring: neither lease an approval nor count earlier ones")
	return clusterReport[client.SafeToStopResponse]{
		fetch: func(cluster *client.Client, arguments []string) (client.SafeToStopResponse, error) {
			if *isCheckOnly {
				return cluster.PreviewSafeToStop(command.Context(), arguments...)
			}
			return cluster.CheckSafeToStop(command.Context(), arguments...)
		},
		printText: func(output io.Writer, response client.SafeToStopResponse) {
			fmt.Fprintln(output, "Safe to stop:", formatYesNo(response.IsSafe))
			for _, reason := range response.Reasons {
				fmt.Fprintln(output, "-", reason)
			}
		},
		checkResult: func(response client.SafeToStopResponse) error {
			if !response.IsSafe {
				return errors.New("the nodes are not safe to stop")
			}
			return nil
		},
	}.attachTo(command)
}
