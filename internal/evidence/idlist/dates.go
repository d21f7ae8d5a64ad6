package idlist

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// DateOrder is the order of day and month in a numeric date that ends with the year.
type DateOrder string

// The date orders. The empty order refuses a date that has two readings.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

// Earlier and later years are placeholders for a missing date, such as 1970-01-01.
const minYear, maxYear = 1990, 2098

// DateOptions describes a column of closure dates.
type DateOptions struct {
	// Column is a header name or a 1-based number, like Options.Column.
	Column string
	Order  DateOrder
	// Location applies to values without a UTC offset. If it is nil, a date is in
	// UTC, and a time of day without an offset is refused.
	Location *time.Location
}

// dateLayout is an argument of time.Parse, with its properties.
type dateLayout struct {
	text               string
	order              DateOrder
	hasTime, hasOffset bool
}

// dateColumn is the state of a parser that concerns dates.
type dateColumn struct {
	index int
	// layouts is ordered by last use, so that a row usually needs one attempt.
	layouts []dateLayout
	// lastCell is the newest date, and maxLength the greatest length of any.
	lastCell  string
	maxLength int
}

func listDateLayouts(order DateOrder) (layouts []dateLayout) {
	dates := []dateLayout{{text: "20060102"}, {text: "Jan 2, 2006"}, {text: "January 2, 2006"}, {text: "Jan 2 2006"}, {text: "January 2 2006"},
		{text: "2 Jan 2006"}, {text: "2 January 2006"}, {text: "2-Jan-2006"}}
	for _, separator := range []string{"-", "/", "."} {
		dates = append(dates, dateLayout{text: "2006" + separator + "1" + separator + "2"})
		if order != MonthFirst {
			dates = append(dates, dateLayout{text: "2" + separator + "1" + separator + "2006", order: DayFirst})
		}
		if order != DayFirst {
			dates = append(dates, dateLayout{text: "1" + separator + "2" + separator + "2006", order: MonthFirst})
		}
	}
	for _, date := range dates {
		layouts = append(layouts, date)
		for _, clock := range []string{"T15:04:05", "T15:04", " 15:04:05", " 15:04", " 3:04:05 PM", " 3:04 PM"} {
			for _, offset := range []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
				layouts = append(layouts, dateLayout{date.text + clock + offset, date.order, true, offset != ""})
			}
		}
	}
	return layouts
}

var dateReplacer = strings.NewReplacer(" UTC", "Z", " GMT", "Z", "\u00a0", " ", "\u202f", " ")

// parseDate returns the instant in cell, or the last millisecond of its day if it has no time.
func (c *dateColumn) parseDate(cell string, options DateOptions) (time.Time, error) {
	text, location := dateReplacer.Replace(strings.ToUpper(cell)), cmp.Or(options.Location, time.UTC)
	for index, layout := range c.layouts {
		// The location is applied below, because midnight does not exist on every day.
		parsed, err := time.Parse(layout.text, text)
		if err != nil {
			continue
		}
		copy(c.layouts[1:], c.layouts[:index])
		c.layouts[0] = layout
		year, month, day := parsed.Date()
		switch {
		case year < minYear || year > maxYear:
			return time.Time{}, fmt.Errorf("is not in the years %d to %d, so it could stand for a missing date; correct it", minYear, maxYear)
		case layout.order != "" && options.Order == "" && day <= int(time.December) && day != int(month):
			return time.Time{}, fmt.Errorf("could be %d %s or %d %s; pass --date-order dmy if the day is first or mdy if the month is, or write YYYY-MM-DD",
				day, month, month, time.Month(day))
		case !layout.hasTime:
			return time.Date(year, month, day, 23, 59, 59, int(time.Second-time.Millisecond), location), nil
		case layout.hasOffset:
			return parsed, nil
		case options.Location == nil:
			return time.Time{}, errors.New("has a time of day but no UTC offset; pass --time-zone, such as UTC or Europe/Warsaw")
		}
		return time.ParseInLocation(layout.text, text, location)
	}
	if options.Order != "" {
		return time.Time{}, fmt.Errorf("is not a date with a four-digit year in the order %s; write YYYY-MM-DD, or correct --date-order", options.Order)
	}
	return time.Time{}, errors.New("is not a date with a four-digit year; write YYYY-MM-DD, or a time such as 2027-01-04T09:30:00Z")
}

// measureSpanMillis takes the last result of parseDate, and returns its List.ClosureSpanMillis.
func (c *dateColumn) measureSpanMillis(closedAt time.Time) int32 {
	if c.layouts[0].hasTime {
		return 0
	}
	return int32(closedAt.Sub(closedAt.AddDate(0, 0, -1)).Milliseconds() - 1)
}

// selectDateColumn resolves DateOptions.Column, once the header is known.
func (p *parser) selectDateColumn() error {
	name := strings.TrimSpace(p.options.Dates.Column)
	p.dates = dateColumn{index: slices.Index(p.headerNames, normalizeColumnName(name)), layouts: listDateLayouts(p.options.Dates.Order)}
	switch number, err := strconv.Atoi(name); {
	case err == nil && number > 0:
		p.dates.index = number - 1
	case p.header == nil:
		return newLineError(p.firstLine, "--date-column %q needs a header; pass the header name of the ID column to --column", name)
	case p.dates.index < 0:
		return newLineError(p.firstLine, "no column is named %q; the header is %.200q", name, strings.Join(p.header, ", "))
	case slices.Contains(p.headerNames[p.dates.index+1:], normalizeColumnName(name)):
		return newLineError(p.firstLine, "more than one column is named %q", name)
	}
	if p.dates.index == p.columnIndex {
		return newLineError(p.firstLine, "--column and --date-column both select column %d", p.columnIndex+1)
	}
	return nil
}

// addDate records the closure date in current for the ID at userIndex, which is
// either the next one or an earlier one that current repeats.
func (p *parser) addDate(current row, userIndex int) error {
	if p.options.Dates.Column == "" {
		return nil
	}
	if p.dates.layouts == nil {
		if err := p.selectDateColumn(); err != nil {
			return err
		}
	}
	cell := current.getCell(p.dates.index)
	if cell == "" {
		return newLineError(current.line, "the closure date in column %d is empty", p.dates.index+1)
	}
	p.dates.lastCell, p.dates.maxLength = cell, max(p.dates.maxLength, len(cell))
	closedAt, err := p.dates.parseDate(cell, p.options.Dates)
	switch {
	case err != nil:
		return newLineError(current.line, "the closure date %.80q %v", cell, err)
	case userIndex == len(p.list.ClosedAtMillis):
		p.list.ClosedAtMillis = append(p.list.ClosedAtMillis, closedAt.UnixMilli())
		p.list.ClosureSpanMillis = append(p.list.ClosureSpanMillis, p.dates.measureSpanMillis(closedAt))
	case p.list.ClosedAtMillis[userIndex] != closedAt.UnixMilli():
		return newLineError(current.line, "%q is listed above with a closure date other than %.80q; keep one of the rows", p.list.UserIDs[userIndex], cell)
	}
	return nil
}

// checkLastDate refuses a date that may be the remainder of a longer one in a file
// that was cut off, such as 2027-01-2.
func (p *parser) checkLastDate(text []byte) error {
	if last := p.dates.lastCell; len(last) < p.dates.maxLength && bytes.HasSuffix(text, []byte(last)) {
		return newLineError(p.edges.last.line, "the file ends in %q without a line break, so it could be truncated inside a longer date; "+
			"add a line break if the file is complete", last)
	}
	return nil
}
