package objects

import (
	"context"
	"errors"
	"strings"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/lifecycle"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// Only the gateway can compare names. With a prefix it therefore scans filteredScanObjects
	// at a time, and makes at most maxScansPerPage scans for one page.
	filteredScanObjects = 1000
	maxScansPerPage     = 16
)

var errFeedNeedsUpgrade = model.ErrNotImplemented.WithMessage("The change feed is available once every node has been upgraded.")

// ReadChanges implements model.FeedBackend.
func (s *Service) ReadChanges(ctx context.Context, query model.ChangeQuery) (model.ChangePage, error) {
	return userdata.ServeWithStages(ctx, &s.Store, query.Bucket, query.Stages, func(r *userdata.Request) (page model.ChangePage, err error) {
		if r.GetClusterVersion() < wire.ClusterVersion5 {
			return page, errFeedNeedsUpgrade
		}
		reader := feedReader{request: r, query: query, remainingCount: query.MaxCount}
		if reader.cursor, err = parseCursor(r, query.Cursor); err != nil {
			return page, err
		}
		if err := reader.cursor.checkPrefix(r, query.Prefix); err != nil {
			return page, err
		}
		if page.HasMore, err = reader.readPage(); err == nil {
			page.Cursor, err = formatCursor(r, &reader.cursor, query.Prefix)
		}
		return page, err
	})
}

// feedReader reads one page of a change feed, and advances cursor.
type feedReader struct {
	request *userdata.Request
	query   model.ChangeQuery
	cursor  feedCursor
	// remainingCount is the number of changes for which the page has room.
	remainingCount int
}

// readPage ends with the current pass at the latest, so a page has no key twice.
func (f *feedReader) readPage() (hasMore bool, _ error) {
	for scanCount := 0; scanCount < maxScansPerPage && f.remainingCount > 0; scanCount++ {
		scan := storageapi.ChangeScan{Since: f.cursor.since, Limit: f.remainingCount}
		if f.query.Prefix != "" {
			scan.Limit = filteredScanObjects
		}
		if !f.cursor.passStart.IsZero() {
			scan.After = f.cursor.after[:]
		}
		page, err := f.scanChanges(scan)
		if scanCount > 0 && errors.Is(err, wire.ErrOverloaded) {
			break // A refusal would waste the earlier scans.
		} else if err != nil {
			return false, err
		}
		if f.cursor.passStart.IsZero() {
			f.cursor.passStart = page.Position
		}
		if isComplete, err := f.reportRecords(page.Records); err != nil {
			return false, err
		} else if isComplete && !page.More {
			return f.finishPass(page.Position)
		}
	}
	return true, nil
}

// finishPass reports whether the user has changed during the pass, whose last scan was at position.
func (f *feedReader) finishPass(position storageapi.Stamp) (hasChanged bool, _ error) {
	f.cursor = feedCursor{since: f.cursor.passStart}
	if position == f.cursor.since {
		return false, nil
	}
	next, err := f.scanChanges(storageapi.ChangeScan{Since: f.cursor.since, Limit: 1})
	if errors.Is(err, wire.ErrOverloaded) {
		return true, nil
	}
	return len(next.Records) > 0, err
}

func (f *feedReader) scanChanges(scan storageapi.ChangeScan) (page storageapi.ChangePage, _ error) {
	r := f.request
	scan.User = r.KeyHandle.StorageID()
	err := r.RepeatForNewerRules(func() (_ storageapi.Revision, err error) {
		if page, err = r.Storage.ScanChanges(r.Context, scan, r.Stages); err == nil {
			err = r.CheckExists(page.ConfigRevision)
		}
		return page.ConfigRevision, err
	})
	progress.Report(r.Context)
	if err == nil && r.GetBucketFlags().HasFlag(userdata.FlagApplyingRules) {
		_, err = r.LoadExpiryRules() // That resumes an abandoned change, without which no record would expire.
	}
	if err == nil && page.IsExpired {
		err = model.ErrCursorExpired
	}
	return page, err
}

// reportRecords stops when the page is full, and reports whether it has examined all of records.
func (f *feedReader) reportRecords(records []storageapi.Record) (isComplete bool, _ error) {
	defer f.request.Plaintext.Reset()
	for index := range records {
		if f.remainingCount == 0 {
			return false, nil
		}
		if err := f.reportRecord(&records[index]); err != nil {
			return false, err
		}
		f.cursor.after = envelope.ObjectID(records[index].Key)
	}
	return true, nil
}

// reportRecord adds the current state of the object of stored to the page, if that is within the prefix.
func (f *feedReader) reportRecord(stored *storageapi.Record) (err error) {
	r, isAnnounced := f.request, stored.Expiry.IsAnnounced
	stored.Expiry.IsAnnounced = false
	var version userdata.Record
	if len(stored.Value) == 0 {
		r.Plaintext.Adopt(stored.Meta)
		err = r.DecryptScannedRecord(stored, &version)
	} else {
		err = r.DecryptRecord(stored, &version)
	}
	if err != nil || !strings.HasPrefix(version.Name, f.query.Prefix) {
		return err
	}
	object := model.ObjectInfo{Key: version.Name, DeleteMarker: true}
	isDamaged := version.IsSummaryOnly && !stored.Expiry.HasNoValue
	if !stored.Deleted && !isDamaged && lifecycle.MayExpire(r, &version) {
		if err := expireIfDue(r, &version); err != nil {
			return err
		}
	}
	if isAnnounced && version.Revision == stored.Revision {
		if err := lifecycle.WithdrawEarlyAnnouncement(r, stored); err != nil {
			return err
		}
	}
	if !stored.Deleted && version.Exists() {
		object = model.ObjectInfo{}
		describeObject(r, &version, &object)
	}
	if object.DeleteMarker && f.cursor.since.IsZero() {
		return nil // The first pass reports only what exists.
	}
	if f.remainingCount--; !f.query.AddChange(&object, !version.IsSummaryOnly) {
		f.remainingCount = 0
	}
	return nil
}

// expireIfDue sets version to the current record of its object after any expiry, which a later pass reports again.
func expireIfDue(r *userdata.Request, version *userdata.Record) error {
	isExpired, err := lifecycle.EvaluateAndExpire(r, version)
	if !isExpired && !errors.Is(err, wire.ErrConflict) {
		return err
	}
	progress.Report(r.Context)
	return lifecycle.LoadRecord(r, version.Key, version)
}

// waitInterrupter is a keycache.Interrupter that ends a wait.
type waitInterrupter context.CancelFunc

func (cancel waitInterrupter) Interrupt() { cancel() }

// AwaitChange implements model.FeedBackend. It keeps the user's key open, so that a revocation interrupts it.
func (s *Service) AwaitChange(ctx context.Context, bucket, cursorText string) error {
	return s.RunForUser(ctx, bucket, func(r *userdata.Request) error {
		cursor, err := parseCursor(r, cursorText)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if err := r.KeyHandle.SetInterrupter(waitInterrupter(cancel)); err != nil {
			return err
		}
		if r.GetBucketFlags().HasFlag(userdata.FlagApplyingRules) {
			var cancelTimeout context.CancelFunc
			ctx, cancelTimeout = context.WithTimeout(ctx, userdata.RuleChangeTimeout/2) // The next scan may have to resume the change.
			defer cancelTimeout()
		}
		return r.Storage.WatchUser(ctx, r.KeyHandle.StorageID(), cursor.since)
	})
}
