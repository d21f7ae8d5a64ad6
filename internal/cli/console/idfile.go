package console

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/evidence/idlist"
)

// IDFileFlags are the flags of a command that reads a list of user IDs.
type IDFileFlags struct {
	path    string
	options idlist.Options
}

// Register adds the flags to command.
func (f *IDFileFlags) Register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.path, "file", "", "read user IDs from `FILE`: one per line, or CSV with --column; - is standard input")
	flags.StringVar(&f.options.Column, "column", "", "header `NAME` of the ID column, or its number (from 1) if the file has no header")
	flags.BoolVar(&f.options.Literal, "literal", false, "accept IDs that resemble a missing value (null), a row count, a comment, a truncated ID or a reformatted number (12.0, or 481 for 000481)")
}

// IsStandardInput reports whether the list is read from standard input.
func (f *IDFileFlags) IsStandardInput() bool { return f.path == "-" }

// MayBeReformatted reports whether the IDs come from a file that --literal does not vouch for.
func (f *IDFileFlags) MayBeReformatted() bool { return f.path != "" && !f.options.Literal }

// DescribeSource names the origin of the list for a report.
func (f *IDFileFlags) DescribeSource() string {
	name := cmp.Or(f.path, "command-line arguments")
	if f.IsStandardInput() {
		name = "standard input"
	}
	if f.options.Column != "" {
		name += ", column " + f.options.Column
	}
	return name
}

// read validates the whole file and returns its distinct user IDs in order. It
// reports skipped lines and duplicates on standard error.
func (f *IDFileFlags) read(command *cobra.Command, dates idlist.DateOptions) (idlist.List, error) {
	input, name := command.InOrStdin(), "standard input"
	if !f.IsStandardInput() {
		file, err := os.Open(f.path)
		if err != nil {
			return idlist.List{}, err
		}
		defer file.Close()
		input, name = file, f.path
	}
	options := f.options
	options.Dates = dates
	list, err := idlist.Read(input, options)
	if err != nil {
		return list, fmt.Errorf("%s: %w", name, err)
	}
	if count := len(list.SkippedLines); count > 0 {
		const maxListedLines = 10
		slices.Sort(list.SkippedLines)
		fmt.Fprintf(command.ErrOrStderr(), "Skipped title, header or comment lines: %v (%d in all)\n", list.SkippedLines[:min(count, maxListedLines)], count)
	}
	if list.DuplicateCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Skipped duplicate IDs: %d\n", list.DuplicateCount)
	}
	return list, nil
}

// ReadWithArguments returns the distinct user IDs of either arguments or the file.
func (f *IDFileFlags) ReadWithArguments(command *cobra.Command, arguments []string) ([]string, error) {
	list, err := f.ReadList(command, arguments, idlist.DateOptions{})
	return list.UserIDs, err
}

// ReadList is ReadWithArguments that also reads a column of dates from the file.
func (f *IDFileFlags) ReadList(command *cobra.Command, arguments []string, dates idlist.DateOptions) (list idlist.List, _ error) {
	switch {
	case (f.path == "") == (len(arguments) == 0):
		return list, NewUsageError("expected either user IDs or --file")
	case f.path != "":
		return f.read(command, dates)
	case f.options != idlist.Options{}:
		return list, NewUsageError("--column and --literal need --file")
	}
	isListed := map[string]bool{}
	for _, argument := range arguments {
		if err := client.ValidateUserID(argument); err != nil {
			return list, NewUsageError("%.80q: %w", argument, err)
		}
		if !isListed[argument] {
			isListed[argument] = true
			list.UserIDs = append(list.UserIDs, argument)
		}
	}
	return list, nil
}
