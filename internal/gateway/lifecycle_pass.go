package gateway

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
	// scopeStoredTimes expires the due records whose stored times hold. It applies no rule to a record for the first time.
	scopeStoredTimes passScope = iota
	// scopeDueRecords expires every due record.
	scopeDueRecords
	// scopeHints also stores the hints of the other records.
	scopeHints
)

// bucketPass visits the records of one bucket concurrently. It works on a closed bucket too, which may be opened again.
type bucketPass struct {
	backend *backend
	bucket  string
	ctx     context.Context
	scope   passScope
	// beginLargeScan reserves the memory for a bucket that is not small. Until it succeeds, the pages stay small.
	beginLargeScan func() bool
	workers        errgroup.Group
}

// scheduledRecord is a record of which a pass has read the summary.
type scheduledRecord struct {
	record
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
	// latestTime is the later of the local and the cluster time. expiryTime is zero, or a result of getExpiryTime.
	latestTime, expiryTime int64
}

// admitBackgroundScan reserves no memory, because its callers bound their concurrency.
func admitBackgroundScan() bool { return true }

// expireDueRecords runs a pass with scopeDueRecords for the request's bucket.
func (r *userRequest) expireDueRecords() error {
	return r.runPass(r.ctx, r.bucket, scopeDueRecords, admitBackgroundScan)
}

func (b *backend) runPass(ctx context.Context, bucket string, scope passScope, beginLargeScan func() bool) error {
	pass := &bucketPass{backend: b, bucket: bucket, ctx: ctx, scope: scope, beginLargeScan: beginLargeScan}
	pass.workers.SetLimit(smallBucketWorkerCount)
	return b.runForUser(ctx, bucket, pass.scanBucket)
}

