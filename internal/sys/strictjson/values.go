package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	maxDepth = 32
	// maxMemberCount bounds the names that the search for a repeated one keeps. An object's metadata has under half as many.
	maxMemberCount = 4096
	whitespace     = " \t\r\n"
)

var errInvalidText = errors.New("the text has invalid UTF-8 or an unpaired surrogate, expected Unicode")

// Value is one value of a document.
type Value struct {
	// Depth is 0 for the document, and 1 for its members or elements.
	Depth int
	// Index is the position among the members or elements of the parent.
	Index int
	// Name is that of the innermost member that is or contains the value.
	Name    string
	Encoded []byte
}

// IsNull reports whether the value is null.
func (v Value) IsNull() bool { return v.Encoded[0] == 'n' }

// IsEmpty reports whether the value is "", [] or {}.
func (v Value) IsEmpty() bool {
	if v.Encoded[0] == '[' || v.Encoded[0] == '{' {
		return len(bytes.TrimLeft(v.Encoded[1:], whitespace)) == 1
	}
	return string(v.Encoded) == `""`
}

// NewMissingError returns the refusal of a value that is null or empty.
func (v Value) NewMissingError() error {
	if v.Depth == 0 {
		return fmt.Errorf("the document is %.32s", v.Encoded)
	}
	return wipe.Errorf("the member %.64q has %.32s in place of a value; give it one or omit it", v.Name, string(v.Encoded))
}

// VisitValues passes each value of data to visit, a container after its contents. It refuses malformed JSON, text for which
// encoding/json would put U+FFFD, and an object with two members whose names are equal apart from their case.
// Its memory does not grow with the number of values.
func VisitValues(data []byte, visit func(Value) error) error {
	if !json.Valid(data) {
		return json.Unmarshal(data, new(struct{})) // This describes the syntax error.
	}
	if !utf8.Valid(data) {
		return errInvalidText
	}
	return (&scanner{data: data, visit: visit}).scanValue(Value{})
}

// scanner requires that data is valid JSON.
type scanner struct {
	data   []byte
	offset int
	visit  func(Value) error
}

// skipSeparators returns the first byte of the next value, name or closing bracket.
func (s *scanner) skipSeparators() byte {
	for strings.IndexByte(whitespace+",:", s.data[s.offset]) >= 0 {
		s.offset++
	}
	return s.data[s.offset]
}

func (s *scanner) scanValue(value Value) (err error) {
	firstByte := s.skipSeparators()
	start := s.offset
	switch firstByte {
	case '{', '[':
		err = s.scanContainer(value, firstByte == '{')
	case '"':
		err = s.scanString()
	default:
		for s.offset < len(s.data) && strings.IndexByte(whitespace+",]}", s.data[s.offset]) < 0 {
			s.offset++
		}
	}
	if err != nil {
		return err
	}
	value.Encoded = s.data[start:s.offset]
	return s.visit(value)
}

func (s *scanner) scanContainer(container Value, isObject bool) (err error) {
	if container.Depth >= maxDepth {
		return fmt.Errorf("the nesting exceeds %d levels", maxDepth)
	}
	s.offset++
	seenNames := map[string]bool{}
	for child := (Value{Depth: container.Depth + 1, Name: container.Name}); ; child.Index++ {
		if next := s.skipSeparators(); next == '}' || next == ']' {
			s.offset++
			return nil
		}
		if isObject {
			if child.Name, err = s.scanName(seenNames); err != nil {
				return err
			}
		}
		if err := s.scanValue(child); err != nil {
			return err
		}
	}
}

// scanName adds the name of the next member to seenNames.
func (s *scanner) scanName(seenNames map[string]bool) (string, error) {
	start := s.offset
	if err := s.scanString(); err != nil {
		return "", err
	}
	name := string(s.data[start+1 : s.offset-1])
	if strings.Contains(name, `\`) {
		var unescaped string
		_ = json.Unmarshal(s.data[start:s.offset], &unescaped) // The string is valid.
		name = unescaped
	}
	foldedName := FoldName(name)
	if seenNames[foldedName] {
		return "", wipe.Errorf("the member %.64q appears twice in one object, or differs from another only in case", name)
	} else if len(seenNames) >= maxMemberCount {
		return "", fmt.Errorf("an object has more than %d members", maxMemberCount)
	}
	seenNames[foldedName] = true
	return name, nil
}

// FoldName returns one lower-case text for all names that encoding/json matches to the same field. That
// package also folds U+017F and U+212A to ASCII.
func FoldName(name string) string { return strings.ToLower(strings.ToUpper(name)) }

func (s *scanner) scanString() error {
	for s.offset++; s.data[s.offset] != '"'; {
		if s.data[s.offset] != '\\' {
			s.offset++
		} else if first, isUnicode := s.scanUnicodeEscape(); !isUnicode {
			s.offset += len(`\n`)
		} else if utf16.IsSurrogate(first) {
			if second, _ := s.scanUnicodeEscape(); utf16.DecodeRune(first, second) == utf8.RuneError {
				return errInvalidText
			}
		}
	}
	s.offset++
	return nil
}

func (s *scanner) scanUnicodeEscape() (codeUnit rune, found bool) {
	digits, found := bytes.CutPrefix(s.data[s.offset:], []byte(`\u`))
	if !found {
		return 0, false
	}
	const digitCount = 4
	parsed, _ := strconv.ParseUint(string(digits[:digitCount]), 16, 16) // The escape is valid.
	s.offset += len(`\u`) + digitCount
	return rune(parsed), true
}
