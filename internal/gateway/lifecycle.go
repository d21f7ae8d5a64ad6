package gateway

import (
	"cmp"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

const secondsPerDay = 24 * 60 * 60

// expiryRules decides when records expire. Storage nodes do the deleting.
type expiryRules struct {
	rules    []s3api.LifecycleRule
	defaults *Config
}

// loadExpiryRules returns the rules for the request's transaction. If they are
// newer than its policy, storage refuses the commit.
func (r *userRequest) loadExpiryRules() (expiryRules, error) {
	if !r.transaction.policy.hasFlag(policyHasLifecycle) {
		return expiryRules{defaults: &r.config}, nil
	}
	config, err := r.loadConfig()
	if err != nil {
		return expiryRules{}, err
	}
	return expiryRules{config.Lifecycle, &r.config}, nil
}

// findShortestDays returns the least period that a rule sets for name, or zero.
func (e expiryRules) findShortestDays(name string, getDays func(s3api.LifecycleRule) int) (shortest int) {
	for _, rule := range e.rules {
		if days := getDays(rule); days > 0 && rule.Enabled && strings.HasPrefix(name, rule.Prefix) {
			shortest = min(days, cmp.Or(shortest, days))
		}
	}
	return shortest
}

// getVersionExpiry returns the Unix time at which a noncurrent version expires,
// or zero for never.
func (e expiryRules) getVersionExpiry(version *envelope.Summary) int64 {
	days := e.findShortestDays(version.Name, func(rule s3api.LifecycleRule) int { return rule.NoncurrentDays })
	if days = cmp.Or(days, e.defaults.Settings.NoncurrentVersionDays); days == 0 {
		return 0
	}
	return version.SupersededAt + int64(days)*secondsPerDay
}

// getUploadExpiry returns the Unix time at which an upload of name expires.
func (e expiryRules) getUploadExpiry(name string, initiated time.Time) int64 {
	if days := e.findShortestDays(name, func(rule s3api.LifecycleRule) int { return rule.AbortUploadDays }); days > 0 {
		return initiated.Unix() + int64(days)*secondsPerDay
	}
	return initiated.Add(e.defaults.UploadExpiry).Unix()
}

// rescheduleExpiries applies the current lifecycle rules to the noncurrent
// versions that have not expired yet.
func (r *userRequest) rescheduleExpiries() error {
	if !r.getPolicy().isVersioned() {
		return nil
	}
	cancel := r.extendTimeout()
	defer cancel()
	for after := []byte{}; after != nil; {
		var next []byte
		err := r.transact(envelope.ObjectID{}, func(*transaction) (err error) {
			next, err = r.reschedulePage(after)
			return err
		})
		if r.plaintext.Reset(); err != nil {
			return err
		}
		after = next
	}
	return nil
}

// reschedulePage adds to the transaction the rewrites for some of the records
// that follow the key after. It returns the key to continue after, or nil.
func (r *userRequest) reschedulePage(after []byte) (next []byte, err error) {
	const pageRecordCount, commitBytes = 1000, 1 << 20
	rules, err := r.loadExpiryRules()
	if err != nil {
		return nil, err
	}
	page, err := r.storage.Scan(r.ctx, storageapi.Scan{User: r.session.StorageID(), After: after, Limit: pageRecordCount})
	if err != nil {
		return nil, err
	}
	for _, stored := range page.Records {
		if err := r.rescheduleVersion(rules, &stored); err != nil {
			return nil, err
		}
		next = stored.Key
		if len(r.transaction.buffer) >= commitBytes {
			return next, nil
		}
	}
	if !page.More {
		return nil, nil
	}
	return next, nil
}

func (r *userRequest) rescheduleVersion(rules expiryRules, stored *storageapi.Record) error {
	key, err := envelope.ParseRecordKey(stored.Key)
	if err != nil || key.Kind != envelope.KindNoncurrent {
		return err
	}
	r.plaintext.Adopt(stored.Meta)
	summary, err := r.openSummary(stored)
	if err != nil || rules.getVersionExpiry(&summary) == stored.ExpiresAt {
		return err
	}
	version, err := r.loadRecord(key)
	if err != nil || !version.exists() {
		return err
	}
	version.expiresAt = rules.getVersionExpiry(&version.Summary)
	r.transaction.requireRevision(key, version.revision)
	return r.putRecord(&version)
}
