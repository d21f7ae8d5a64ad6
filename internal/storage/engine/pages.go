package engine

import "github.com/harbornote/shredstore/internal/api/wire"

const (
	// stepRecordCount bounds how long VisitRecordPages keeps a view open.
	stepRecordCount = 1 << 15
	maxPageRecords  = 1024
	maxPageBytes    = 4 << 20
)

// findPartitionFrom returns the replica that holds user or else the next one, with its range from there.
func (e *Engine) findPartitionFrom(user wire.StorageID) (found *Partition, users wire.Range) {
	remaining := wire.Range{Start: user}
	for _, partition := range e.ListPartitions() {
		held, exists := partition.GetDescriptor()
		if exists && held.Range.Overlaps(remaining) && (found == nil || held.Range.Start.Compare(users.Start) < 0) {
			found, users = partition, held.Range.Intersect(remaining)
		}
	}
	return found, users
}

// VisitRecordPages takes one step of a pass over all records and retained records of the node, as of
// the last flush. It begins at the user first, and returns the first user of the next step, or
// zero at the end. The function must not retain the page.
func (e *Engine) VisitRecordPages(first wire.StorageID, visit func(*Partition, []Item) error) (next wire.StorageID, _ error) {
	partition, users := e.findPartitionFrom(first)
	if partition == nil {
		return wire.StorageID{}, nil
	}
	view, err := partition.OpenView()
	if err != nil {
		return first, err
	}
	defer view.Close()
	if view.GetIndex() > 0 {
		if !view.GetRange().Contains(users.Start) {
			return users.Start, nil // The partition has just split.
		}
		users = users.Intersect(view.GetRange())
	}
	var page []Item
	pageBytes := 0
	next, err = view.visitFirstUsers(users, stepRecordCount, KindRetained, func(item *Item, isFenced bool) error {
		if isFenced || item.Deleted {
			return nil
		}
		page, pageBytes = append(page, item.Clone()), pageBytes+item.GetSizeBytes(true)
		if len(page) < maxPageRecords && pageBytes < maxPageBytes {
			return nil
		}
		full := page
		page, pageBytes = page[:0], 0
		return visit(partition, full)
	})
	if err == nil && len(page) > 0 {
		err = visit(partition, page)
	}
	return next, err
}
