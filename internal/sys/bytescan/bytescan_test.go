package bytescan

import (
	"bytes"
	"strings"
	"testing"
)

func TestEachByteIsClassifiedAtEachOffset(t *testing.T) {
	if HasControl("") || HasMarkup("") {
		t.Error("the empty text has a match")
	}
	for _, filler := range []byte{' ', 'a', 0x80, 0xff} {
		for length := 1; length <= 2*wordBytes+1; length++ {
			for offset := range length {
				for character := range 256 {
					text := bytes.Repeat([]byte{filler}, length)
					text[offset] = byte(character)
					isControl, isMarkup := character < ' ' || character == 0x7f, character < ' ' || strings.IndexByte(`<>&"`, byte(character)) >= 0
					if HasControl(string(text)) != isControl || HasMarkup(string(text)) != isMarkup {
						t.Fatalf("text %q: expected HasControl %t and HasMarkup %t", text, isControl, isMarkup)
					}
				}
			}
		}
	}
}

func BenchmarkHasMarkup(b *testing.B) {
	etag := strings.Repeat("0123456789abcdef", 2)
	for b.Loop() {
		HasMarkup(etag)
	}
}
