package s3xml

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A key may contain characters that XML 1.0, and so encoding/xml, refuses. They pass through the
// decoder as controlEscape, followed by the rune controlBase plus their low byte.
const (
	controlEscape = '\x7f'
	controlBase   = 0x100
)

// referencePattern matches a character reference, or a section in which one is plain text.
var referencePattern = regexp.MustCompile(`(?s)&#(?:[0-9]+|x[0-9a-fA-F]+);|<!\[CDATA\[.*?(?:\]\]>|\z)|<!--.*?(?:-->|\z)|<\?.*?(?:\?>|\z)`)

// IsForbidden reports whether XML 1.0 forbids character, even as a reference.
func IsForbidden(character rune) bool {
	isControl := character < ' ' && character != '\t' && character != '\n' && character != '\r'
	return isControl || character == '\ufffe' || character == '\uffff'
}

func needsControlEscape(character rune) bool {
	return character == controlEscape || IsForbidden(character)
}

func appendControlEscape(buffer []byte, character rune) []byte {
	return utf8.AppendRune(append(buffer, controlEscape), controlBase+character&0xff)
}

// EscapeControls escapes such characters in document, whether they are literal or references.
func EscapeControls(document []byte) []byte {
	if bytes.ContainsFunc(document, needsControlEscape) {
		escaped := make([]byte, 0, len(document))
		for len(document) > 0 {
			character, size := utf8.DecodeRune(document)
			if needsControlEscape(character) {
				escaped = appendControlEscape(escaped, character)
			} else {
				escaped = append(escaped, document[:size]...)
			}
			document = document[size:]
		}
		document = escaped
	}
	if !bytes.Contains(document, []byte("&#")) {
		return document
	}
	return referencePattern.ReplaceAllFunc(document, escapeReference)
}

// escapeReference takes a match of referencePattern.
func escapeReference(match []byte) []byte {
	digits, base := string(bytes.Trim(match, "&#;")), 10
	if digits[0] == 'x' {
		digits, base = digits[1:], 16
	}
	if value, err := strconv.ParseUint(digits, base, 16); err == nil && needsControlEscape(rune(value)) {
		return appendControlEscape(nil, rune(value))
	}
	return match
}

// UnescapeControls reverses EscapeControls in the decoded text of an element.
func UnescapeControls(text string) string {
	isEscaped := false
	return strings.Map(func(character rune) rune {
		wasEscaped := isEscaped
		switch isEscaped = character == controlEscape; {
		case isEscaped:
			return -1
		case !wasEscaped:
			return character
		case character > controlBase+controlEscape:
			return 0xff00 | character&0xff
		}
		return character & 0xff
	}, text)
}
