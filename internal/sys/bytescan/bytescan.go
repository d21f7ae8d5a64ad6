// Package bytescan tests eight bytes of a text at a time for a class of characters.
package bytescan

import (
	"encoding/binary"

	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	wordBytes = 8
	lowBits   = 0x0101010101010101
	highBits  = 0x8080808080808080
)

// matchBelow is zero unless a byte of word is below limit, which is at most 0x80.
func matchBelow(word, limit uint64) uint64 { return (word - lowBits*limit) &^ word & highBits }

// matchByte is zero unless a byte of word equals character.
func matchByte(word, character uint64) uint64 { return matchBelow(word^lowBits*character, 1) }

// readWord returns the bytes of text from offset on. At the end of text, it repeats earlier bytes.
func readWord(text []byte, offset int) uint64 {
	if len(text) >= wordBytes {
		return binary.LittleEndian.Uint64(text[min(offset, len(text)-wordBytes):])
	}
	word := lowBits * uint64(text[0])
	for _, character := range text {
		word = word<<8 | uint64(character)
	}
	return word
}

// HasControl reports whether text has a byte below 0x20, or the byte 0x7f.
func HasControl(text string) bool {
	var matches uint64
	for offset := 0; offset < len(text); offset += wordBytes {
		word := readWord(wipe.AliasBytes(text), offset)
		matches |= matchBelow(word, ' ') | matchByte(word, 0x7f)
	}
	return matches != 0
}

// HasMarkup reports whether text has a byte below 0x20, or one of < > & ".
func HasMarkup(text string) bool {
	var matches uint64
	for offset := 0; offset < len(text); offset += wordBytes {
		word := readWord(wipe.AliasBytes(text), offset)
		matches |= matchBelow(word, ' ') | matchByte(word, '<') | matchByte(word, '>') | matchByte(word, '&') | matchByte(word, '"')
	}
	return matches != 0
}
