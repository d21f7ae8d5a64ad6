//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO does nothing, because only Linux has O_DIRECT.
func enableDirectIO(vfs.File) {}
