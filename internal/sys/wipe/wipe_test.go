package wipe

import (
	"strings"
	"testing"
)

func isZero(text string) bool { return strings.Trim(text, "\x00") == "" }

func TestAppendZeroesOnlyTheReplacedBuffer(t *testing.T) {
	first := Append(make([]byte, 0, 4), "ab")
	second := Append(first, "cd")
	if string(first) != "ab" {
		t.Fatalf("buffer with spare capacity = %q, expected ab", first)
	}
	if third := Append(second, "e"); string(third) != "abcde" || !isZero(string(second)) {
		t.Errorf("buffers = %q and %q, expected zeros and abcde", second, third)
	}
}

func TestArenaKeepsEveryBufferUntilReset(t *testing.T) {
	var arena Arena
	adopted := []byte("adopted")
	arena.Adopt(adopted)
	texts := []string{AliasString(adopted)}
	for length := range 200 {
		texts = append(texts, arena.Concatenate("a", strings.Repeat("b", length)))
	}
	for length, text := range texts[1:] {
		if text != "a"+strings.Repeat("b", length) {
			t.Fatalf("text %d = %q before Reset", length, text)
		}
	}
	arena.Reset()
	for index, text := range texts {
		if !isZero(text) {
			t.Errorf("text %d = %q after Reset", index, text)
		}
	}
}
