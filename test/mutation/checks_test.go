package mutation

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var checkPattern = regexp.MustCompile(`^(Test\w+) +(true|false|skip|return) +(.*)\{\{(.+)\}\}(.*)$`)

// check is one line of checks.txt.
type check struct {
	line     int
	testName string
	// removal is the value that the expression takes, "skip" for a statement, or "return" to return nil before one.
	removal string
	// The check's text is at the bytes start to end of the file at path.
	path       string
	start, end int
}

// wrapText returns text with its switch.
func (c check) wrapText(text string) string {
	switch c.removal {
	case "true":
		return fmt.Sprintf(`(removedCheck == "%d" || (%s))`, c.line, text)
	case "false":
		return fmt.Sprintf(`(removedCheck != "%d" && (%s))`, c.line, text)
	case "return":
		return fmt.Sprintf(`if removedCheck == "%d" { return nil }; %s`, c.line, text)
	}
	return fmt.Sprintf(`if removedCheck != "%d" { %s }`, c.line, text)
}

func readChecks(t *testing.T, fileName string) (checks []check) {
	var path, source string
	for index, line := range strings.Split(string(testutil.RequireValue(os.ReadFile(filepath.Join("testdata", fileName)))), "\n") {
		switch match := checkPattern.FindStringSubmatch(line); {
		case line == "" || strings.HasPrefix(line, "#"):
		case strings.HasPrefix(line, "["):
			path = filepath.Join(getInternalDirectory(), strings.Trim(line, "[]"))
			source = string(testutil.RequireValue(os.ReadFile(path)))
		case match == nil:
			t.Errorf("%s:%d is malformed", fileName, index+1)
		default:
			before, text, after := unescape(match[3]), unescape(match[4]), unescape(match[5])
			if count := strings.Count(source, before+text+after); count != 1 {
				t.Errorf("%s:%d: %s has %d occurrences of this text, expected 1; update the line to the check's new form", fileName, index+1, path, count)
			}
			start := strings.Index(source, before+text+after) + len(before)
			checks = append(checks, check{line: index + 1, testName: match[1], removal: match[2], path: path, start: start, end: start + len(text)})
		}
	}
	if t.Failed() {
		t.FailNow()
	}
	return checks
}

func unescape(text string) string { return strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(text) }
