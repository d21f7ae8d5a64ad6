package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

const (
	// maxPaddedDigits is the length of the largest 64-bit number.
	maxPaddedDigits         = 20
	maxConcurrentZeroChecks = 4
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
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	checks, ctx := errgroup.WithContext(command.Context())
	checks.SetLimit(maxConcurrentZeroChecks)
	checkedCount := 0
	for batch := range listPaddedIDs(userIDs) {
		if ctx.Err() != nil {
			break
		}
		checks.Go(func() error { return refuseExistingUsers(ctx, cluster, batch) })
		checkedCount += len(batch)
		progress.Update("Checked %d IDs with leading zeros; --literal omits this check", checkedCount)
	}
	return cmp.Or(checks.Wait(), command.Context().Err())
}

func refuseExistingUsers(ctx context.Context, cluster *client.Client, paddedIDs []string) error {
	users, err := cluster.GetSchedules(ctx, paddedIDs...)
	if err != nil {
		return fmt.Errorf("check the IDs for removed leading zeros (nothing was changed; --literal omits the check): %w", err)
	}
	if index := slices.IndexFunc(users, func(user client.Schedule) bool { return user.Existed }); index >= 0 {
		return fmt.Errorf("the file lists the number of user %s with fewer leading zeros, which a spreadsheet may have removed. "+
			"Nothing was changed. Export the IDs as text, or pass --literal if they are right", paddedIDs[index])
	}
	return nil
}

// listPaddedIDs yields batches of the forms with more leading zeros of the numeric userIDs, except those in userIDs.
func listPaddedIDs(userIDs []string) iter.Seq[[]string] {
	isListed := map[string]bool{}
	for _, userID := range userIDs {
		if userID[0] == '0' {
			isListed[userID] = true
		}
	}
	return func(yield func([]string) bool) {
		var batch []string
		for _, userID := range userIDs {
			if strings.Trim(userID, "0123456789") != "" {
				continue
			}
			// A listed form yields the longer ones in its own turn.
			for padded := "0" + userID; len(padded) <= maxPaddedDigits && !isListed[padded]; padded = "0" + padded {
				if batch = append(batch, padded); len(batch) < client.MaxBatchUsers {
					continue
				}
				if !yield(batch) {
					return
				}
				batch = nil
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
