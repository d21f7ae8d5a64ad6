package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// maxConcurrentReschedules bounds the commits in flight for one bucket.
	maxConcurrentReschedules = 256
	// A small bucket has up to smallBucketRecordCount records. It reserves no memory, so it gets few workers.
	smallBucketRecordCount = 256
	smallBucketWorkerCount = 16
	// maxExpiryChangesPerCommit bounds a commit for versions whose summaries decide their expiry.
	maxExpiryChangesPerCommit = 128
)

// rescheduler stores the expiry of one bucket's records concurrently. It works on a closed
// bucket too, which may be opened again.
type rescheduler struct {
	backend *backend
	bucket  string
	ctx     context.Context
	workers errgroup.Group
	// beginLargeScan reserves the memory for a bucket that is not small. Until it succeeds, the pages stay small.
	beginLargeScan func() bool
	// skipsUnaffected leaves out the records that reads do not evaluate again, so that the pass changes no answer.
	skipsUnaffected bool
	// markerKeys are the current records that must be read again, after all other records.
	markerKeys []envelope.RecordKey
}

// rescheduleBucket stores the times that the rules in effect give, and their generation.
//  1. It scans the summaries, and changes each record whose expiry is out of date.
//  2. It does the same for current delete markers, which stay as long as older versions do.
func (b *backend) rescheduleBucket(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	return (&rescheduler{backend: b, bucket: bucket, ctx: ctx, beginLargeScan: beginLargeScan}).runPass()
}

// storeEffectiveExpiries is rescheduleBucket for only the times that reads apply already. A record without a
// time gets none from a new default rule, which the operator may still correct.
func (b *backend) storeEffectiveExpiries(ctx context.Context, bucket string, beginLargeScan func() bool) error {
	return (&rescheduler{backend: b, bucket: bucket, ctx: ctx, beginLargeScan: beginLargeScan, skipsUnaffected: true}).runPass()
}

func (s *rescheduler) runPass() error {
	s.workers.SetLimit(smallBucketWorkerCount)
	if err := cmp.Or(s.backend.runForUser(s.ctx, s.bucket, s.scanBucket), s.workers.Wait()); err != nil {
		return err
	}
	for _, key := range s.markerKeys {
		s.startRecord(key)
	}
	return s.workers.Wait()
}

