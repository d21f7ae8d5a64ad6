// Package faultswitch exists only in the instrumented binary of test/faults.
package faultswitch

import (
	"os"
	"path/filepath"
)

// IsEnabled reports whether the switch file called name exists, and if so appends
// one byte to it.
func IsEnabled(name string) bool {
	file, err := os.OpenFile(filepath.Join(os.Getenv("SHREDSTORE_SWITCH_DIRECTORY"), name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	_, _ = file.WriteString(".") // A missing count fails the test that waits for it.
	return true
}
