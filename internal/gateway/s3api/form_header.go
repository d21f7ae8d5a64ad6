package s3api

import (
	"net/url"
	"regexp"
	"strings"
)

// formParameterPattern captures a parameter's name, and its value with or without quotes. A
// quoted value ends at the first unescaped quote that a semicolon or the end follows.
var formParameterPattern = regexp.MustCompile(`([^\s;=]+)\s*=\s*(?:"((?:\\.|.)*?)"\s*|([^;]*))(?:;|$)`)

var quotedPairReplacer = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

// parseFormHeader splits a Content-Type or Content-Disposition. Mobile frameworks leave values
// unquoted and quotes unescaped, such as React Native's boundaries with a slash, and
// mime.ParseMediaType then returns no parameter at all.
func parseFormHeader(header string) (mediaType string, parameters map[string]string) {
	const maxParameterCount = 8
	mediaType, remainder, _ := strings.Cut(header, ";")
	parameters = map[string]string{}
	for _, match := range formParameterPattern.FindAllStringSubmatch(remainder, maxParameterCount) {
		name, quotedValue, unquotedValue := match[1], match[2], match[3]
		parameters[strings.ToLower(name)] = quotedPairReplacer.Replace(quotedValue) + strings.TrimSpace(unquotedValue)
	}
	return strings.ToLower(strings.TrimSpace(mediaType)), parameters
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
