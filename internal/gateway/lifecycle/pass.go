package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// maxPassWorkerCount bounds the commits in flight for one bucket.
	maxPassWorkerCount = 256
	// A small bucket has up to smallBucketRecordCount records. It reserves no memory, so it gets few workers.
	smallBucketRecordCount = 256
	smallBucketWorkerCount = 16
	// maxExpiryChangesPerCommit bounds a commit for versions whose summaries decide their expiry.
	maxExpiryChangesPerCommit = 128
)

// passScope says what a bucketPass does.
type passScope int

const (
	// ScopeStoredTimes expires the due records whose stored times hold. It applies no rule to a record for the first time.
	ScopeStoredTimes passScope = iota
	// scopeDueRecords expires every due record.
	scopeDueRecords
	// scopeHints also stores the hints of the other records.
	scopeHints
)

// bucketPass visits the records of one bucket concurrently. It works on a closed bucket too, which may be opened again.
type bucketPass struct {
	backend *userdata.Store
	bucket  string
	ctx     context.Context
	scope   passScope
	// beginLargeScan reserves the memory for a bucket that is not small. Until it succeeds, the pages stay small.
	beginLargeScan func() bool
	workers        errgroup.Group
}

// scheduledRecord is a record of which a pass has read the summary.
type scheduledRecord struct {
	userdata.Record
	schedule expiry.Schedule
}

// passPlan divides the work for one page.
type passPlan struct {
	// deletions and hints are committed in batches.
	deletions, hints []scheduledRecord
	// The expiry of each of expiries is a commit of its own, and unresolvedKeys need a read.
	expiries       []scheduledRecord
	unresolvedKeys []envelope.RecordKey
	// objectWithOlderVersion is that of the last noncurrent version that stays.
	objectWithOlderVersion envelope.ObjectID
	// latestTime is the later of the local and the cluster time. expiryTime is zero, or a result of GetExpiryTime.
	latestTime, expiryTime int64
}

// AdmitBackgroundScan is the beginLargeScan of callers that bound their own concurrency, and so reserve no memory.
func AdmitBackgroundScan() bool { return true }

// ExpireDueRecords runs a pass with scopeDueRecords for the request's bucket.
func ExpireDueRecords(r *userdata.Request) error {
	return RunPass(r.Context, r.Store, r.Bucket, scopeDueRecords, AdmitBackgroundScan)
}

// RunPass scans all records of bucket, and does what scope says. It calls beginLargeScan before it uses the memory
// for a bucket of more than smallBucketRecordCount records.
func RunPass(ctx context.Context, store *userdata.Store, bucket string, scope passScope, beginLargeScan func() bool) error {
	pass := &bucketPass{backend: store, bucket: bucket, ctx: ctx, scope: scope, beginLargeScan: beginLargeScan}
	pass.workers.SetLimit(smallBucketWorkerCount)
	return store.RunForUser(ctx, bucket, pass.scanBucket)
}

func (p *bucketPass) scanBucket(r *userdata.Request) error {
	for scan := (storageapi.Scan{User: r.KeyHandle.StorageID(), Limit: smallBucketRecordCount, ToleratesDamage: true}); ; {
		page, err := r.Storage.Scan(r.Context, scan)
		if err == nil && page.More && scan.Limit != 0 && p.beginLargeScan() {
			p.workers.SetLimit(maxPassWorkerCount)
			scan.Limit = 0
		}
		if err == nil {
			progress.Report(r.Context)
			err = p.processPage(r, &page)
		}
		for index := range page.Records {
			clear(page.Records[index].Meta)
		}
		if err != nil || !page.More {
			return err
		}
		scan.After = page.Records[len(page.Records)-1].Key
	}
}

// processPage returns once every worker has ended.
func (p *bucketPass) processPage(r *userdata.Request, page *storageapi.ScanResult) error {
	rules, err := r.LoadRulesAsOf(page.ConfigRevision)
	if err != nil {
		return err
	}
	rules.AreApplied = rules.AreApplied && p.scope != scopeHints
	plan, err := p.planPage(r, &rules, page)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(plan.deletions, maxExpiryChangesPerCommit) {
		p.startBatch(batch, func(r *userdata.Request) error { return commitDeletions(r, &rules, batch) })
	}
	for batch := range slices.Chunk(plan.hints, maxExpiryChangesPerCommit) {
		p.startBatch(batch, func(r *userdata.Request) error { return commitHints(r, &rules, batch) })
	}
	// A marker's expiry depends on the older versions, so it follows their deletion.
	if err := p.workers.Wait(); err != nil {
		return err
	}
	for batch := range slices.Chunk(plan.expiries, 1) {
		p.startBatch(batch, func(r *userdata.Request) error { return p.updateRecord(r, &rules, &batch[0]) })
	}
	for _, key := range plan.unresolvedKeys {
		p.startWorker(func(r *userdata.Request) error { return p.readAndUpdateRecord(r, key) })
	}
	return p.workers.Wait()
}

