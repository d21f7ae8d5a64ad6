// Package prefetch asks the CPU to load memory into its cache, without waiting for it. A prefetch reads nothing that
// the program sees, so any address is safe, also nil and memory that another goroutine writes.
package prefetch

import "unsafe"

// Target has memory that its next use will read.
type Target interface {
	// Prefetch requests the memory that is depth pointers away from the target. It may read what lower depths have requested.
	Prefetch(depth int)
}

// LoadObject requests *object.
func LoadObject[Object any](object *Object) {
	loadLines(unsafe.Pointer(object), unsafe.Sizeof(*object))
}

// LoadPrefix requests the first sizeBytes at object.
func LoadPrefix[Object any](object *Object, sizeBytes uintptr) {
	loadLines(unsafe.Pointer(object), sizeBytes)
}

// LoadBytes requests the start of data. The CPU detects a longer sequential read by itself.
func LoadBytes(data []byte) {
	const maxBytes = 1 << 10
	loadLines(unsafe.Pointer(unsafe.SliceData(data)), uintptr(min(len(data), maxBytes)))
}
