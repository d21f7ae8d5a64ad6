package listing

import (
	"strings"

	"github.com/RaduBerinde/btreemap"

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
	// Now is the Unix time that Entry.ExpiresAt is compared with.
	Now int64
}

// Page is the answer to a Query.
type Page struct {
	Entries        []*Entry
	CommonPrefixes []string
	// Truncated reports that more may follow. Such a page is never empty.
	Truncated bool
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
	var page Page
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
	pivot := &Entry{Summary: envelope.Summary{Name: start.Name}, Order: start.Order}
	for entry := range w.sorted.Ascend(btreemap.GE(pivot), btreemap.Max[*Entry]()) {
		if !strings.HasPrefix(entry.Name, query.Prefix) {
			break
		}
		if entry.isExpired(query.Now) {
			continue
		}
		if page.getCount() == query.MaxCount {
			page.Truncated = true
			break
		}
		if commonPrefix, exists := query.getCommonPrefix(entry.Name); exists {
			page.CommonPrefixes = append(page.CommonPrefixes, commonPrefix)
			return new(getCursorAfterPrefix(commonPrefix))
		}
		page.Entries = append(page.Entries, entry)
	}
	return nil
}
