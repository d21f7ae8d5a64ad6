package testutil

import "testing"

// ExpectKnownIssue is the assertion of a test that is expected to fail. isPresent says whether the open bug with that id
// has shown, and the test fails if it has not. The test must fail by itself on any other wrong result.
//
// Call it with a literal id, in a file named knownissues_test.go. test/knownissues compares those calls with the manual.
func ExpectKnownIssue(t testing.TB, id string, isPresent bool, format string, arguments ...any) {
	t.Helper()
	t.Logf(id+": "+format, arguments...)
	if !isPresent {
		t.Errorf("%s did not show; if it is fixed, make this a regular test and remove its row in docs/reference/known-issues.md", id)
	}
}

// ExpectKnownRace is ExpectKnownIssue for a bug that does not show in every run, so it only logs.
func ExpectKnownRace(t testing.TB, id string, isPresent bool, format string, arguments ...any) {
	t.Helper()
	if isPresent {
		ExpectKnownIssue(t, id, true, format, arguments...)
	} else {
		t.Logf("%s did not show in this run", id)
	}
}
