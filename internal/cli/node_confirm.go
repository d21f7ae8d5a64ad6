package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func newNodeConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm NAME",
		Short: "Confirm that a key node's seal store is on its intended medium",
		Long: `Confirm that the seal store that a running key node now uses is on its intended medium,
and wait until it holds a share of the root. Check the node's mounts first: the node's former
store is given up for good, and confirming a majority of stores on wrong mounts loses all data.`,
		Example: "  shredstore node confirm key-2\n  shredstore node confirm key-2 --destroyed",
		Args:    cobra.ExactArgs(1),
	}
	isDestroyed := command.Flags().Bool("destroyed", false, "state instead that the node's former seal stores are destroyed")
	return clusterReport[client.ConfirmRequest]{
		fetch: func(cluster *client.Client, arguments []string) (client.ConfirmRequest, error) {
			request := client.ConfirmRequest{Node: arguments[0], IsDestroyed: *isDestroyed}
			return request, cluster.ConfirmNode(command.Context(), request)
		},
		printText: func(output io.Writer, request client.ConfirmRequest) {
			if request.IsDestroyed {
				fmt.Fprintf(output, "%s: its former seal stores are recorded as destroyed\n", request.Node)
			} else {
				fmt.Fprintf(output, "%s: its seal store is confirmed and holds a share\n", request.Node)
			}
		},
	}.attachTo(command)
}
