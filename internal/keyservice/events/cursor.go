package events

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Cursor is a point between two events. The zero value precedes all of them.
type Cursor struct {
	// Position is that of a command. It also increases across recoveries.
	Position uint64
	// Offset counts the entries of that command's batch that precede the point.
	Offset uint64
}

func (c Cursor) String() string {
	return strconv.FormatUint(c.Position, 10) + "-" + strconv.FormatUint(c.Offset, 10)
}

// ParseCursor reads the output of Cursor.String. An empty text is the zero value.
func ParseCursor(text string) (cursor Cursor, err error) {
	if text == "" {
		return Cursor{}, nil
	}
	// The comparison below rejects every malformed text.
	position, offset, _ := strings.Cut(text, "-")
	cursor.Position, _ = strconv.ParseUint(position, 10, 63)
	cursor.Offset, _ = strconv.ParseUint(offset, 10, 63)
	if cursor.String() != text {
		return Cursor{}, fmt.Errorf("%.64q is not a cursor of the event log: %w", text, wire.ErrInvalid)
	}
	return cursor, nil
}
