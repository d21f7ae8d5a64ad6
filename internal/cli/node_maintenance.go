package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

func newNodeMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance (NAME... | --zone ZONE) (--for DURATION | --end)",
		Short: "Postpone the rebuild of storage nodes that will be down",
		Long: "Postpone the rebuild of the replicas of storage nodes that will be down, for up to 24 hours.\n" +
			"Their data has one replica fewer meanwhile. The command does not check quorums: run 'node safe-to-stop' too.",
		Example: "  shredstore node maintenance storage-4 --for 30m\n  shredstore node maintenance --zone b --end",
	}
	zone := command.Flags().String("zone", "", "select every storage node of `ZONE`")
	duration := command.Flags().Duration("for", 0, "length of the window, from now")
	isEnd := command.Flags().Bool("end", false, "end the window now")
	return clusterReport[client.MaintenanceResponse]{
		checkUsage: func(names []string) error {
			if (*zone == "") == (len(names) == 0) {
				return errors.New("name either nodes or --zone")
			}
			if *isEnd == command.Flags().Changed("for") || (!*isEnd && *duration < time.Second) {
				return errors.New("give either --for, of at least 1s, or --end")
			}
			return nil
		},
		fetch: func(cluster *client.Client, names []string) (client.MaintenanceResponse, error) {
			request := client.MaintenanceRequest{Nodes: names, Zone: *zone, DurationSeconds: new(int64(duration.Seconds()))}
			return cluster.SetMaintenance(command.Context(), request)
		},
		printText: func(output io.Writer, response client.MaintenanceResponse) {
			for _, node := range response.Nodes {
				if node.MaintenanceUntil.IsZero() {
					fmt.Fprintf(output, "%s: not in maintenance\n", node.Name)
				} else {
					fmt.Fprintf(output, "%s: in maintenance until %s\n", node.Name, node.MaintenanceUntil.Format(time.RFC3339))
				}
			}
		},
	}.attachTo(command)
}

func newNodeDrainDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain-disk NAME DIRECTORY",
		Short: "Move every volume off one blob disk",
		Long: "Move every volume off one --blob-dir of a storage node and wait until that is done.\nThe drain continues if the command is interrupted.\n" +
			"Name a directory inside the data directory relative to that, so the default one is \"blobs\".",
		Example: "  shredstore node drain-disk storage-4 /mnt/shredstore/disk-2/blobs",
		Args:    cobra.ExactArgs(2),
	}
	isCancel := command.Flags().Bool("cancel", false, "make the disk active again")
	isNoWait := command.Flags().Bool("no-wait", false, "return once the drain has started")
	return clusterReport[client.DiskStatus]{
		fetch: func(cluster *client.Client, arguments []string) (client.DiskStatus, error) {
			request := client.DiskDrainRequest{Node: arguments[0], Directory: arguments[1], Cancel: *isCancel}
			node, err := cluster.DrainDisk(command.Context(), request)
			progress := console.NewProgressLine(command)
			defer progress.Clear()
			for ; err == nil; node, err = cluster.GetNode(command.Context(), request.Node) {
				index := slices.IndexFunc(node.BlobDisks, func(disk client.DiskStatus) bool {
					return filepath.Clean(disk.Directory) == filepath.Clean(request.Directory)
				})
				if index < 0 {
					return client.DiskStatus{}, fmt.Errorf("the change is in force, but %s does not report %s; run the command again once it does", node.Name, request.Directory)
				}
				if disk := node.BlobDisks[index]; disk.State != client.NodeDraining || *isNoWait {
					return disk, nil
				}
				progress.Update("%d volumes left on %s", node.BlobDisks[index].VolumeCount, request.Directory)
				time.Sleep(drainPollInterval)
			}
			return client.DiskStatus{}, err
		},
		printText: func(output io.Writer, disk client.DiskStatus) {
			fmt.Fprintf(output, "%s: %s, %d volumes\n", disk.Directory, cmp.Or(disk.State, client.NodeActive), disk.VolumeCount)
		},
		checkResult: func(disk client.DiskStatus) error {
			if disk.State == "" && !*isCancel {
				return errors.New("the drain was canceled, or the disk was replaced")
			}
			return nil
		},
	}.attachTo(command)
}