func (p *bucketPass) planPage(r *userdata.Request, rules *userdata.ExpiryRules, page *storageapi.ScanResult) (plan passPlan, err error) {
	plan.latestTime = r.GetWriteTime().Unix()
	for index := len(page.Records) - 1; index >= 0 && err == nil; index-- {
		if stored := &page.Records[index]; len(stored.Meta) == 0 {
			err = plan.addDamagedRecord(r, rules, stored)
		} else if p.scope != ScopeStoredTimes || hasValidTimes(rules, &stored.Expiry) {
			err = p.addRecord(r, rules, &plan, stored)
		}
	}
	return plan, err
}

// isDue reads the cluster time at most once for a page, and only if a record may be due.
func (plan *passPlan) isDue(r *userdata.Request, dueAt int64) (_ bool, err error) {
	if plan.expiryTime == 0 && storageapi.HasPassed(dueAt, plan.latestTime) {
		plan.expiryTime, err = r.GetExpiryTime(plan.latestTime)
	}
	return err == nil && storageapi.HasPassed(dueAt, plan.expiryTime), err
}

// addRecord must get the records in descending order, so that an object's older versions precede its current one.
func (p *bucketPass) addRecord(r *userdata.Request, rules *userdata.ExpiryRules, plan *passPlan, stored *storageapi.Record) (err error) {
	var next scheduledRecord
	if err := r.DecryptScannedRecord(stored, &next.Record); err != nil {
		return err
	}
	var needsTags bool
	if next.schedule, needsTags = evaluateSummary(r, rules, &next.Record); needsTags || needsUpload(rules, &next.Record) {
		plan.unresolvedKeys = append(plan.unresolvedKeys, next.Key)
		return nil
	}
	isDue, err := plan.isDue(r, next.schedule.DueAt)
	if next.IsCurrentMarker() && next.Key.Object == plan.objectWithOlderVersion {
		isDue = false
	} else if !isDue && next.Key.Kind == envelope.KindNoncurrent {
		plan.objectWithOlderVersion = next.Key.Object
	}
	switch {
	case isDue && isPlainDeletion(rules, &next.Record, &next.schedule):
		plan.deletions = append(plan.deletions, next)
	case isDue:
		plan.expiries = append(plan.expiries, next)
	case p.needsHint(r, rules, &next):
		plan.hints = append(plan.hints, next)
	}
	return err
}

// addDamagedRecord deletes a record without a summary if its partition's leader would.
func (plan *passPlan) addDamagedRecord(r *userdata.Request, rules *userdata.ExpiryRules, stored *storageapi.Record) error {
	if isDue, err := plan.isDue(r, stored.Expiry.At); !isDue || stored.Expiry.IsMarker {
		return err
	}
	key, err := envelope.ParseRecordKey(stored.Key)
	if storageapi.HasPassed(stored.Expiry.At, rules.Legacy.GetHistories().GetSupersededAt(&stored.Expiry, plan.expiryTime)) {
		plan.deletions = append(plan.deletions, scheduledRecord{Record: userdata.Record{Key: key, Revision: stored.Revision}})
	}
	return err
}

// hasValidTimes reports whether stored is a current hint, or has times by which release 0.5.0 may have hidden its record.
func hasValidTimes(e *userdata.ExpiryRules, stored *storageapi.Expiry) bool {
	return e.IsNamedBy(stored) && stored.HasTimes() || e.Legacy.AppliesTo(stored) || stored.Source == storageapi.SourceFixed
}

func (p *bucketPass) needsHint(r *userdata.Request, rules *userdata.ExpiryRules, next *scheduledRecord) bool {
	return p.scope == scopeHints && getStoredHint(r, rules, &next.Record, &next.schedule) != next.Expiry
}

