package cli

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/evidence/idlist"
)

// idFileFlags are the flags of a command that reads a list of user IDs.
type idFileFlags struct {
	path    string
	options idlist.Options
}

func (f *idFileFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.path, "file", "", "read user IDs from `FILE`: one per line, or CSV with --column; - is standard input")
	flags.StringVar(&f.options.Column, "column", "", "header `NAME` of the ID column, or its number (from 1) if the file has no header")
	flags.BoolVar(&f.options.Literal, "literal", false, "accept IDs that resemble a header (user_id), a missing value (null), a row count, a truncated ID or a reformatted number (12.0)")
}

func (f *idFileFlags) isStandardInput() bool { return f.path == "-" }

// read validates the whole file and returns its distinct user IDs in order. It
// reports skipped lines and duplicates on standard error.
func (f *idFileFlags) read(command *cobra.Command) ([]string, error) {
	input, name := command.InOrStdin(), "standard input"
	if !f.isStandardInput() {
		file, err := os.Open(f.path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input, name = file, f.path
	}
	list, err := idlist.Read(input, f.options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if count := len(list.SkippedLines); count > 0 {
		const maxListedLines = 10
		slices.Sort(list.SkippedLines)
		fmt.Fprintf(command.ErrOrStderr(), "Skipped title, header or comment lines: %v (%d in all)\n", list.SkippedLines[:min(count, maxListedLines)], count)
	}
	if list.DuplicateCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Skipped duplicate IDs: %d\n", list.DuplicateCount)
	}
	return list.UserIDs, nil
}

// readWithArguments returns the distinct user IDs of either arguments or the file.
func (f *idFileFlags) readWithArguments(command *cobra.Command, arguments []string) ([]string, error) {
	switch {
	case (f.path == "") == (len(arguments) == 0):
		return nil, newUsageError("expected either user IDs or --file")
	case f.path != "":
		return f.read(command)
	case f.options != idlist.Options{}:
		return nil, newUsageError("--column and --literal need --file")
	}
	var userIDs []string
	isListed := map[string]bool{}
	for _, argument := range arguments {
		if err := client.ValidateUserID(argument); err != nil {
			return nil, newUsageError("%.80q: %w", argument, err)
		}
		if !isListed[argument] {
			isListed[argument] = true
			userIDs = append(userIDs, argument)
		}
	}
	return userIDs, nil
}
