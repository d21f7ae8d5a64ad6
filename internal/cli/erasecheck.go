package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

// refuseUnknownUsers fails if any of userIDs was never a user. Such a list is
// likely to hold other IDs than the cluster's, some of which match by accident.
func refuseUnknownUsers(command *cobra.Command, cluster *client.Client, userIDs []string) error {
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	var unknownIDs []string
	checkedCount := 0
	for batch := range slices.Chunk(userIDs, client.MaxBatchUsers) {
		users, err := cluster.GetUserStates(command.Context(), batch...)
		if err != nil {
			return fmt.Errorf("check the IDs against the cluster (nothing was changed): %w", err)
		}
		for _, user := range users {
			if !user.Existed {
				unknownIDs = append(unknownIDs, user.User)
			}
		}
		checkedCount += len(batch)
		progress.Update("Checked %d of %d IDs", checkedCount, len(userIDs))
	}
	if len(unknownIDs) > 0 {
		return fmt.Errorf("%s of the %d listed never existed, so this may be the wrong file or column. Nothing was changed. "+
			"--include-unknown erases the others and blocks these IDs for good", summarizeUserIDs(unknownIDs), len(userIDs))
	}
	return nil
}