// startBatch runs commit for the records of batch. If one of them or the rules have changed, it reads each again.
func (p *bucketPass) startBatch(batch []scheduledRecord, commit func(*userdata.Request) error) {
	p.startWorker(func(r *userdata.Request) error {
		err := commit(r)
		if !errors.Is(err, wire.ErrConflict) {
			return err
		}
		for index := range batch {
			if err := p.readAndUpdateRecord(r, batch[index].Key); err != nil {
				return err
			}
		}
		return nil
	})
}

// startWorker skips a record with a damaged value. Its expiry waits for a repair or for `damage delete`.
func (p *bucketPass) startWorker(work func(*userdata.Request) error) {
	p.workers.Go(func() error {
		err := storageclient.RetryOverloadUnlessFull(p.ctx, func() error { return p.backend.RunForUser(p.ctx, p.bucket, work) })
		if err == nil || errors.Is(err, wire.ErrCorrupt) {
			progress.Report(p.ctx)
			return nil
		}
		return err
	})
}

// updateRecord expires next or, if it stays, stores its hint.
func (p *bucketPass) updateRecord(r *userdata.Request, rules *userdata.ExpiryRules, next *scheduledRecord) error {
	isExpired, err := expireIfDue(r, rules, &next.Record, &next.schedule)
	if isExpired || err != nil || !p.needsHint(r, rules, next) {
		return err
	}
	return commitHints(r, rules, []scheduledRecord{*next})
}

// readAndUpdateRecord repeats updateRecord for the record at key until nothing has changed meanwhile.
func (p *bucketPass) readAndUpdateRecord(r *userdata.Request, key envelope.RecordKey) error {
	for {
		result, err := r.Storage.Get(r.Context, r.KeyHandle.StorageID(), key.Append(nil))
		if errors.Is(err, wire.ErrCorrupt) {
			return nil // The other records of a batch must still be read.
		} else if err != nil || !result.Found {
			return err
		}
		rules, err := r.LoadRulesAsOf(result.ConfigRevision)
		if err != nil || p.scope == ScopeStoredTimes && !hasValidTimes(&rules, &result.Record.Expiry) {
			return err
		}
		var next scheduledRecord
		if err := r.DecryptCompleteRecord(&result.Record, &next.Record); err != nil {
			return err
		}
		if next.schedule = evaluateRecord(r, &rules, &next.Record); needsUpload(&rules, &next.Record) {
			if next.schedule, err = evaluatePart(r, &rules, &next.Record); err != nil {
				return err
			}
		}
		if err := p.updateRecord(r, &rules, &next); !errors.Is(err, wire.ErrConflict) {
			return err
		}
	}
}

// commitDeletions commits the expiry of batch, with the errors of expireIfDue. Each of batch must be a plain deletion.
func commitDeletions(r *userdata.Request, rules *userdata.ExpiryRules, batch []scheduledRecord) error {
	beginExpiry(r, rules)
	for index := range batch {
		r.Transaction.RequireRevision(batch[index].Key, batch[index].Revision)
		r.Transaction.DeleteRecord(batch[index].Key)
	}
	return commitExpiry(r, rules)
}

// commitHints changes only index entries. It fails with wire.ErrConflict if one of batch or the config has changed.
func commitHints(r *userdata.Request, rules *userdata.ExpiryRules, batch []scheduledRecord) error {
	beginExpiry(r, rules)
	t := &r.Transaction
	for index := range batch {
		next := &batch[index]
		t.RequireRevision(next.Key, next.Revision)
		t.AddMutation(storageapi.Mutation{
			Operation: storageapi.OperationSetExpiry, Key: t.EncodeKey(next.Key), Expiry: getStoredHint(r, rules, &next.Record, &next.schedule),
		})
	}
	return commitUnderRules(r)
}

// ExpireBeforeRuleChange expires the versions whose announced expiration time has passed, so that a change of the
// rules cannot keep them alive. It only logs a failure, which must not prevent the removal of a wrong rule.
func ExpireBeforeRuleChange(r *userdata.Request) {
	const timeout = 5 * time.Second
	rules, err := r.LoadExpiryRules()
	if err == nil && len(rules.Lifecycle) == 0 && rules.NoncurrentDays == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context, timeout)
	defer cancel()
	if err := cmp.Or(err, RunPass(ctx, r.Store, r.Bucket, ScopeStoredTimes, func() bool { return false })); err != nil {
		r.Logger.Debug("expiring versions before a change of their rules failed", "error", err)
	}
}
