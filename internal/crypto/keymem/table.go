package keymem

import "sync/atomic"

const tablePageSize = 1024

type tablePage [tablePageSize]atomic.Uint64

// Table is a fixed-size array that owns keys. Load and StoreIfAbsent are
// lock-free; the caller orders Delete and Clear after every use of a loaded key.
type Table struct {
	// A page is allocated by its first StoreIfAbsent, because a new leader cannot serve during NewTable.
	pages []atomic.Pointer[tablePage]
}

// NewTable returns a table of size empty elements.
func NewTable(size int) Table {
	return Table{pages: make([]atomic.Pointer[tablePage], (size+tablePageSize-1)/tablePageSize)}
}

func unpackKey(handle uint64) Key {
	return Key{index: uint32(handle >> 32), generation: uint32(handle)}
}

// Load returns the key at index, or the zero Key.
func (t Table) Load(index int) Key {
	if page := t.pages[index/tablePageSize].Load(); page != nil {
		return unpackKey(page[index%tablePageSize].Load())
	}
	return Key{}
}

// StoreIfAbsent takes ownership of key and returns the key now at index. If
// there already was one, it destroys key.
func (t Table) StoreIfAbsent(index int, key Key) Key {
	page := &t.pages[index/tablePageSize]
	if page.Load() == nil {
		page.CompareAndSwap(nil, new(tablePage))
	}
	if page.Load()[index%tablePageSize].CompareAndSwap(0, uint64(key.index)<<32|uint64(key.generation)) {
		return key
	}
	key.Destroy()
	return t.Load(index)
}

// Delete destroys the key at index, if there is one.
func (t Table) Delete(index int) {
	if page := t.pages[index/tablePageSize].Load(); page != nil {
		page.deleteKey(index % tablePageSize)
	}
}

func (p *tablePage) deleteKey(index int) {
	if p[index].Load() != 0 {
		unpackKey(p[index].Swap(0)).Destroy()
	}
}

// Clear destroys every key.
func (t Table) Clear() {
	for pageIndex := range t.pages {
		if page := t.pages[pageIndex].Load(); page != nil {
			for index := range tablePageSize {
				page.deleteKey(index)
			}
		}
	}
}
