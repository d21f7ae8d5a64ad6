package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// confirmForcedRemoval asks before --force, which is meant for lost nodes, removes one that is running.
func confirmForcedRemoval(command *cobra.Command, cluster *client.Client, name string) (wasAsked bool, _ error) {
	node, err := cluster.GetNode(command.Context(), name)
	if errors.Is(err, client.ErrNotFound) {
		return false, nil // The removal refuses an unknown name, and accepts a node that has not registered.
	} else if err != nil || !node.IsUp || node.Role == wire.RoleKey.String() {
		return false, err // The removal always refuses a member of the key service.
	}
	// A node still counts as up for some seconds after it has stopped.
	verdict, err := cluster.PreviewSafeToStop(command.Context(), name)
	if err == nil && len(verdict.DownNodes) > 0 {
		return false, nil
	}
	question := fmt.Sprintf("%s is running. Removing it locks it out for good", name)
	if replicaCount := node.ReplicaCount + node.VolumeCount; replicaCount > 0 {
		question += fmt.Sprintf(", and gives up its %d replicas", replicaCount)
	}
	switch {
	case err != nil:
		question += fmt.Sprintf(".\nPartitions may lose their majority; the check for that failed: %v", err)
	case !verdict.IsSafe:
		question += ".\nWithout it, " + strings.Join(verdict.Reasons, "; ")
	}
	return true, confirmAction(command, question+".\nRemove it?")
}
