package idlist

import (
	"bytes"
	"regexp"
	"strings"
)

const separators = ",;\t|"

var separatorLinePattern = regexp.MustCompile(`^"?sep=([` + separators + `])`)

// findSeparator returns the separator that a first line "sep=;" names, or else the one beside
// the ID column's name in the header, or else the only one that occurs outside quotes. Whether
// the cells are then valid IDs never decides, since a wrong separator can cut an invalid ID
// into valid ones.
func findSeparator(text []byte, options Options) (rune, error) {
	if match := separatorLinePattern.FindSubmatch(text); match != nil {
		return rune(match[1][0]), nil
	}
	if name, _ := options.parseColumn(); name == "" {
		return findOnlySeparator(text)
	}
	var selected rune
	for _, separator := range separators {
		candidate := newParser(text, separator, options)
		if _, err := candidate.readHeader(); err != nil || candidate.firstWidth < 2 {
			continue
		}
		if selected != 0 {
			return 0, newMixedSeparatorsError(candidate.firstLine, selected, separator)
		}
		selected = separator
	}
	if selected == 0 {
		// The header is missing or has one column, so the parser refuses every row with a separator.
		selected, _ = findOnlySeparator(text)
	}
	return selected, nil
}

// findOnlySeparator returns the first separator outside quotes, comments and blank lines,
// with an error if another occurs too.
func findOnlySeparator(text []byte) (rune, error) {
	selected, isFound, isQuoted, lineNumber := ',', false, false, 0
	for line := range bytes.Lines(text) {
		lineNumber++
		if !isQuoted && (len(bytes.TrimSpace(line)) == 0 || startsWithComment(line)) {
			continue
		}
		for _, character := range string(line) {
			switch {
			case character == '"':
				isQuoted = !isQuoted
			case isQuoted || !strings.ContainsRune(separators, character):
			case isFound && character != selected:
				return selected, newMixedSeparatorsError(lineNumber, selected, character)
			default:
				selected, isFound = character, true
			}
		}
	}
	return selected, nil
}

func newMixedSeparatorsError(line int, first, second rune) error {
	return newLineError(line, "both %q and %q could be the separator; add a header and name the ID column with --column, "+
		"or name the separator in a first line such as sep=;", first, second)
}
