// Package mounts runs real processes on mounts that are missing, empty, exchanged,
// read-only or rolled back, and runs destructive commands with plausible mistakes.
//
//	go test ./test/mounts
//	SHREDSTORE_LONG_TESTS=1 go test -timeout 30m ./test/mounts    # every combination
//
// Each data directory, seal directory, blob directory, backup repository and key archive is made missing, empty,
// read-only, rolled back, or another node's, role's or cluster's, at start and while running, on one node and on all.
// During the fault no read may be wrong, and what status, safe-to-stop and audit say is put to the test. Once the
// original is back, every acknowledged object must be readable without any command, and the other cluster's files must
// be unchanged. A second test runs destructive commands with plausible mistakes, and requires that nothing changes.
// Both are skipped where the kernel forbids user namespaces.
package mounts

import (
	"testing"

	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.MainWithMounts(m) }
