//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadLines requests each cache line of 64 bytes that the range touches, and at least one.
//
//go:noescape
func loadLines(start unsafe.Pointer, sizeBytes uintptr)
