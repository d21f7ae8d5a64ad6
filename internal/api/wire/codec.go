package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// AppendUvarint appends a variable-length integer.
func AppendUvarint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendUint32 appends 4 big-endian bytes.
func AppendUint32(buffer []byte, value uint32) []byte {
	return binary.BigEndian.AppendUint32(buffer, value)
}

// AppendUint64 appends 8 big-endian bytes.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64(buffer, value)
}

// AppendBool appends one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends value after its length.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendString appends value after its length.
func AppendString(buffer []byte, value string) []byte {
	return append(AppendUvarint(buffer, uint64(len(value))), value...)
}

// Decoder reads what the Append functions wrote. After the first failure every
// method returns a zero value, so callers check Err or Finish once. Returned
// slices alias the input.
type Decoder struct {
	input  []byte
	offset int
	err    error
}

// NewDecoder returns a decoder at the start of input.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// Err returns the first failure, which wraps ErrInvalid.
func (d *Decoder) Err() error { return d.err }

// Finish returns Err, and also fails if input remains.
func (d *Decoder) Finish() error {
	if d.Remaining() > 0 {
		d.fail("end of message")
	}
	return d.err
}

// Offset returns the number of bytes consumed.
func (d *Decoder) Offset() int { return d.offset }

// Remaining returns the number of bytes not yet consumed.
func (d *Decoder) Remaining() int { return len(d.input) - d.offset }

func (d *Decoder) fail(expected string) {
	if d.err == nil {
		d.err = fmt.Errorf("expected %s at offset %d of %d bytes: %w", expected, d.offset, len(d.input), ErrInvalid)
	}
	d.offset = len(d.input)
}

// Next returns the next length bytes, or nil on failure.
func (d *Decoder) Next(length int) []byte {
	if length < 0 || length > d.Remaining() {
		d.fail("more bytes")
		return nil
	}
	start := d.offset
	d.offset += length
	return d.input[start:d.offset:d.offset]
}

// Fill copies the next len(destination) bytes into destination.
func (d *Decoder) Fill(destination []byte) { copy(destination, d.Next(len(destination))) }

// Byte decodes one byte.
func (d *Decoder) Byte() byte {
	if field := d.Next(1); field != nil {
		return field[0]
	}
	return 0
}

// Bool decodes the output of AppendBool.
func (d *Decoder) Bool() bool {
	value := d.Byte()
	if value > 1 {
		d.fail("a boolean")
	}
	return value == 1
}

// Flags decodes a byte in which only bits of validMask may be set.
func (d *Decoder) Flags(validMask byte) byte {
	flags := d.Byte()
	if flags&^validMask != 0 {
		d.fail("a set of flags")
		return 0
	}
	return flags
}

// Uint32 decodes the output of AppendUint32.
func (d *Decoder) Uint32() uint32 {
	if field := d.Next(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

// Uint64 decodes the output of AppendUint64.
func (d *Decoder) Uint64() uint64 {
	if field := d.Next(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// Uvarint decodes the output of AppendUvarint.
func (d *Decoder) Uvarint() uint64 {
	if d.offset < len(d.input) && d.input[d.offset] < 0x80 {
		d.offset++
		return uint64(d.input[d.offset-1])
	}
	value, length := binary.Uvarint(d.input[d.offset:])
	if length <= 0 {
		d.fail("a varint")
		return 0
	}
	d.offset += length
	return value
}

// Count decodes a varint element count. It fails if the remaining input cannot
// hold that many elements of minElementBytes, so the result is safe to allocate.
func (d *Decoder) Count(minElementBytes int) int {
	count := d.Uvarint()
	// A division would cost more than the rest of a typical field's decoding.
	if overflow, totalBytes := bits.Mul64(count, uint64(max(minElementBytes, 1))); overflow != 0 || totalBytes > uint64(d.Remaining()) {
		d.fail("a count that fits the message")
		return 0
	}
	return int(count)
}

// Bytes decodes the output of AppendBytes.
func (d *Decoder) Bytes() []byte {
	// Most fields have a length of one byte, and then need no further call.
	if rest := d.input[d.offset:]; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		d.offset += end
		return rest[1:end:end]
	}
	return d.Next(d.Count(1))
}

// Text decodes the output of AppendString.
func (d *Decoder) Text() string { return string(d.Bytes()) }
