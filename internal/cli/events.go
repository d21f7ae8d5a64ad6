package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
)

func init() { registerCommand(newEventsCommand) }

func newEventsCommand() *cobra.Command {
	var cursor string
	var follows, isJSON bool
	command := &cobra.Command{
		Use:   "events [--after CURSOR] [--follow]",
		Short: "Show who requested, cancelled, held, created or revoked what",
		Long: `Print the event log, one event to a line. Each line starts with the cursor that continues
after it. Users are named by subject, the hash that 'erase --json' and 'erasure list --json ID'
print. It needs the audit permission.`,
		Example: "  shredstore events\n  shredstore events --after 1042-1 --follow --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := newClient()
			if err != nil {
				return err
			}
			defer cluster.Close()
			printPage := func(events []client.Event) error { return printEvents(command.OutOrStdout(), events, isJSON) }
			// Reading the backlog first reports an unreachable cluster, which following would outwait.
			var page client.EventsResponse
			for ; ; cursor = page.Cursor {
				if page, err = cluster.ListEvents(command.Context(), cursor, 0); err != nil || len(page.Events) == 0 {
					break
				}
				if err := printPage(page.Events); err != nil {
					return err
				}
			}
			if err == nil && follows {
				if err = cluster.FollowEvents(command.Context(), cursor, printPage); errors.Is(err, context.Canceled) {
					return nil
				}
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&cursor, "after", "", "print only the events after `CURSOR`")
	flags.BoolVar(&follows, "follow", false, "keep printing new events until interrupted")
	flags.BoolVar(&isJSON, "json", false, "print one JSON object to a line")
	return command
}

func printEvents(destination io.Writer, events []client.Event, isJSON bool) error {
	output := bufio.NewWriter(destination)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for index := range events {
		if !isJSON {
			printEvent(output, &events[index])
		} else if err := encoder.Encode(&events[index]); err != nil {
			return err
		}
	}
	return output.Flush()
}

// printEvent quotes the text that callers chose.
func printEvent(output io.Writer, event *client.Event) {
	fmt.Fprintf(output, "%s %s %s", event.Cursor, formatTime(event.Time), event.Type)
	printField := func(format, value string) {
		if value != "" {
			fmt.Fprintf(output, format, value)
		}
	}
	printField(" subject=%s", event.Subject)
	if !event.DueAt.IsZero() {
		printField(" due_at=%s", formatTime(event.DueAt))
	}
	for _, name := range slices.Sorted(maps.Keys(event.Details)) {
		fmt.Fprintf(output, " %s=%q", name, event.Details[name])
	}
	printField(" access_key=%s", event.AccessKey)
	printField(" source=%q", event.Source)
	printField(" reference=%q", event.Reference)
	printField(" reference_hash=%s", event.ReferenceHash)
	fmt.Fprintln(output)
}
