package engine

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// A leader must find expired records and dead uploads without scanning its whole index:
//  1. It divides the partition's users into spans of about spanEntryCount entries, and remembers
//     for each when it is next due and which of its records have blobs.
//  2. Each flush describes its changes. Those that may cause work make their span due.
//  3. FindWork scans the spans that are due, in rotation and within a budget. If more are due than
//     that allows, each waits longer and then yields more, so the work found keeps up.
//
// Spans are kept only in memory. At first one span covers the partition and is due.
const (
	spanEntryCount = 256
	// entriesPerHint raises the budget of FindWork for each change since the last call.
	entriesPerHint = 16
	// maxPendingHints bounds the memory of a partition whose FindWork is not called.
	maxPendingHints = 1 << 20

	neverDue = math.MaxInt64
)

// span covers the users from start up to the start of the next span.
type span struct {
	start wire.StorageID
	// dueAt is the Unix time after which the span may have work.
	dueAt int64
	// ownerHashes are the sorted hashes of the keys of the records that have blobs.
	ownerHashes []uint16
	openUploads []UserUpload
	// selectedUsers are those whose configs WorkRequest.SelectConfig has selected.
	selectedUsers []wire.StorageID
}

// changeHint says that the span of user is due after dueAt, or at once if it has keyHash.
type changeHint struct {
	user    wire.StorageID
	dueAt   int64
	keyHash uint16
}

func hashRecordKey(key []byte) uint16 { return uint16(maphash.Bytes(hashSeed, key)) }

// workTracker is the state of Partition.FindWork.
type workTracker struct {
	hintsMutex sync.Mutex
	// isTracking means that hints holds every flushed change that the spans lack.
	isTracking bool
	hints      []changeHint

	// mutex is held during FindWork.
	mutex sync.Mutex
	spans []span
	// cacheScope is that of the partition when the first span was created.
	cacheScope uint64
	// cursor is where the rotation continues.
	cursor wire.StorageID
}

// addHints describes changes, which views must already include.
func (w *workTracker) addHints(changes *writeBuffer) {
	w.hintsMutex.Lock()
	defer w.hintsMutex.Unlock()
	if !w.isTracking || len(w.hints) > maxPendingHints {
		w.isTracking, w.hints = false, nil
		return
	}
	var entry Entry
	for index := range changes.changes {
		change := changes.getKeyValue(uint32(index))
		hint := changeHint{user: decodeKeyUser(change.key)}
		if len(change.value) == 0 {
			continue
		}
		if section(change.key[0]) == sectionRecords && entry.decode(change.value) == nil && len(entry.Blobs) == 0 {
			hint.dueAt, hint.keyHash = entry.getDueTime(), hashRecordKey(change.key[userKeyBytes:])
			if _, isNoncurrent := storageapi.ParseNoncurrentKey(change.key[userKeyBytes:]); isNoncurrent && entry.Deleted {
				hint.dueAt = 0 // The object's delete marker may be due now.
			}
		}
		w.hints = append(w.hints, hint)
	}
}

func (e *Entry) getDueTime() int64 {
	return min(cmp.Or(e.Expiry.GetDueTime(), neverDue), cmp.Or(e.Expiry.GetAnnouncementTime(), neverDue))
}

// takeHints sets isTracking, and returns the previous state.
func (w *workTracker) takeHints(isTracking bool) (hints []changeHint, wasTracking bool) {
	w.hintsMutex.Lock()
	defer w.hintsMutex.Unlock()
	hints, wasTracking = w.hints, w.isTracking
	w.hints, w.isTracking = nil, isTracking
	return hints, wasTracking
}

// findSpan returns the index of the span of user.
func (w *workTracker) findSpan(user wire.StorageID) int {
	index, isStart := slices.BinarySearchFunc(w.spans, user, func(s span, user wire.StorageID) int { return s.start.Compare(user) })
	if isStart {
		return index
	}
	return max(index-1, 0)
}

func (w *workTracker) applyHints(hints []changeHint) {
	for _, hint := range hints {
		changed := &w.spans[w.findSpan(hint.user)]
		changed.dueAt = min(changed.dueAt, hint.dueAt)
		if _, mayHaveBlobs := slices.BinarySearch(changed.ownerHashes, hint.keyHash); mayHaveBlobs {
			changed.dueAt = 0
		}
	}
}