func (s *rescheduler) scanBucket(r *userRequest) error {
	for scan := (storageapi.Scan{User: r.keyHandle.StorageID(), Limit: smallBucketRecordCount}); ; {
		page, err := r.storage.Scan(r.ctx, scan)
		if err == nil && page.More && scan.Limit != 0 && s.beginLargeScan() {
			s.workers.SetLimit(maxConcurrentReschedules)
			scan.Limit = 0
		}
		if err == nil {
			progress.Report(r.ctx)
			err = s.reschedulePage(r, &page)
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

func (s *rescheduler) reschedulePage(r *userRequest, page *storageapi.ScanResult) error {
	rules, err := r.loadRulesAsOf(page.ConfigRevision)
	if err != nil {
		return err
	}
	var versions, markers []record
	// The records of the page's last object may continue on the next page.
	older := olderVersions{isUnknown: page.More, expiresAt: 1}
	for index := range slices.Backward(page.Records) {
		version, err := r.decryptScannedRecord(&page.Records[index])
		if err != nil {
			return err
		}
		if index < len(page.Records)-1 && version.key.Object != older.object {
			older = olderVersions{expiresAt: 1}
		}
		if s.skipsUnaffected && !rules.needsEvaluation(&version.expiry, r.getTime().Unix()) {
			older.addRecord(&version, false)
			continue
		}
		needsTags := version.isVersion() && rules.dependsOnTags(&version.Summary)
		isLive := rules.updateExpiry(&version, r.getTime().Unix())
		older.addRecord(&version, needsTags)
		needsScan := false
		if isLive && version.hasMarker() {
			earliest := rules.getEarliestMarkerExpiry(&version)
			version.expiry.At, needsScan = older.getMarkerExpiry(earliest), older.isUnknown && earliest != 0
		}
		needsRead := needsTags || needsScan || !r.storage.StoresRuleGenerations()
		switch {
		case !isLive && rules.fixPassedExpiry(&version, r.getTime().Unix()):
			versions = append(versions, version)
		case !isLive, !needsTags && !needsScan && !rules.needsRewrite(&version, r.getTime().Unix()):
		case needsRead && version.key.Kind == envelope.KindCurrent:
			s.markerKeys = append(s.markerKeys, version.key)
		case needsRead:
			s.startRecord(version.key)
		case version.hasMarker():
			markers = append(markers, version)
		default:
			versions = append(versions, version)
		}
	}
	if err := s.storeExpiries(rules, versions); err != nil {
		return err
	}
	return s.storeExpiries(rules, markers)
}

// storeExpiries returns once every worker has ended.
func (s *rescheduler) storeExpiries(rules expiryRules, changed []record) error {
	for versions := range slices.Chunk(changed, maxExpiryChangesPerCommit) {
		s.startWorker(func(r *userRequest) error { return r.rescheduleVersions(rules, versions) })
	}
	return s.workers.Wait()
}

// olderVersions summarizes the noncurrent versions of an object, whose records follow the current one.
type olderVersions struct {
	object envelope.ObjectID
	// expiresAt is when the last of them expires, or zero for never. Without any it is 1, which has passed.
	expiresAt int64
	// isUnknown means that the summaries do not tell.
	isUnknown bool
}

func (o *olderVersions) addRecord(next *record, needsTags bool) {
	o.object = next.key.Object
	if next.key.Kind == envelope.KindNoncurrent {
		o.expiresAt, o.isUnknown = o.getMarkerExpiry(next.expiry.At), o.isUnknown || needsTags
	}
}

// getMarkerExpiry returns the later of earliest and expiresAt. Zero means never for all three.
func (o *olderVersions) getMarkerExpiry(earliest int64) int64 {
	if earliest == 0 {
		return 0
	}
	return postponeTime(o.expiresAt, earliest)
}

func (s *rescheduler) startRecord(key envelope.RecordKey) {
	s.startWorker(func(r *userRequest) error { return r.rescheduleRecord(key) })
}

func (s *rescheduler) startWorker(work func(*userRequest) error) {
	s.workers.Go(func() error {
		err := storageclient.RetryOverload(s.ctx, func() error { return s.backend.runForUser(s.ctx, s.bucket, work) })
		if err == nil {
			progress.Report(s.ctx)
		}
		return err
	})
}

// updateExpiry gives a stored record the expiry that it should have, except for the Expiry.At
// of a current delete marker. It returns false if the record has expired for good.
func (e expiryRules) updateExpiry(stored *record, now int64) bool {
	if storageapi.HasPassed(stored.expiry.At, min(now, e.histories.GetSupersededAt(&stored.expiry, now))) {
		return false
	}
	e.resolveExpiry(stored, now)
	// No generation says by which rules such a version was last evaluated.
	if stored.isVersion() && stored.expiry.Source == storageapi.SourceUnknown {
		e.evaluateVersion(stored, now, now)
	}
	return true
}

// fixPassedExpiry makes the times of a record that has expired for good independent of their
// generation, if the history may soon drop that. It reports whether the expiry must be stored.
func (e expiryRules) fixPassedExpiry(expired *record, now int64) bool {
	if !e.histories.AreNearlyFull() || !e.isSuperseded(&expired.expiry, now) {
		return false
	}
	expired.expiry.Source = storageapi.SourceFixed
	return true
}

// needsRewrite reports whether the stored expiry of version must be replaced. A superseded one
// without times may stay, unless each listing would have to read the tags to evaluate it.
func (e expiryRules) needsRewrite(version *record, now int64) bool {
	stored, updated := &version.storedExpiry, &version.expiry
	if stored.At != updated.At || stored.MarkerAt != updated.MarkerAt || stored.ValueAt != updated.ValueAt {
		return true
	}
	return e.isSuperseded(stored, now) && (stored.HasTimes() || e.dependsOnTags(&version.Summary))
}

// rescheduleVersions stores the expiry of versions in one commit or, if one has changed, singly.
func (r *userRequest) rescheduleVersions(rules expiryRules, versions []record) error {
	isStored, err := r.commitExpiries(rules, versions...)
	for index := 0; index < len(versions) && !isStored && err == nil; index++ {
		err = r.rescheduleRecord(versions[index].key)
	}
	return err
}

// rescheduleRecord reads the record at key, and replaces its expiry if that is out of date.
func (r *userRequest) rescheduleRecord(key envelope.RecordKey) error {
	for {
		result, err := r.storage.Get(r.ctx, r.keyHandle.StorageID(), key.Append(nil))
		if err != nil || !result.Found {
			return err
		}
		rules, err := r.loadRulesAsOf(result.ConfigRevision)
		if err != nil {
			return err
		}
		version, err := r.decryptRecord(&result.Record)
		if err != nil {
			return err
		}
		if rules.updateExpiry(&version, r.getTime().Unix()) {
			if err := r.scheduleMarker(rules, &version, nil); err != nil || !rules.needsRewrite(&version, r.getTime().Unix()) {
				return err
			}
		} else if !rules.fixPassedExpiry(&version, r.getTime().Unix()) {
			return nil
		}
		_, version.ruleID = rules.getCurrentExpiry(&version.Record)
		if isStored, err := r.commitExpiries(rules, version); isStored || err != nil {
			return err
		}
	}
}

// commitExpiries stores the expiry of versions, unless one of them or the config has changed.
// Below wire.ClusterVersion3 that rewrites the records, which must then be complete.
func (r *userRequest) commitExpiries(rules expiryRules, versions ...record) (isStored bool, _ error) {
	t := &r.transaction
	t.begin(r.keyHandle.StorageID(), rules.policy)
	t.commit.IsInternal = true
	for index := range versions {
		version := &versions[index]
		t.requireRevision(version.key, version.revision)
		if !r.storage.StoresRuleGenerations() {
			if err := r.putRecord(version); err != nil {
				return false, err
			}
			continue
		}
		// An expiry with a source overrides the Expiration in a summary, even without times.
		expiry := version.expiry
		if !version.hasSummaryExpiration {
			expiry, _ = version.convertExpiryForStorage(true)
		}
		t.addMutation(storageapi.Mutation{Operation: storageapi.OperationSetExpiry, Key: t.encodeKey(version.key), Expiry: expiry})
	}
	// Other times follow from the generations alone, and do not depend on when they are evaluated.
	var err error
	now := r.getTime().Unix()
	if index := slices.IndexFunc(versions, func(version record) bool {
		return (version.storedExpiry.Source == storageapi.SourceUnknown || version.expiry.Source == storageapi.SourceFixed) && version.findLastPassed(now) != 0
	}); index >= 0 {
		err = r.confirmImmediateExpiry(rules, &versions[index])
	}
	if err == nil {
		_, err = r.storage.Commit(r.ctx, &t.commit)
	}
	if _, isConfigChange := errors.AsType[*storageapi.ConfigChangedError](err); isConfigChange || errors.Is(err, wire.ErrConflict) {
		return false, nil
	}
	return err == nil, err
}
