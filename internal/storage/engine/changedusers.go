package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A scan for changed users ends at the next user once it has read baseUserScanEntries, and
// entriesPerRequestedUser for each user of its limit.
const baseUserScanEntries, entriesPerRequestedUser = 1000, 100

// changedUserScanner reads one page of a storageapi.ChangedUserScan.
type changedUserScanner struct {
	page       storageapi.ChangedUserPage
	limit      int
	sinceIndex uint64
	// iterator is nil if the write buffers hold every change after sinceIndex.
	iterator      *pebble.Iterator
	nextIngestion *ingestion
}

// ScanChangedUsers fails with wire.ErrWrongRange unless the partition has the start of scan.Users. It may return fenced users.
func (p *Partition) ScanChangedUsers(scan *storageapi.ChangedUserScan) (storageapi.ChangedUserPage, error) {
	scanner := changedUserScanner{limit: scan.Limit}
	err := scanner.readBuffers(p, scan)
	if err == nil && scanner.iterator != nil {
		// listChangedUsers waits for a flush, so it must not run under the partition's lock.
		candidates := p.engine.listChangedUsers(scanner.page.Scanned, scanner.sinceIndex)
		err = errors.Join(scanner.readSection(p.engine, sectionRecords, candidates), scanner.readSection(p.engine, sectionHolds, candidates), scanner.iterator.Close())
	}
	page := scanner.page
	page.Users = slices.DeleteFunc(page.Users, func(user wire.StorageID) bool { return !page.Scanned.Contains(user) })
	slices.SortFunc(page.Users, wire.StorageID.Compare)
	page.Users = slices.Compact(page.Users)
	page.Truncate(scan.Limit)
	return page, err
}

// readBuffers adds the users with unflushed changes, and opens the iterator at the same state of the partition.
func (s *changedUserScanner) readBuffers(p *Partition, scan *storageapi.ChangedUserScan) (err error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isRemoved {
		return errRemoved
	} else if !p.holds(scan.Users.Start) {
		return wire.ErrWrongRange
	}
	s.page.Scanned, s.page.HighestMark = scan.Users.Intersect(p.state.Range), p.state.getHighestFeedMark()
	var isKnown bool
	if s.sinceIndex, isKnown = p.state.findFeedMark(scan.SinceMark); !isKnown {
		s.page.IsExpired = scan.SinceMark != 0
		return nil
	}
	for _, buffer := range []*writeBuffer{p.active, p.frozen} {
		if buffer == nil {
			continue
		}
		for index := len(buffer.updates) - 1; index >= 0 && buffer.updates[index].logIndex > s.sinceIndex; index-- {
			if pair := buffer.getKeyValue(buffer.updates[index].change); s.isChange(pair.key, pair.value) {
				s.page.Users = append(s.page.Users, decodeKeyUser(pair.key))
			}
		}
	}
	if s.sinceIndex < p.durableIndex.Load() {
		s.nextIngestion = p.engine.nextIngestion.Load()
		s.iterator, err = p.engine.database.NewIter(nil)
	}
	return err
}

// isChange reports whether an index entry shows a change of a version after sinceIndex. A name
// horizon does so for the deletions whose tombstones may have been purged.
func (s *changedUserScanner) isChange(indexKey, value []byte) bool {
	if decodeRevision(value) < getMinRevision(s.sinceIndex) {
		return false
	}
	if section(indexKey[0]) == sectionHolds {
		return bytes.Equal(indexKey[userKeyBytes:], nameHorizonKey)
	}
	return section(indexKey[0]) == sectionRecords && !storageapi.IsUploadKey(indexKey[userKeyBytes:])
}

// readSection adds those of candidates who have a flushed change in section. At a limit it narrows page.Scanned.
func (s *changedUserScanner) readSection(e *Engine, section section, candidates []userInterval) error {
	s.iterator.SetBounds(getSectionBounds(section, s.page.Scanned))
	changes := e.newChangeIterator(s.iterator, section, s.nextIngestion, getMinRevision(s.sinceIndex))
	changes.users = candidates
	remainingUserCount, remainingEntryCount := s.limit, baseUserScanEntries+s.limit*entriesPerRequestedUser
	var previous wire.StorageID
	for isValid := changes.First(); isValid; remainingEntryCount-- {
		user := decodeKeyUser(changes.Key())
		if user != previous && (remainingUserCount == 0 || remainingEntryCount <= 0) {
			s.page.Scanned.End = user
			break
		}
		if previous = user; s.isChange(changes.Key(), changes.Value()) {
			s.page.Users, remainingUserCount = append(s.page.Users, user), remainingUserCount-1
			isValid = changes.skipUnchanged(changes.SeekGE(append(appendSectionKey(nil, section, user), keyUpperBound...)))
		} else {
			isValid = changes.Next()
		}
	}
	return changes.Error()
}
