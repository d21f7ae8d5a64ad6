package console

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	hoursPerDay = 24
	dayDuration = hoursPerDay * time.Hour
)

// parseDuration extends time.ParseDuration with a leading number of days, as in
// 35d or 1d12h. A day is 24 hours.
func parseDuration(text string) (time.Duration, error) {
	errSyntax := fmt.Errorf("duration is %q, expected numbers with the units d, h, m, s or ms, such as 35d or 1h30m", text)
	dayCount, remainder, hasDays := strings.Cut(text, "d")
	if !hasDays {
		dayCount, remainder = "0", text
	} else if remainder == "" {
		remainder = "0"
	}
	daysAsHours, daysErr := time.ParseDuration(dayCount + "h")
	duration, err := time.ParseDuration(remainder)
	isSigned := hasDays && strings.ContainsAny(text, "+-")
	if daysErr != nil || err != nil || isSigned || strings.Trim(dayCount, "0123456789.") != "" ||
		daysAsHours > (math.MaxInt64-max(duration, 0))/hoursPerDay {
		return 0, errSyntax
	}
	return daysAsHours*hoursPerDay + duration, nil
}

// FormatDuration is the inverse of parseDuration. It uses days for whole days.
func FormatDuration(duration time.Duration) string {
	if duration > dayDuration && duration%dayDuration == 0 {
		return fmt.Sprintf("%dd", duration/dayDuration)
	}
	return duration.String()
}

// durationValue is a pflag duration that also accepts days.
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	duration, err := parseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

// enableDayUnit makes every duration flag of command and its descendants a
// durationValue, so that commands declare theirs with pflag's own functions.
func enableDayUnit(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // the only zero default that --help omits for a custom value
		}
	})
	for _, subcommand := range command.Commands() {
		enableDayUnit(subcommand)
	}
}
