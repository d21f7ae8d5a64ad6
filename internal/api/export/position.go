package export

import (
	"bufio"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Position is the start of a frame in a stream. The zero value is the start of the stream.
type Position struct {
	Offset     int64
	FrameIndex uint32
}

// String returns the input of ParsePosition.
func (p Position) String() string { return fmt.Sprintf("%d-%d", p.Offset, p.FrameIndex) }

// ParsePosition returns the zero position for an empty text.
func ParsePosition(text string) (position Position, _ error) {
	if _, err := fmt.Sscanf(text, "%d-%d", &position.Offset, &position.FrameIndex); text != "" && (err != nil || position.String() != text || position.Offset < 0) {
		return Position{}, fmt.Errorf("position %.64q is not OFFSET-FRAME: %w", text, wire.ErrInvalid)
	}
	return position, nil
}

// GetPosition returns the position of the next frame.
func (r *Reader) GetPosition() Position { return Position{Offset: r.offset, FrameIndex: r.frameCount} }

// NewReaderAt returns the items of input from position on, which is zero or a result of Reader.GetPosition
// for a stream without chunks. At any other position Next fails with wire.ErrCorrupt.
func NewReaderAt(input io.ReadSeeker, position Position) (*Reader, error) {
	r, err := NewReader(input)
	if err != nil || position == (Position{}) {
		return r, err
	}
	_, err = input.Seek(position.Offset, io.SeekStart)
	r.input, r.offset, r.frameCount = bufio.NewReaderSize(input, bufferBytes), position.Offset, position.FrameIndex
	return r, err
}
