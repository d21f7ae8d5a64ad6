package engine

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/iosched"
)

const (
	maxReportedUploads = 1 << 16
	// expiredBatchSize bounds how long applying the deletions of a batch holds a partition's lock.
	expiredBatchSize = 256
	// seekEntryCount is the cost of opening a span's iterators, in entries.
	seekEntryCount = 64
)

var errEndOfRange = errors.New("the visit has reached the end of its range")

// visitRange is visitEntries up to the end of users.
func (v *View) visitRange(kind EntryKind, users wire.Range, visit func(item *Item, isFenced bool) error) error {
	err := v.visitEntries(kind, users.Start, 0, func(item *Item, isFenced bool) error {
		if !users.Contains(item.User) {
			return errEndOfRange
		}
		return visit(item, isFenced)
	})
	if errors.Is(err, errEndOfRange) {
		return nil
	}
	return err
}

// visitFirstUsers passes visit the entries of the kinds up to lastKind, one kind after another,
// for as many of users as have minRecordCount records. It returns the end of those users.
func (v *View) visitFirstUsers(users wire.Range, minRecordCount int, lastKind EntryKind, visit func(item *Item, isFenced bool) error) (wire.StorageID, error) {
	var lastUser wire.StorageID
	recordCount := 0
	err := v.visitRange(KindRecord, users, func(item *Item, isFenced bool) error {
		if recordCount >= minRecordCount && item.User != lastUser {
			users.End = item.User
			return errEndOfRange
		}
		lastUser, recordCount = item.User, recordCount+1
		return visit(item, isFenced)
	})
	for kind := KindRetained; kind <= lastKind && err == nil; kind++ {
		err = v.visitRange(kind, users, visit)
	}
	return users.End, err
}

// workSearch is the state of one call of FindWork.
type workSearch struct {
	WorkRequest
	view            *View
	pacer           *iosched.Pacer
	report          WorkReport
	expired         []Item
	deadUploadCount int
	// dueMarker, unless nil, is a delete marker that is due unless the scan finds an older version of its object.
	dueMarker *Item
}

// scanSpan returns a span of the first of users, and its end.
func (s *workSearch) scanSpan(users wire.Range) (_ span, end wire.StorageID, err error) {
	scanned, uploads := span{start: users.Start, dueAt: neverDue}, newUploadClassifier(s.view)
	s.report.ScannedEntryCount += seekEntryCount
	end, err = s.view.visitFirstUsers(users, spanEntryCount, KindUpload, func(item *Item, isFenced bool) error {
		s.report.ScannedEntryCount++
		s.pacer.CountItem()
		switch {
		case item.Deleted:
			return nil
		case item.Kind == KindUpload:
			found, err := uploads.classifyUpload(item, isFenced)
			s.addUpload(&scanned, found)
			return err
		case isFenced:
			return nil
		default:
			uploads.addReferences(item)
			return s.addRecord(&scanned, item)
		}
	})
	if err == nil {
		err = s.resolveMarker(&scanned, nil)
	}
	if err == nil && s.SelectConfig != nil {
		scanned.selectedUsers, err = s.selectUsers(wire.Range{Start: users.Start, End: end})
	}
	slices.Sort(scanned.ownerHashes)
	return scanned, end, err
}

// selectUsers returns those of users whose configs SelectConfig selects.
func (s *workSearch) selectUsers(users wire.Range) (selected []wire.StorageID, _ error) {
	err := s.view.VisitUsers(users.Start, 0, func(user wire.StorageID, _ UserState, config []byte) error {
		if !users.Contains(user) {
			return errEndOfRange
		}
		s.report.ScannedEntryCount++
		s.pacer.CountItem()
		if s.SelectConfig(config) {
			selected = append(selected, user)
		}
		return nil
	})
	if errors.Is(err, errEndOfRange) {
		return selected, nil
	}
	return selected, err
}

func (s *workSearch) addRecord(scanned *span, item *Item) error {
	if err := s.resolveMarker(scanned, item); err != nil {
		return err
	}
	dueAt := item.getDueTime()
	if item.Kind == KindRetained {
		// The hold may be newer than the view. Its flush then makes the span due again.
		dueAt = 0
		if s.view.partition.isHeld(item.User) && !item.Expiry.IsStaged() {
			dueAt = neverDue
		}
	} else if len(item.Blobs) > 0 {
		scanned.ownerHashes = append(scanned.ownerHashes, hashRecordKey(item.Key))
	}
	if dueAt >= s.Now.Unix() {
		scanned.dueAt = min(scanned.dueAt, dueAt)
		return nil
	}
	if operation, _ := item.Expiry.FindDueOperation(dueAt); item.Kind == KindRecord && item.Expiry.IsMarker && operation == storageapi.OperationDelete {
		s.dueMarker = new(item.Clone())
		return nil
	}
	return s.addExpired(scanned, item.Clone())
}

// resolveMarker decides about dueMarker, given the record that follows it, or nil at the end of the span. A marker that
// stays leaves its span idle. The keys of an object's uploads lie between those of its current and its older versions.
func (s *workSearch) resolveMarker(scanned *span, next *Item) error {
	marker := s.dueMarker
	if marker == nil {
		return nil
	}
	if next == nil || next.Kind != KindRecord || next.User != marker.User || !bytes.HasPrefix(next.Key, marker.Key) {
		s.dueMarker = nil
		return s.addExpired(scanned, *marker)
	}
	if !storageapi.IsUploadKey(next.Key) {
		s.dueMarker = nil
	}
	return nil
}

func (s *workSearch) addExpired(scanned *span, item Item) error {
	scanned.dueAt = 0
	s.expired = append(s.expired, item)
	if len(s.expired) < expiredBatchSize {
		return nil
	}
	return s.flushExpired()
}

func (s *workSearch) flushExpired() error {
	batch := s.expired
	if len(batch) == 0 {
		return nil
	}
	s.expired = nil
	return s.HandleExpired(batch)
}

func (s *workSearch) addUpload(scanned *span, found classifiedUpload) {
	if found.isOpen {
		scanned.openUploads = append(scanned.openUploads, found.UserUpload)
	}
	if !found.isDead {
		return
	}
	scanned.dueAt = 0
	s.deadUploadCount++
	if s.deadUploadCount <= maxReportedUploads {
		s.report.DeadUploads = append(s.report.DeadUploads, found.UserUpload)
	} else if index := rand.IntN(s.deadUploadCount); index < maxReportedUploads {
		s.report.DeadUploads[index] = found.UserUpload
	}
}

func (p *Partition) isHeld(user wire.StorageID) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.users[user].IsHeld()
}
