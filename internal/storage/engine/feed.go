package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// ChangePage is the index's part of a storageapi.ChangePage, whose Records it leaves empty.
type ChangePage struct {
	storageapi.ChangePage
	// Items holds the entry at the current key of each object. A tombstone among them has a name; see GetDeletedMeta.
	Items []Item
}

// ScanChanges returns up to scan.Limit objects, and ends the page once their payloads reach
// maxBytes. It fails with wire.ErrErased if the user is fenced.
func (p *Partition) ScanChanges(scan *storageapi.ChangeScan, maxBytes int) (ChangePage, error) {
	page, cursor, err := p.startChangeScan(scan)
	if cursor == nil || err != nil {
		return page, err
	}
	var lastObjectID []byte
	var lookupErr error
	pageBytes := 0
	err = cursor.visitAndClose(func(item *Item) bool {
		objectID, isCurrent := item.Key[:storageapi.ObjectIDBytes], len(item.Key) == storageapi.ObjectIDBytes
		if storageapi.IsUploadKey(item.Key) || bytes.Equal(objectID, lastObjectID) || !isCurrent && scan.Since.IsZero() {
			return true
		}
		lastObjectID = append(lastObjectID[:0], objectID...)
		if !isCurrent {
			// Only a noncurrent version has changed. If the current one has changed since the cursor was opened, the next pass has it.
			item = &Item{User: scan.User, Key: lastObjectID}
			item.Entry, _, lookupErr = p.Get(scan.User, lastObjectID)
		}
		isNewer := storageapi.GetEntryIndex(item.Revision) > storageapi.GetEntryIndex(page.Position.Revision)
		if item.Revision == 0 || isNewer || item.Deleted && !item.hasDeletedName() {
			return lookupErr == nil
		}
		if page.More = len(page.Items) == scan.Limit || pageBytes >= maxBytes; !page.More {
			page.Items, pageBytes = append(page.Items, item.Clone()), pageBytes+item.GetSizeBytes(true)+len(item.Inline)
		}
		return !page.More
	})
	if cursor.visitedCount >= minLargeUserEntries {
		p.engine.zoneMaps.requestBuild(scan.User)
	}
	if err != nil || lookupErr != nil || scan.Since.IsZero() {
		return page, errors.Join(err, lookupErr)
	}
	// The horizon is read last, because it rises together with the removal of a name.
	horizon, _, err := p.GetEntry(KindHold, scan.User, nameHorizonKey)
	if horizon.Revision >= cursor.minRevision {
		page.Items, page.More, page.IsExpired = nil, false, true
	}
	return page, err
}

// startChangeScan returns no cursor if the page is complete without one.
func (p *Partition) startChangeScan(scan *storageapi.ChangeScan) (page ChangePage, _ *cursor, err error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if page.ConfigRevision, err = p.checkUser(scan.User); err != nil {
		return page, nil, err
	}
	// A survivor keeps the stamps of its earlier incarnation until it applies an entry.
	if last := p.state.Stamps.Last; last.Incarnation == p.state.Incarnation {
		page.Position = last
	}
	page.IsExpired = !scan.Since.IsZero() && !p.state.hasApplied(scan.Since)
	if page.IsExpired || page.Position.IsZero() {
		return page, nil, nil
	}
	records := storageapi.Scan{User: scan.User, Since: storageapi.PartitionPosition{Index: storageapi.GetEntryIndex(scan.Since.Revision)}}
	if len(scan.After) > 0 {
		records.After = slices.Concat(scan.After, keyUpperBound[:1]) // This follows all keys of the object.
	}
	cursor, err := p.openCursor(&records)
	return page, cursor, err
}

// hasApplied reports whether position is an entry of the log of the current incarnation, or of its ancestors by splits.
func (s *State) hasApplied(position storageapi.Stamp) bool {
	return position.Incarnation == s.Incarnation && position.Term != 0 &&
		position.Revision <= s.Stamps.Last.Revision && s.GetStamp(position.Revision) == position
}
