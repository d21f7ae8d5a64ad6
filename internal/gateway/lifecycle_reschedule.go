package gateway

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// rescheduleConcurrency lets the rewrites of one bucket share reads and group commits.
const rescheduleConcurrency = 512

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

// ApplyLifecycle continues if the client has gone, since the rules are stored already.
func (b *backend) ApplyLifecycle(_ context.Context, bucket string) error {
	ctx, cancel := context.WithTimeout(context.Background(), fullScanTimeout)
	defer cancel()
	return b.rescheduleBucket(ctx, bucket)
}

// rescheduleBucket applies the rules in effect to the versions that have not expired.
//  1. It scans the summaries, and rewrites each version whose expiry may have changed.
//  2. It does the same for current delete markers, which must outlast older versions.
func (b *backend) rescheduleBucket(ctx context.Context, bucket string) error {
	var markerKeys []envelope.RecordKey
	var rewrites errgroup.Group
	rewrites.SetLimit(rescheduleConcurrency)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startRewrite := func(key envelope.RecordKey) {
		rewrites.Go(func() error {
			err := storageclient.RetryOverload(ctx, func() error {
				return b.runForUser(ctx, bucket, func(r *userRequest) error { return r.rescheduleRecord(key) })
			})
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	scanErr := b.runForUser(ctx, bucket, func(r *userRequest) error {
		return r.visitOutdatedRecords(func(key envelope.RecordKey, isCurrentMarker bool) {
			if isCurrentMarker {
				markerKeys = append(markerKeys, key)
			} else {
				startRewrite(key)
			}
		})
	})
	if err := errors.Join(rewrites.Wait(), scanErr); err != nil {
		return err
	}
	for _, key := range markerKeys {
		startRewrite(key)
	}
	return rewrites.Wait()
}

func (r *userRequest) visitOutdatedRecords(visit func(key envelope.RecordKey, isCurrentMarker bool)) error {
	config, err := r.loadConfig()
	if err != nil {
		return err
	}
	rules, policy := expiryRules{r.addDefaults(config.BucketConfig).Lifecycle, &r.config}, r.getPolicy()
	for stored, err := range r.scanRecords(storageapi.Scan{}) {
		if err != nil {
			return err
		}
		version := record{expiresAt: stored.ExpiresAt}
		if version.key, err = envelope.ParseRecordKey(stored.Key); err != nil {
			return err
		}
		isCurrent := version.key.Kind == envelope.KindCurrent
		if !isCurrent && version.key.Kind != envelope.KindNoncurrent || isExpired(stored) {
			continue
		}
		if version.Summary, err = r.openSummary(stored); err != nil {
			return err
		}
		previous, isCurrentMarker := version.getSchedule(), isCurrent && version.DeleteMarker
		isOutdated := isCurrentMarker && (stored.ExpiresAt != 0 || rules.getMarkerExpiry(&version.Record) != 0)
		if !isCurrentMarker {
			rules.scheduleVersion(&version, policy, time.Now().Unix())
			isOutdated = version.getSchedule() != previous || rules.dependsOnTags(&version.Summary)
		}
		if clear(stored.Meta); isOutdated {
			visit(version.key, isCurrentMarker)
		}
	}
	return nil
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
		previous := version.getSchedule()
		if err := r.scheduleRecord(&version, nil); err != nil || version.getSchedule() == previous {
			return err
		}
		t.requireRevision(key, version.revision)
		return r.putRecord(&version)
	})
}
