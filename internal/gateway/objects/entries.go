package objects

import (
	"github.com/harbornote/shredstore/internal/gateway/listing"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// visitedPageEntryCount makes the entries of a smaller user a snapshot of one moment.
const visitedPageEntryCount = 1 << 17

// ExpireDueEntries implements userdata.Store.ExpireDueEntries. The listing cache makes a repetition cheap.
func ExpireDueEntries(r *userdata.Request) error {
	if err := VisitEntries(r, listing.ViewVersions, nil); err != nil {
		return err
	}
	return VisitEntries(r, listing.ViewUploads, nil)
}

// VisitEntries expires the due entries of view, and passes the others to visit unless that is nil.
func VisitEntries(r *userdata.Request, view listing.View, visit func(*listing.Entry)) error {
	query := listing.Query{MaxCount: visitedPageEntryCount}
	for {
		var page listing.Page
		if err := ListPage(r, view, &query, &page); err != nil {
			return err
		}
		var entry listing.Entry
		for index := 0; visit != nil && index < page.GetEntryCount(); index++ {
			page.ReadEntry(index, &entry)
			visit(&entry)
		}
		if !page.Truncated {
			return nil
		}
		page.ReadEntry(page.GetEntryCount()-1, &entry)
		query.AfterName, query.AfterOrder = entry.Name, new(entry.Order)
	}
}
