package cli

import (
	"fmt"
	"slices"
	"strings"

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

// refuseStrippedZeros fails if a numeric ID of the file is also a user with leading zeros, whom
// the file does not list. A spreadsheet removes those zeros, and the file then names another user.
func refuseStrippedZeros(command *cobra.Command, cluster *client.Client, idFile *console.IDFileFlags, userIDs []string) error {
	if !idFile.MayBeReformatted() {
		return nil
	}
	for batch := range slices.Chunk(listPaddedIDs(userIDs), client.MaxBatchUsers) {
		users, err := cluster.GetSchedules(command.Context(), batch...)
		if err != nil {
			return fmt.Errorf("check the IDs for removed leading zeros (nothing was changed; --literal omits the check): %w", err)
		}
		if index := slices.IndexFunc(users, func(user client.Schedule) bool { return user.Existed }); index >= 0 {
			return fmt.Errorf("the file lists the number of user %s with fewer leading zeros, which a spreadsheet may have removed. "+
				"Nothing was changed. Export the IDs as text, or pass --literal if they are right", batch[index])
		}
	}
	return nil
}

// listPaddedIDs returns the forms with more leading zeros of the numeric userIDs, except those in
// userIDs. It takes the shortest IDs, since an ID that lost zeros is shorter than one that had none.
func listPaddedIDs(userIDs []string) (paddedIDs []string) {
	const maxCheckedIDs, maxDigits = 10_000, 20
	numbers := slices.DeleteFunc(slices.Clone(userIDs), func(userID string) bool { return strings.Trim(userID, "0123456789") != "" })
	slices.SortFunc(numbers, func(a, b string) int { return len(a) - len(b) })
	isKnown := map[string]bool{}
	for _, number := range numbers {
		if number[0] == '0' {
			isKnown[number] = true
		}
	}
	for _, number := range numbers[:min(len(numbers), maxCheckedIDs)] {
		for padded := "0" + number; len(padded) <= maxDigits; padded = "0" + padded {
			if !isKnown[padded] {
				isKnown[padded], paddedIDs = true, append(paddedIDs, padded)
			}
		}
	}
	return paddedIDs
}