func (p *bucketPass) scanBucket(r *userRequest) error {
	for scan := (storageapi.Scan{User: r.keyHandle.StorageID(), Limit: smallBucketRecordCount, ToleratesDamage: true}); ; {
		page, err := r.storage.Scan(r.ctx, scan)
		if err == nil && page.More && scan.Limit != 0 && p.beginLargeScan() {
			p.workers.SetLimit(maxPassWorkerCount)
			scan.Limit = 0
		}
		if err == nil {
			progress.Report(r.ctx)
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
func (p *bucketPass) processPage(r *userRequest, page *storageapi.ScanResult) error {
	rules, err := r.loadRulesAsOf(page.ConfigRevision)
	if err != nil {
		return err
	}
	rules.areApplied = rules.areApplied && p.scope != scopeHints
	plan, err := p.planPage(r, &rules, page)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(plan.deletions, maxExpiryChangesPerCommit) {
		p.startBatch(batch, func(r *userRequest) error { return r.commitDeletions(&rules, batch) })
	}
	for batch := range slices.Chunk(plan.hints, maxExpiryChangesPerCommit) {
		p.startBatch(batch, func(r *userRequest) error { return r.commitHints(&rules, batch) })
	}
	// A marker's expiry depends on the older versions, so it follows their deletion.
	if err := p.workers.Wait(); err != nil {
		return err
	}
	for batch := range slices.Chunk(plan.expiries, 1) {
		p.startBatch(batch, func(r *userRequest) error { return p.updateRecord(r, &rules, &batch[0]) })
	}
	for _, key := range plan.unresolvedKeys {
		p.startWorker(func(r *userRequest) error { return p.readAndUpdateRecord(r, key) })
	}
	return p.workers.Wait()
}

func (p *bucketPass) planPage(r *userRequest, rules *expiryRules, page *storageapi.ScanResult) (plan passPlan, err error) {
	plan.latestTime = r.getWriteTime().Unix()
	for index := len(page.Records) - 1; index >= 0 && err == nil; index-- {
		if stored := &page.Records[index]; len(stored.Meta) == 0 {
			err = plan.addDamagedRecord(r, rules, stored)
		} else if p.scope != scopeStoredTimes || rules.hasValidTimes(&stored.Expiry) {
			err = p.addRecord(r, rules, &plan, stored)
		}
	}
	return plan, err
}

// isDue reads the cluster time at most once for a page, and only if a record may be due.
func (plan *passPlan) isDue(r *userRequest, dueAt int64) (_ bool, err error) {
	if plan.expiryTime == 0 && storageapi.HasPassed(dueAt, plan.latestTime) {
		plan.expiryTime, err = r.getExpiryTime(plan.latestTime)
	}
	return err == nil && storageapi.HasPassed(dueAt, plan.expiryTime), err
}

// addRecord must get the records in descending order, so that an object's older versions precede its current one.
func (p *bucketPass) addRecord(r *userRequest, rules *expiryRules, plan *passPlan, stored *storageapi.Record) (err error) {
	var next scheduledRecord
	if next.record, err = r.decryptScannedRecord(stored); err != nil {
		return err
	}
	var needsTags bool
	if next.schedule, needsTags = r.evaluateSummary(rules, &next.record); needsTags {
		plan.unresolvedKeys = append(plan.unresolvedKeys, next.key)
		return nil
	}
	isDue, err := plan.isDue(r, next.schedule.DueAt)
	if next.isCurrentMarker() && next.key.Object == plan.objectWithOlderVersion {
		isDue = false
	} else if !isDue && next.key.Kind == envelope.KindNoncurrent {
		plan.objectWithOlderVersion = next.key.Object
	}
	switch {
	case isDue && isPlainDeletion(rules, &next.record, &next.schedule):
		plan.deletions = append(plan.deletions, next)
	case isDue:
		plan.expiries = append(plan.expiries, next)
	case p.needsHint(r, rules, &next):
		plan.hints = append(plan.hints, next)
	}
	return err
}

// addDamagedRecord deletes a record without a summary if its partition's leader would.
func (plan *passPlan) addDamagedRecord(r *userRequest, rules *expiryRules, stored *storageapi.Record) error {
	if isDue, err := plan.isDue(r, stored.Expiry.At); !isDue || stored.Expiry.IsMarker {
		return err
	}
	key, err := envelope.ParseRecordKey(stored.Key)
	if storageapi.HasPassed(stored.Expiry.At, rules.legacy.GetHistories().GetSupersededAt(&stored.Expiry, plan.expiryTime)) {
		plan.deletions = append(plan.deletions, scheduledRecord{record: record{key: key, revision: stored.Revision}})
	}
	return err
}

// hasValidTimes reports whether stored is a current hint, or has times by which release 0.5.0 may have hidden its record.
func (e *expiryRules) hasValidTimes(stored *storageapi.Expiry) bool {
	return e.IsNamedBy(stored) && stored.HasTimes() || e.legacy.AppliesTo(stored) || stored.Source == storageapi.SourceFixed
}

func (p *bucketPass) needsHint(r *userRequest, rules *expiryRules, next *scheduledRecord) bool {
	return p.scope == scopeHints && r.storage.StoresRuleGenerations() && r.getStoredHint(rules, &next.record, &next.schedule) != next.expiry
}

// startBatch runs commit for the records of batch. If one of them or the rules have changed, it reads each again.
func (p *bucketPass) startBatch(batch []scheduledRecord, commit func(*userRequest) error) {
	p.startWorker(func(r *userRequest) error {
		err := commit(r)
		if !errors.Is(err, wire.ErrConflict) {
			return err
		}
		for index := range batch {
			if err := p.readAndUpdateRecord(r, batch[index].key); err != nil {
				return err
			}
		}
		return nil
	})
}

// startWorker skips a record with a damaged value. Its expiry waits for a repair or for `damage delete`.
func (p *bucketPass) startWorker(work func(*userRequest) error) {
	p.workers.Go(func() error {
		err := storageclient.RetryOverload(p.ctx, func() error { return p.backend.runForUser(p.ctx, p.bucket, work) })
		if err == nil || errors.Is(err, wire.ErrCorrupt) {
			progress.Report(p.ctx)
			return nil
		}
		return err
	})
}

// updateRecord expires next or, if it stays, stores its hint.
func (p *bucketPass) updateRecord(r *userRequest, rules *expiryRules, next *scheduledRecord) error {
	isExpired, err := r.expireIfDue(rules, &next.record, &next.schedule)
	if isExpired || err != nil || !p.needsHint(r, rules, next) {
		return err
	}
	return r.commitHints(rules, []scheduledRecord{*next})
}

// readAndUpdateRecord repeats updateRecord for the record at key until nothing has changed meanwhile.
func (p *bucketPass) readAndUpdateRecord(r *userRequest, key envelope.RecordKey) error {
	for {
		result, err := r.storage.Get(r.ctx, r.keyHandle.StorageID(), key.Append(nil))
		if errors.Is(err, wire.ErrCorrupt) {
			return nil // The other records of a batch must still be read.
		} else if err != nil || !result.Found {
			return err
		}
		rules, err := r.loadRulesAsOf(result.ConfigRevision)
		if err != nil || p.scope == scopeStoredTimes && !rules.hasValidTimes(&result.Record.Expiry) {
			return err
		}
		var next scheduledRecord
		if next.record, err = r.decryptRecord(&result.Record); err != nil {
			return err
		}
		next.schedule = r.evaluateRecord(&rules, &next.record)
		if err := p.updateRecord(r, &rules, &next); !errors.Is(err, wire.ErrConflict) {
			return err
		}
	}
}

// commitDeletions commits the expiry of batch, with the errors of expireIfDue. Each of batch must be a plain deletion.
func (r *userRequest) commitDeletions(rules *expiryRules, batch []scheduledRecord) error {
	r.beginExpiry(rules)
	for index := range batch {
		r.transaction.requireRevision(batch[index].key, batch[index].revision)
		r.transaction.deleteRecord(batch[index].key)
	}
	return r.commitExpiry(rules)
}

// commitHints changes only index entries. It fails with wire.ErrConflict if one of batch or the config has changed.
func (r *userRequest) commitHints(rules *expiryRules, batch []scheduledRecord) error {
	r.beginExpiry(rules)
	t := &r.transaction
	for index := range batch {
		next := &batch[index]
		t.requireRevision(next.key, next.revision)
		t.addMutation(storageapi.Mutation{
			Operation: storageapi.OperationSetExpiry, Key: t.encodeKey(next.key), Expiry: r.getStoredHint(rules, &next.record, &next.schedule),
		})
	}
	return r.commitUnderRules()
}

// expireBeforeRuleChange expires the versions whose announced time has passed, so that the change does not spare them.
// A failure only lets them survive, so it does not keep a wrong rule from being removed.
func (r *userRequest) expireBeforeRuleChange() {
	const timeout = 5 * time.Second
	rules, err := r.loadExpiryRules()
	if err == nil && len(rules.Lifecycle) == 0 && rules.NoncurrentDays == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	if err := cmp.Or(err, r.runPass(ctx, r.bucket, scopeStoredTimes, func() bool { return false })); err != nil {
		r.config.Logger.Debug("expiring versions before a change of their rules failed", "error", err)
	}
}
