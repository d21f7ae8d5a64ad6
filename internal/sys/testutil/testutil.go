// Package testutil holds the assertions and measurements that the tests of
// several packages share.
package testutil

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

const pollInterval = 2 * time.Millisecond

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireError ends the test unless err matches expected.
func RequireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}

// RequireValue returns value. It panics if err is not nil.
func RequireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls isSatisfied, and ends the test if it is still false after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}

// GetProcessorTime returns the user and system CPU time of the process.
func GetProcessorTime(t testing.TB) time.Duration {
	t.Helper()
	var usage syscall.Rusage
	RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
