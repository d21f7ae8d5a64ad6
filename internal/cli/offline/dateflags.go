package offline

import (
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // Windows has no time zone database.

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/internal/cli/console"
	"github.com/harbornote/shredstore/internal/evidence/idlist"
)

// dateFlags describe the column of closure dates in an ID file.
type dateFlags struct{ column, order, timeZone string }

func (f *dateFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.column, "date-column", "", "header `NAME` or number of the column with each account's closure date, from which the deadline counts")
	flags.StringVar(&f.order, "date-order", "", "`ORDER` in dates such as 01/02/2027: dmy or mdy")
	flags.StringVar(&f.timeZone, "time-zone", "", "`ZONE` of closure dates without a UTC offset, such as Europe/Warsaw; required for a time of day, otherwise UTC")
}

func (f *dateFlags) parseOptions(command *cobra.Command) (options idlist.DateOptions, err error) {
	options = idlist.DateOptions{Column: strings.TrimSpace(f.column), Order: idlist.DateOrder(strings.ToLower(f.order))}
	switch {
	case options.Column == "" && (command.Flags().Changed("date-column") || *f != dateFlags{}):
		return options, console.NewUsageError("--date-column must name the column of closure dates")
	case options.Column != "" && (!command.Flags().Changed("file") || !command.Flags().Changed("column")):
		return options, console.NewUsageError("--date-column needs --file and --column")
	case !slices.Contains([]idlist.DateOrder{"", idlist.DayFirst, idlist.MonthFirst}, options.Order):
		return options, console.NewUsageError("--date-order is %q, expected dmy or mdy", f.order)
	case f.timeZone == "":
		return options, nil
	}
	if options.Location, err = time.LoadLocation(f.timeZone); err != nil {
		return options, console.NewUsageError("--time-zone is %q, expected a name such as UTC or Europe/Warsaw", f.timeZone)
	}
	return options, nil
}
