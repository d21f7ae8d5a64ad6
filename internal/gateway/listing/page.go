package listing

import (
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
)

// Query selects one page.
type Query struct {
	Prefix, Delimiter string
	// AfterName excludes every name and common prefix that is not greater.
	AfterName string
	// AfterOrder, unless nil, includes the entries of AfterName that follow it.
	AfterOrder *envelope.ID
	// MaxCount, at least 1, bounds entries plus common prefixes.
	MaxCount int
	// Now is the Unix time that Entry.DueAt is compared with. With zero, no entry is due.
	Now int64
}

// Page is the answer to a Query.
type Page struct {
	Entries        []*Entry
	CommonPrefixes []string
	// Truncated reports that more may follow. Such a page is never empty, unless it has DueKeys.
	Truncated bool
	// DueKeys are the record keys of the due entries that the page would otherwise hold. Unless there
	// are none, the page is no valid answer: the caller must expire those records and list again.
	DueKeys []string

	memory *pageMemory
}

// pageMemory backs Page.Entries.
type pageMemory struct {
	entries  []Entry
	pointers []*Entry
}

var pageMemoryPool = sync.Pool{New: func() any { return new(pageMemory) }}

func (p *Page) addEntry() *Entry {
	p.memory.entries = p.memory.entries[:len(p.memory.entries)+1]
	p.Entries = append(p.Entries, &p.memory.entries[len(p.memory.entries)-1])
	p.memory.pointers = p.Entries
	return p.Entries[len(p.Entries)-1]
}

// Release lets another page reuse the entries. Their strings stay valid. Calling it
// is optional.
func (p *Page) Release() {
	if p.memory != nil {
		clear(p.memory.entries) // They would keep an erased user's arena reachable.
		pageMemoryPool.Put(p.memory)
		*p = Page{}
	}
}

func (p *Page) getCount() int { return len(p.Entries) + len(p.CommonPrefixes) }

// getCommonPrefix returns the common prefix that name is rolled up into, if any.
func (q Query) getCommonPrefix(name string) (string, bool) {
	rest, hasPrefix := strings.CutPrefix(name, q.Prefix)
	if !hasPrefix || q.Delimiter == "" {
		return "", false
	}
	_, suffix, hasDelimiter := strings.Cut(rest, q.Delimiter)
	return name[:len(name)-len(suffix)], hasDelimiter
}

// getStart returns the first cursor that the page may include.
func (q Query) getStart() Cursor {
	if q.AfterName == "" || q.AfterName < q.Prefix {
		return Cursor{Name: q.Prefix}
	}
	if commonPrefix, exists := q.getCommonPrefix(q.AfterName); exists {
		return getCursorAfterPrefix(commonPrefix)
	}
	if q.AfterOrder != nil {
		order := *q.AfterOrder
		if incrementBytes(order[:]) != nil {
			return Cursor{q.AfterName, order}
		}
	}
	var next Cursor
	keymem.Protect(func() { next.Name = q.AfterName + "\x00" })
	return next
}

// endOfNames follows every object name.
var endOfNames = Cursor{Name: strings.Repeat("\xff", envelope.MaxNameBytes+1)}

// getCursorAfterPrefix returns the first cursor after all names with prefix.
func getCursorAfterPrefix(prefix string) Cursor {
	cursor := endOfNames
	keymem.Protect(func() {
		if successor := incrementBytes([]byte(prefix)); successor != nil {
			cursor = Cursor{Name: string(successor)}
		}
	})
	return cursor
}

// incrementBytes adds one to a big-endian number in place. It returns number
// without the bytes that wrapped to zero, or nil if all did.
func incrementBytes(number []byte) []byte {
	for index := len(number) - 1; index >= 0; index-- {
		if number[index]++; number[index] != 0 {
			return number[:index+1]
		}
	}
	return nil
}

// collectPage answers query. If the window ends before the query's prefix
// does, the page is truncated there, and may be empty.
func (w *window) collectPage(query Query) Page {
	page := Page{memory: pageMemoryPool.Get().(*pageMemory)}
	// Growing entries later would invalidate the pointers to them.
	page.memory.entries = slices.Grow(page.memory.entries[:0], min(query.MaxCount, len(w.byName)))
	page.Entries = page.memory.pointers[:0]
	for next := new(query.getStart()); next != nil; {
		next = w.collectRun(query, *next, &page)
	}
	if w.end != nil && w.end.compare(getCursorAfterPrefix(query.Prefix)) < 0 {
		page.Truncated = true
	}
	return page
}

// collectRun adds entries to page up to the first common prefix, and returns the
// cursor after that prefix, or nil if the page is complete.
func (w *window) collectRun(query Query, start Cursor, page *Page) *Cursor {
	for index := w.findCursor(start); index < len(w.byName); index++ {
		at := w.byName[index]
		name := w.arena.getName(at)
		if !strings.HasPrefix(name, query.Prefix) {
			break
		}
		if w.isDue(index, query.Now) {
			page.DueKeys = append(page.DueKeys, w.arena.getRecordKey(at))
			continue
		}
		if page.getCount() == query.MaxCount {
			page.Truncated = true
			break
		}
		if commonPrefix, exists := query.getCommonPrefix(name); exists {
			page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix)
			return new(getCursorAfterPrefix(commonPrefix))
		}
		w.arena.decodeEntry(at, page.addEntry())
	}
	return nil
}

// isDue reports whether the entry at index of byName may be expired at now. A current delete marker stays while it has an older version.
func (w *window) isDue(index int, now int64) bool {
	at := w.byName[index]
	if !storageapi.HasPassed(w.arena.getDueAt(at), now) {
		return false
	}
	var entry Entry
	w.arena.decodeEntry(at, &entry)
	if !entry.DeleteMarker || entry.SupersededAt != 0 {
		return true
	}
	if index+1 < len(w.byName) {
		return w.arena.getName(w.byName[index+1]) != entry.Name
	}
	return w.end == nil || w.end.Name != entry.Name
}
