package wipe

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Sprintf is fmt.Sprintf, but keeps strings and errors out of the pooled buffers of package fmt, which nobody zeroes. Under
// keymem.Protect, the collector then zeroes every copy. Their verb must be %s, %v or %q, with an optional precision.
func Sprintf(format string, arguments ...any) string {
	if false {
		_ = fmt.Sprintf(format, arguments...) // This makes go vet check the callers.
	}
	var buffer []byte
	for {
		literal, rest, hasVerb := strings.Cut(format, "%")
		verbIndex := strings.IndexFunc(rest, func(character rune) bool { return !strings.ContainsRune("0123456789.+-# ", character) })
		if buffer = append(buffer, literal...); !hasVerb || verbIndex < 0 {
			return string(buffer)
		}
		directive := format[len(literal) : len(literal)+verbIndex+len("%s")]
		if format = rest[verbIndex+1:]; directive == "%%" || len(arguments) == 0 {
			buffer = append(buffer, '%')
			continue
		}
		buffer, arguments = appendArgument(buffer, directive, arguments[0]), arguments[1:]
	}
}

// Errorf returns an error with the text of Sprintf. It wraps no other.
func Errorf(format string, arguments ...any) error { return errors.New(Sprintf(format, arguments...)) }

func appendArgument(buffer []byte, directive string, argument any) []byte {
	text, isText := argument.(string)
	if err, isError := argument.(error); isError {
		text, isText = err.Error(), true
	}
	if !isText {
		return fmt.Appendf(buffer, directive, argument)
	}
	if digits, hasPrecision := strings.CutPrefix(directive[:len(directive)-1], "%."); hasPrecision {
		runeCount, _ := strconv.Atoi(digits)
		endIndex := 0
		for ; runeCount > 0 && endIndex < len(text); runeCount-- {
			_, size := utf8.DecodeRuneInString(text[endIndex:])
			endIndex += size
		}
		text = text[:endIndex]
	}
	if strings.HasSuffix(directive, "q") {
		return strconv.AppendQuote(buffer, text)
	}
	return append(buffer, text...)
}
