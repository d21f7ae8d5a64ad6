package listing

import (
	"strings"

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
	CommonPrefixes []string
	// Truncated reports that more may follow. Such a page is never empty, unless it has DueKeys.
	Truncated bool
	// DueKeys are the record keys of the due entries that the page would otherwise hold. Unless there
	// are none, the page is no valid answer: the caller must expire those records and list again.
	DueKeys []string

	// The entries stay encoded in arena, which later changes of the index do not overwrite.
	arena     arena
	addresses []address
}

// GetEntryCount returns the number of entries, without the common prefixes.
func (p *Page) GetEntryCount() int { return len(p.addresses) }

// GetName returns the name of the entry at index.
func (p *Page) GetName(index int) string { return p.arena.getName(p.addresses[index]) }

// ReadEntry overwrites entry with the one at index.
func (p *Page) ReadEntry(index int, entry *Entry) { p.arena.decodeEntry(p.addresses[index], entry) }

// isAnswer is false for a page that ends with its window, and has nothing to return.
func (p *Page) isAnswer() bool { return !p.Truncated || p.getCount() > 0 || len(p.DueKeys) > 0 }

func (p *Page) getCount() int { return len(p.addresses) + len(p.CommonPrefixes) }

// getCommonPrefix returns the common prefix that name is rolled up into, if any.
func (q *Query) getCommonPrefix(name string) (string, bool) {
	if q.Delimiter == "" || !strings.HasPrefix(name, q.Prefix) {
		return "", false
	}
	_, suffix, hasDelimiter := strings.Cut(name[len(q.Prefix):], q.Delimiter)
	return name[:len(name)-len(suffix)], hasDelimiter
}

// getStart returns the first cursor that the page may include.
func (q *Query) getStart() Cursor {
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

// collectPage overwrites page with the answer to query. If the window ends before the query's prefix
// does, the page is truncated there, and may be empty.
func (w *window) collectPage(query *Query, page *Page) {
	*page = Page{arena: w.arena, addresses: make([]address, 0, min(query.MaxCount, len(w.byName)))}
	for next := new(query.getStart()); next != nil; {
		next = w.collectRun(query, *next, page)
	}
	if w.end != nil && w.end.compare(getCursorAfterPrefix(query.Prefix)) < 0 {
		page.Truncated = true
	}
}

// prefetchDistance is how many entries collectRun requests ahead. Overwrites scatter them over the arena.
const prefetchDistance = 12

// collectRun adds entries to page up to the first common prefix, and returns the
// cursor after that prefix, or nil if the page is complete.
func (w *window) collectRun(query *Query, start Cursor, page *Page) *Cursor {
	for index := w.findCursor(start); index < len(w.byName); index++ {
		if index+prefetchDistance < len(w.byName) {
			w.arena.prefetchEntry(w.byName[index+prefetchDistance])
		}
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
		page.addresses = append(page.addresses, at)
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