// WorkRequest holds the arguments of FindWork.
type WorkRequest struct {
	Now time.Time
	// EntryBudget is the number of index entries to scan if nothing has changed.
	EntryBudget int
	// HandleExpired receives, in batches, the records that have something to free, and the
	// retained records of users that are not held. Those that remain are passed again later.
	HandleExpired func([]Item) error
	// SelectConfig, unless nil, selects the users of WorkReport.SelectedUsers. It must be the same in each call.
	SelectConfig func(config []byte) bool
}

// WorkReport lists the uploads and users that FindWork has found for a partition's leader.
type WorkReport struct {
	// Index is the applied index as of which the report holds.
	Index uint64
	// OpenUploads are all that are known, and may yet be committed.
	OpenUploads []UserUpload
	// No record can refer to DeadUploads again. They are reported until they are forgotten.
	// If there are too many, this is a random sample, so none starves the others.
	DeadUploads []UserUpload
	// SelectedUsers are all known users whose configs WorkRequest.SelectConfig has selected.
	SelectedUsers []wire.StorageID
	// ScannedEntryCount is the cost of the call.
	ScannedEntryCount int
}

// StopFindingWork frees the state of FindWork, for a replica that does not lead.
func (p *Partition) StopFindingWork() {
	p.work.mutex.Lock()
	defer p.work.mutex.Unlock()
	p.work.takeHints(false)
	p.work.spans = nil
}

// FindWork examines the users who have changed or are due, as of the last flush.
func (p *Partition) FindWork(ctx context.Context, request WorkRequest) (WorkReport, error) {
	w := &p.work
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hints, wasTracking := w.takeHints(true)
	p.mutex.RLock()
	cacheScope := p.cacheScope
	view, err := p.OpenView()
	p.mutex.RUnlock()
	if err != nil {
		w.takeHints(false)
		return WorkReport{}, err
	}
	defer view.Close()
	// A split or a snapshot changes the scope, and passes through no flush.
	if !wasTracking || cacheScope != w.cacheScope {
		w.spans, w.cacheScope = []span{{start: view.GetRange().Start}}, cacheScope
	}
	w.applyHints(hints)
	request.EntryBudget += entriesPerHint * len(hints)
	search := workSearch{WorkRequest: request, view: view, report: WorkReport{Index: view.GetIndex()}}
	search.pacer = p.engine.config.Scheduler.NewPacer(func() float64 { return float64(search.report.ScannedEntryCount) / leaderWorkEntryCount })
	err = w.scanDueSpans(ctx, &search)
	if err == nil {
		err = search.flushExpired()
	}
	for index := range w.spans {
		search.report.OpenUploads = append(search.report.OpenUploads, w.spans[index].openUploads...)
		search.report.SelectedUsers = append(search.report.SelectedUsers, w.spans[index].selectedUsers...)
	}
	return search.report, err
}

func (w *workTracker) scanDueSpans(ctx context.Context, search *workSearch) error {
	first, spanCount := w.findSpan(w.cursor), len(w.spans)
	defer func() {
		if len(w.spans) > spanCount {
			slices.SortFunc(w.spans, func(a, b span) int { return a.start.Compare(b.start) })
		}
	}()
	for offset := range spanCount {
		index, end := (first+offset)%spanCount, search.view.GetRange().End
		if index+1 < spanCount {
			end = w.spans[index+1].start
		}
		// A span that has grown is divided, and its remainder is due next.
		for w.spans[index].dueAt < search.Now.Unix() {
			w.cursor = w.spans[index].start
			if search.report.ScannedEntryCount >= search.EntryBudget || ctx.Err() != nil {
				return ctx.Err()
			}
			scanned, scannedEnd, err := search.scanSpan(wire.Range{Start: w.cursor, End: end})
			if err != nil {
				return err
			}
			w.spans[index] = scanned
			if scannedEnd == end {
				break
			}
			index, w.spans = len(w.spans), append(w.spans, span{start: scannedEnd})
		}
	}
	return nil
}
