package gateway

import (
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/listing"
)

// checkExpiryTime returns wire.ErrUnavailable if now, in Unix seconds, is more than
// wire.MaxClockOffset ahead of the cluster time, because live versions would count as expired.
func (r *userRequest) checkExpiryTime(now int64) error {
	return r.checkClockOffset(now, func(offset time.Duration) bool { return offset <= wire.MaxClockOffset })
}

// checkCreationTime returns wire.ErrUnavailable if now is more than wire.MaxClockOffset
// behind the cluster time, because a version written at now would expire early.
func (r *userRequest) checkCreationTime(now int64) error {
	return r.checkClockOffset(now, func(offset time.Duration) bool { return offset >= -wire.MaxClockOffset })
}

func (r *userRequest) checkClockOffset(now int64, isAcceptable func(time.Duration) bool) error {
	if offset, err := r.storage.GetClockOffset(time.Unix(now, 0)); err == nil && isAcceptable(offset) {
		return nil
	}
	// The key nodes' clocks may have stepped too. The update that carries the history also reports their time.
	if _, err := r.storage.FetchDefaultRuleHistory(r.ctx, time.Now()); err != nil {
		return fmt.Errorf("read the cluster time: %w: %w", err, wire.ErrUnavailable)
	}
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err != nil || isAcceptable(offset) {
		return err
	}
	return fmt.Errorf("%w: %w", wire.CheckClockOffset(offset), wire.ErrUnavailable)
}

// getListingTime returns the Unix time at which a listing hides expired entries. A clock that
// is ahead is an error only for uploads, and for a bucket that has or had lifecycle rules.
func (r *userRequest) getListingTime(view listing.View) (int64, error) {
	now := time.Now().Unix()
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err == nil && offset <= wire.MaxClockOffset {
		return now, nil
	}
	if _, err := r.loadConfig(); err != nil {
		return 0, err
	}
	rules, err := r.loadExpiryRules()
	if err != nil {
		return 0, err
	}
	hasHadRules := len(rules.rules) > 0 || len(rules.histories.Bucket) > 0 || len(rules.histories.Defaults) > 0
	if hasHadRules || view == listing.ViewUploads {
		return now, r.checkExpiryTime(now)
	}
	return r.limitToClusterTime(now), nil
}

// limitToClusterTime returns the earlier of now and the cluster time, or 0 if that is unknown.
func (r *userRequest) limitToClusterTime(now int64) int64 {
	offset, err := r.storage.GetClockOffset(time.Unix(now, 0))
	if err != nil {
		return 0
	}
	return now - int64(max(offset, 0)/time.Second)
}
