package payload

import (
	"net/url"
	"strings"
)

var quotedPairReplacer = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

// parseFormHeader splits a Content-Type or Content-Disposition. Mobile frameworks leave values
// unquoted and quotes unescaped, such as React Native's boundaries with a slash, and
// mime.ParseMediaType then returns no parameter at all.
func parseFormHeader(header string) (mediaType string, parameters map[string]string) {
	const maxParameterCount = 8
	mediaType, remainder, _ := strings.Cut(header, ";")
	parameters = map[string]string{}
	for range maxParameterCount {
		name, rest, hasValue := strings.Cut(remainder, "=")
		if !hasValue {
			break
		}
		name = strings.TrimSpace(name)
		name = name[strings.LastIndexAny(name, "; \t")+1:]
		parameters[strings.ToLower(name)], remainder = cutFormValue(rest)
	}
	return strings.ToLower(strings.TrimSpace(mediaType)), parameters
}

// cutFormValue returns the value that starts text, and what follows its semicolon. Of the quotes that
// a semicolon or the end follows, the first unescaped one ends a quoted value, or else the last.
func cutFormValue(text string) (value, rest string) {
	text = strings.TrimSpace(text)
	value, rest, _ = strings.Cut(text, ";")
	closingIndex, isEscaped := 0, false
	for index := 1; index < len(text) && text[0] == '"'; index++ {
		if text[index] == '"' {
			if suffix := strings.TrimSpace(text[index+1:]); suffix == "" || suffix[0] == ';' {
				closingIndex, rest = index, strings.TrimPrefix(suffix, ";")
				if !isEscaped {
					break
				}
			}
		}
		isEscaped = !isEscaped && text[index] == '\\'
	}
	if closingIndex == 0 {
		return strings.TrimSpace(value), rest
	}
	return quotedPairReplacer.Replace(text[1:closingIndex]), rest
}

// findFileName returns the file name of a Content-Disposition, without a directory.
func findFileName(parameters map[string]string) string {
	path := parameters["filename"]
	if extended := strings.SplitN(parameters["filename*"], "'", 3); len(extended) == 3 && strings.EqualFold(extended[0], "utf-8") {
		if decoded, err := url.PathUnescape(extended[2]); err == nil {
			path = decoded
		}
	}
	return path[strings.LastIndexAny(path, `/\`)+1:]
}
