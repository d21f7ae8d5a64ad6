package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ownListingTimeout bounds how long the listing of its erasures delays the revocation of the caller's own key.
const ownListingTimeout = time.Second

// revocation is the JSON output of `access-key revoke`.
type revocation struct {
	AccessKeyID string `json:"revoked"`
	// Erasures have only the requests of the revoked key. They are nil if they could not be listed.
	Erasures []client.Schedule `json:"scheduled_erasures"`
}

func newAccessKeyRevokeCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "revoke ACCESS_KEY_ID",
		Short: "Revoke an access key",
		Long: `Revoke an access key at once. If a gateway does not answer, the command waits until its lease
has ended. The erasures that the key has scheduled still run, so the command
lists them; 'shredstore erasure cancel --access-key KEY' cancels them.`,
		Example: "  shredstore access-key revoke SK4ZJ7QW2M5XKD3TRB6N",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := loadClientConfig()
			if err != nil {
				return err
			}
			cluster, err := client.New(config)
			if err != nil {
				return err
			}
			defer cluster.Close()
			storedID := wire.GetStoredAccessKeyID(arguments[0])
			isOwnKey := storedID == wire.GetStoredAccessKeyID(config.AccessKeyID)
			var erasures []client.Schedule
			if isOwnKey { // It can list nothing afterwards.
				ctx, cancel := context.WithTimeout(command.Context(), ownListingTimeout)
				erasures, err = listErasuresOfKey(ctx, cluster, storedID)
				cancel()
			}
			if err := cluster.RevokeAccessKey(command.Context(), arguments[0]); err != nil {
				if isOwnKey && errors.Is(err, client.ErrDenied) {
					err = fmt.Errorf("%w. If the key is revoked, a gateway that does not answer may still accept it; "+
						"repeat the command with another admin key to wait for that gateway", err)
				}
				return fmt.Errorf("%w. No revocation cancels the erasures that a key has scheduled", err)
			}
			if !isOwnKey { // In this order the listing neither delays the revocation nor misses a last request.
				erasures, err = listErasuresOfKey(command.Context(), cluster, storedID)
			}
			if !isJSON {
				fmt.Fprintln(command.OutOrStdout(), "Revoked", arguments[0])
			}
			if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Any erasures that the key has scheduled will still run, and listing them failed: %v\n", err)
			} else if len(erasures) > 0 {
				printErasuresOfKey(command.ErrOrStderr(), erasures)
			}
			if err != nil || len(erasures) > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "To cancel them: shredstore erasure cancel --access-key %s (--dry-run lists them)\n", storedID)
			}
			if isJSON {
				return printJSON(command, revocation{AccessKeyID: arguments[0], Erasures: erasures})
			}
			return nil
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

// listErasuresOfKey returns the users for whom accessKeyID has a waiting request, the earliest first.
func listErasuresOfKey(ctx context.Context, cluster *client.Client, accessKeyID string) ([]client.Schedule, error) {
	erasures := []client.Schedule{}
	err := cluster.ListScheduledErasures(ctx, func(schedules []client.Schedule) error {
		for _, schedule := range schedules {
			schedule.Requests = slices.DeleteFunc(schedule.Requests, func(request client.ScheduledRequest) bool { return request.AccessKey != accessKeyID })
			if len(schedule.Requests) > 0 {
				erasures = append(erasures, schedule)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(erasures, func(left, right client.Schedule) int { return left.DueAt.Compare(right.DueAt) })
	return erasures, nil
}

func printErasuresOfKey(output io.Writer, erasures []client.Schedule) {
	fmt.Fprintf(output, "Erasures that the key has scheduled, and that will still run: %d. The first is due %s.\n", len(erasures), formatTime(erasures[0].DueAt))
	for index := range erasures[:min(len(erasures), maxPrintedUsers)] {
		printSchedule(output, &erasures[index])
	}
	if len(erasures) > maxPrintedUsers {
		fmt.Fprintf(output, "... and %d more\n", len(erasures)-maxPrintedUsers)
	}
}
