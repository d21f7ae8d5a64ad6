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

// matchBelow has no bit of highBits unless a byte of word is below limit, which is at most 0x80.
func matchBelow(word, limit uint64) uint64 { return (word - lowBits*limit) &^ word }

// matchByte has no bit of highBits unless a byte of word equals character.
func matchByte(word, character uint64) uint64 { return matchBelow(word^lowBits*character, 1) }

// readLastWord returns the last bytes of text. It fills the word of a short text with a letter, which no class has.
func readLastWord(text []byte) uint64 {
	if len(text) >= wordBytes {
		return binary.LittleEndian.Uint64(text[len(text)-wordBytes:])
	}
	word := uint64(lowBits * 'a')
	for _, character := range text {
		word = word<<8 | uint64(character)
	}
	return word
}

func matchControl(word uint64) uint64 { return matchBelow(word, ' ') | matchByte(word, 0x7f) }

// matchMarkup tests two characters at once: < and > differ in one bit, and so do " and &.
func matchMarkup(word uint64) uint64 {
	return matchBelow(word, ' ') | matchByte(word|lowBits*('<'^'>'), '>') | matchByte(word|lowBits*('"'^'&'), '&')
}

// HasControl reports whether text has a byte below 0x20, or the byte 0x7f.
func HasControl(text string) bool {
	rest := wipe.AliasBytes(text)
	matches := matchControl(readLastWord(rest))
	for ; len(rest) > wordBytes; rest = rest[wordBytes:] {
		matches |= matchControl(binary.LittleEndian.Uint64(rest))
	}
	return matches&highBits != 0
}

// HasMarkup reports whether text has a byte below 0x20, or one of < > & ".
func HasMarkup(text string) bool {
	rest := wipe.AliasBytes(text)
	matches := matchMarkup(readLastWord(rest))
	for ; len(rest) > wordBytes; rest = rest[wordBytes:] {
		matches |= matchMarkup(binary.LittleEndian.Uint64(rest))
	}
	return matches&highBits != 0
}
