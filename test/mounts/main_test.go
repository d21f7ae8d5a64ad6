// Package mounts runs real processes on mounts that are missing, empty, exchanged,
// read-only or rolled back, and runs destructive commands with plausible mistakes.
package mounts

import (
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.MainWithMounts(m) }
