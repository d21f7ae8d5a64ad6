package gateway

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

const (
	// maxRescheduledRecordCount bounds the records in flight for one bucket.
	maxRescheduledRecordCount = 1024
	// runRecordCount consecutive records are read with one scan and rewritten in few
	// commits, if at least minDenseRunCount of them are outdated.
	runRecordCount, minDenseRunCount = 128, 32
	maxRunCommitBytes                = 1 << 20
)

// schedule is all that lifecycle rules decide about a record.
type schedule struct {
	expiration envelope.Expiration
	expiresAt  int64
}

func (r *record) getSchedule() schedule {
	if r.Expiration == nil {
		return schedule{expiresAt: r.expiresAt}
	}
	return schedule{*r.Expiration, r.expiresAt}
}

func (r *record) isCurrentMarker() bool { return r.key.Kind == envelope.KindCurrent && r.DeleteMarker }

// ApplyLifecycle continues if the client has gone, since the rules are stored already.
func (b *backend) ApplyLifecycle(_ context.Context, bucket string) error {
	ctx, cancel := context.WithTimeout(context.Background(), fullScanTimeout)
	defer cancel()
	return b.rescheduleBucket(ctx, bucket)
}

// recordRun is a range of record keys, and the outdated versions in it.
type recordRun struct {
	after, last  []byte
	recordCount  int
	outdatedKeys []envelope.RecordKey
}

// rescheduler rewrites the records of one bucket concurrently.
type rescheduler struct {
	backend *backend
	bucket  string
	// ctx is canceled with the first failure.
	ctx     context.Context
	fail    context.CancelCauseFunc
	slots   *semaphore.Weighted
	workers sync.WaitGroup
}

// rescheduleBucket applies the rules in effect to the versions that have not expired.
//  1. It scans the summaries, and rewrites each version whose expiry may have changed.
//  2. It does the same for current delete markers, which must outlast older versions.
func (b *backend) rescheduleBucket(ctx context.Context, bucket string) error {
	s := &rescheduler{backend: b, bucket: bucket, slots: semaphore.NewWeighted(maxRescheduledRecordCount)}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	markerKeys, err := serveUser(s.ctx, b, bucket, func(r *userRequest) ([]envelope.RecordKey, error) { return r.visitOutdatedRuns(s.startRun) })
	if err != nil {
		s.fail(err)
	}
	s.workers.Wait()
	s.startRecords(markerKeys)
	s.workers.Wait()
	return context.Cause(s.ctx)
}

func (s *rescheduler) startRun(run recordRun) {
	if len(run.outdatedKeys) < minDenseRunCount {
		s.startRecords(run.outdatedKeys)
		return
	}
	s.startRewrite(runRecordCount, func(r *userRequest) error { return r.rescheduleRange(run.after, run.last) })
}

func (s *rescheduler) startRecords(keys []envelope.RecordKey) {
	// A single record has a request and a commit of its own, so it counts as several.
	const weight = 4
	for _, key := range keys {
		s.startRewrite(weight, func(r *userRequest) error { return r.rescheduleRecord(key) })
	}
}

func (s *rescheduler) startRewrite(recordCount int64, rewrite func(*userRequest) error) {
	if s.slots.Acquire(s.ctx, recordCount) != nil {
		return
	}
	s.workers.Go(func() {
		defer s.slots.Release(recordCount)
		if err := storageclient.RetryOverload(s.ctx, func() error { return s.backend.runForUser(s.ctx, s.bucket, rewrite) }); err != nil {
			s.fail(err)
		}
	})
}

// parseVersionKey reports whether stored is a version that has not expired.
func parseVersionKey(stored *storageapi.Record) (key envelope.RecordKey, isLiveVersion bool, err error) {
	key, err = envelope.ParseRecordKey(stored.Key)
	return key, err == nil && (key.Kind == envelope.KindCurrent || key.Kind == envelope.KindNoncurrent) && !isExpired(stored), err
}

