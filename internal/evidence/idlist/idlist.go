// Package idlist reads lists of user IDs as people export them: one ID per
// line, or one column of a delimited table. Erasure is irreversible, so it
// validates the whole input and refuses whatever has two plausible readings.
//
// The separator is the one that a first line such as "sep=;" names, or else the one beside the ID column's name in
// the header, or else the only one that occurs outside quotes. Duplicates, blank rows, lines that start with "# ",
// titles above the header and repeated headers are skipped.
//
// These are always refused:
//
//   - An invalid ID, an empty ID cell, an unclosed quote, or a row with more or fewer cells than the first.
//   - Several columns without Options.Column, or two kinds of separator in a table without a header.
//   - A first line such as "user_id" that Options.Column does not name, or a second header with the columns in
//     another order.
//   - Rows such as "481,190,700", which could be one number or several columns.
//   - A quoted cell of several lines that has enough separators to hide a row.
//
// These are refused unless Options.Literal is set:
//
//   - A first line that is the only one without a digit, has another form than all other IDs, or is a column name in
//     another language or from an export tool.
//   - A row that starts with "#" but not "# ", with "//" or with "--".
//   - "null", "none", "nan", "undefined", "total", or a reformatted number such as "1234.0".
//   - A first or last ID that equals the number of rows.
//   - A last ID that has no line break after it and is shorter than another, as in a truncated file.
//
// A closure date is RFC 3339, or a date such as "2027-01-04", "20270104" or "4 Jan 2027" with an optional time. An
// empty cell, a two-digit year, a serial number, a year outside 1990 to 2098, and two dates for one ID are refused.
package idlist

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxInputBytes is the size limit of the decoded input.
const MaxInputBytes = 1 << 30

const (
	zipMagic          = "PK\x03\x04"
	compoundFileMagic = "\xd0\xcf\x11\xe0"
)

// Options resolves what the input leaves open.
type Options struct {
	// Column is the header name of the ID column, or its 1-based number in a
	// table without a header. It may be empty if there is only one column.
	Column string
	// Literal accepts valid IDs that resemble a missing value, a row count, an unusual header, a
	// truncated ID or a number reformatted by a spreadsheet, and rows that resemble a comment.
	Literal bool
	// Dates selects and describes a column of closure dates. It may be zero.
	Dates DateOptions
}

// parseColumn returns the name of the ID column, or else "" and its index.
func (o Options) parseColumn() (name string, index int) {
	name = strings.TrimSpace(o.Column)
	if number, err := strconv.Atoi(name); err == nil && number > 0 {
		return "", number - 1
	}
	return name, 0
}

// List is a validated input.
type List struct {
	// UserIDs are distinct, valid and in input order. There is at least one.
	UserIDs []string
	// ClosedAtMillis has the closure time of each ID, if Options.Dates names a column.
	// A date without a time of day stands for the last millisecond of that day.
	ClosedAtMillis []int64
	// ClosureSpanMillis has the time from the start of each such day to its ClosedAtMillis, and 0 for a time of day.
	ClosureSpanMillis []int32
	// DuplicateCount is the number of rows that repeated an earlier ID.
	DuplicateCount int
	// SkippedLines are the numbers of the title, header and comment lines.
	SkippedLines []int
}

// LineError is the reason for refusing the input, and where it arose.
type LineError struct {
	Line   int
	Reason string
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Reason) }

func newLineError(line int, format string, arguments ...any) error {
	return &LineError{Line: line, Reason: fmt.Sprintf(format, arguments...)}
}

// Read parses all of input, which is UTF-8, or UTF-16 with a byte order mark.
func Read(input io.Reader, options Options) (List, error) {
	decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	text, err := io.ReadAll(io.LimitReader(decoded, MaxInputBytes+1))
	if err != nil {
		return List{}, err
	}
	if len(text) > MaxInputBytes {
		return List{}, fmt.Errorf("input exceeds %d bytes; split it", MaxInputBytes)
	}
	if bytes.HasPrefix(text, []byte(zipMagic)) || bytes.HasPrefix(text, []byte(compoundFileMagic)) {
		return List{}, errors.New("input is a spreadsheet (.xlsx, .xls, .ods) or an archive; export it as CSV")
	}
	if bytes.ContainsRune(text, '\r') {
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	separator, err := findSeparator(text, options)
	if err != nil {
		return List{}, err
	}
	table := newParser(text, separator, options)
	if err := table.parseText(); err != nil {
		return List{}, err
	}
	if len(table.list.UserIDs) == 0 {
		return List{}, errors.New("input contains no user ID")
	}
	return table.list, nil
}
