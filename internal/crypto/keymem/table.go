package keymem

import "sync/atomic"

// Table is a fixed-size array that owns keys. Load and StoreIfAbsent are
// lock-free; the caller orders Delete and Clear after every use of a loaded key.
type Table struct{ handles []atomic.Uint64 }

// NewTable returns a table of size empty elements.
func NewTable(size int) Table { return Table{handles: make([]atomic.Uint64, size)} }

func unpackKey(handle uint64) Key {
	return Key{index: uint32(handle >> 32), generation: uint32(handle)}
}

// Load returns the key at index, or the zero Key.
func (t Table) Load(index int) Key { return unpackKey(t.handles[index].Load()) }

// StoreIfAbsent takes ownership of key and returns the key now at index. If
// there already was one, it destroys key.
func (t Table) StoreIfAbsent(index int, key Key) Key {
	if t.handles[index].CompareAndSwap(0, uint64(key.index)<<32|uint64(key.generation)) {
		return key
	}
	key.Destroy()
	return t.Load(index)
}

// Delete destroys the key at index, if there is one.
func (t Table) Delete(index int) {
	if t.handles[index].Load() != 0 {
		unpackKey(t.handles[index].Swap(0)).Destroy()
	}
}

// Clear destroys every key.
func (t Table) Clear() {
	for index := range t.handles {
		t.Delete(index)
	}
}