// visitOutdatedRuns divides the user's records into runs. It leaves current delete markers
// out of them, and returns those that may be outdated.
func (r *userRequest) visitOutdatedRuns(visit func(recordRun)) (markerKeys []envelope.RecordKey, _ error) {
	config, err := r.loadConfig()
	if err != nil {
		return nil, err
	}
	rules, policy := expiryRules{r.addDefaults(config.BucketConfig).Lifecycle, &r.config}, r.getPolicy()
	var run recordRun
	for stored, err := range r.scanRecords(storageapi.Scan{}) {
		if err != nil {
			return nil, err
		}
		if run.recordCount == runRecordCount {
			visit(run)
			run = recordRun{after: run.last}
		}
		run.last, run.recordCount = append(run.last[:0], stored.Key...), run.recordCount+1
		key, isLiveVersion, err := parseVersionKey(stored)
		version := record{key: key, expiresAt: stored.ExpiresAt}
		if isLiveVersion {
			version.Summary, err = r.openSummary(stored)
		}
		switch previous := version.getSchedule(); {
		case err != nil:
			return nil, err
		case !isLiveVersion:
		case !version.isCurrentMarker():
			rules.scheduleVersion(&version, policy, time.Now().Unix())
			if version.getSchedule() != previous || rules.dependsOnTags(&version.Summary) {
				run.outdatedKeys = append(run.outdatedKeys, key)
			}
		case stored.ExpiresAt != 0 || rules.getMarkerExpiry(&version.Record) != 0:
			markerKeys = append(markerKeys, key)
		}
		clear(stored.Meta)
	}
	visit(run)
	return markerKeys, nil
}

// rescheduleRange rewrites the outdated versions whose keys follow after, up to last,
// except current delete markers.
func (r *userRequest) rescheduleRange(after, last []byte) error {
	for bytes.Compare(after, last) < 0 {
		var next []byte
		err := r.transact(envelope.ObjectID{}, func(t *transaction) (err error) {
			next, err = r.planRangeRewrites(t, after, last)
			return err
		})
		if r.plaintext.Reset(); err != nil {
			return err
		}
		after = next
	}
	return nil
}

// planRangeRewrites returns the key up to which it has covered the range.
func (r *userRequest) planRangeRewrites(t *transaction, after, last []byte) (covered []byte, _ error) {
	page, err := r.storage.Scan(r.ctx, storageapi.Scan{User: r.session.StorageID(), After: after, Limit: runRecordCount, IncludeValues: true})
	if err != nil {
		return nil, err
	}
	if err := r.checkExists(page.ConfigRevision); err != nil {
		return nil, err
	}
	t.begin(r.session.StorageID(), r.getPolicy()) // As in rescheduleRecord.
	for index := range page.Records {
		stored := &page.Records[index]
		if bytes.Compare(stored.Key, last) > 0 {
			return last, nil
		} else if len(t.buffer) >= maxRunCommitBytes {
			return covered, nil
		}
		covered = stored.Key
		if _, isLiveVersion, _ := parseVersionKey(stored); !isLiveVersion {
			continue
		}
		version, err := r.openRecord(stored)
		if err == nil && !version.isCurrentMarker() {
			err = r.planRewrite(&version)
		}
		if err != nil {
			return nil, err
		}
	}
	if !page.More {
		return last, nil
	}
	return covered, nil
}

// planRewrite adds version to the transaction if the rules give it another expiry.
func (r *userRequest) planRewrite(version *record) error {
	previous := version.getSchedule()
	if err := r.scheduleRecord(version, nil); err != nil || version.getSchedule() == previous {
		return err
	}
	r.transaction.requireRevision(version.key, version.revision)
	return r.putRecord(version)
}

// rescheduleRecord rewrites the record at key if the rules give it another expiry.
func (r *userRequest) rescheduleRecord(key envelope.RecordKey) error {
	return r.transact(key.Object, func(t *transaction) error {
		version, err := r.loadRecord(key)
		if err != nil || !version.exists() {
			return err
		}
		// The read may have found a newer config, and no commit may follow to notice that.
		t.begin(r.session.StorageID(), r.getPolicy())
		return r.planRewrite(&version)
	})
}
