package idlist

import (
	"bytes"
	"strconv"
	"strings"
)

// listedID is the ID of one data row.
type listedID struct {
	userID string
	line   int
}

// edges collects what tells whether the first and last rows are really IDs.
type edges struct {
	first, last listedID
	rowCount    int
	// hasDigits means that some ID has a digit, and hasOtherWord that one other than first has none.
	hasDigits, hasOtherWord bool
	// otherShapes describes the IDs other than first.
	otherShapes shapeSummary
	// minLength and maxLength describe the IDs before last.
	minLength, maxLength int
}

func (e *edges) addRow(row listedID) {
	length := len(e.last.userID)
	switch e.rowCount++; e.rowCount {
	case 1:
		e.first = row
	case 2:
		e.minLength, e.maxLength = length, length
	default:
		e.minLength, e.maxLength = min(e.minLength, length), max(e.maxLength, length)
	}
	if !isWord(row.userID) {
		e.hasDigits = true
	} else if row.userID != e.first.userID {
		e.hasOtherWord = true
	}
	if row.userID != e.first.userID {
		e.otherShapes.addID(row.userID)
	}
	e.last = row
}

func isWord(userID string) bool { return !strings.ContainsAny(userID, "0123456789") }

// checkText refuses an ID that may be a row count, a header, or the remainder of a longer
// ID in a file that was cut off.
func (e *edges) checkText(text []byte, hasHeader bool) error {
	if e.rowCount < 2 {
		return nil
	}
	// A footer may also count the header and itself. So do the IDs 1 to n, whose
	// last is not the shortest.
	count, err := strconv.Atoi(e.last.userID)
	if excess := count - (e.rowCount - 1); err == nil && (excess == 0 || excess > 0 && excess <= 2 && len(e.last.userID) < e.minLength) {
		return newRowCountError(e.last)
	}
	if e.first.userID == strconv.Itoa(e.rowCount-1) && len(e.first.userID) < len(e.last.userID) {
		return newRowCountError(e.first)
	}
	if e.hasDigits && !e.hasOtherWord && isWord(e.first.userID) && !hasHeader {
		return newLineError(e.first.line, "%q is the only ID without a digit, so it could be a header; "+
			"pass --column %[1]s if it is a header, or --literal if it is an ID", e.first.userID)
	}
	if reason := e.otherShapes.explainHeader(e.first.userID); reason != "" && !hasHeader {
		return newLineError(e.first.line, "%q %s, so it could be a header; "+
			"pass --column %[1]s if it is a header, or --literal if it is an ID", e.first.userID, reason)
	}
	if len(e.last.userID) < e.maxLength && bytes.HasSuffix(text, []byte(e.last.userID)) {
		return newLineError(e.last.line, "the file ends in %q without a line break, so it could be truncated inside a longer ID; "+
			"add a line break if the file is complete", e.last.userID)
	}
	return nil
}

func newRowCountError(row listedID) error {
	return newLineError(row.line, "%q could be the number of rows or a user ID; remove it, or pass --literal if it is an ID", row.userID)
}
