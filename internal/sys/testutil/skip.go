package testutil

import (
	"fmt"
	"os"
	"testing"
)

// forbidSkipsVariable is set by .ci/run.
const forbidSkipsVariable = "SHREDSTORE_TEST_FORBID_SKIPS"

// SkipOutsideCI ends a test that lacks a program or a privilege. In CI it fails, so that no test is omitted unnoticed.
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	reason := fmt.Sprintf(format, arguments...)
	if os.Getenv(forbidSkipsVariable) != "" {
		t.Fatalf("%s forbids skipping this test: %s", forbidSkipsVariable, reason)
	}
	t.Skip(reason)
}
