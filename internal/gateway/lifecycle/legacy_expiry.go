package lifecycle

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/expiry"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// limitLegacyDeadline makes the request's transaction fail once another gateway may have hidden a record that it has read.
func limitLegacyDeadline(r *userdata.Request, stored *storageapi.Expiry, schedule *expiry.Schedule, now int64) {
	if !stored.IsHint && r.GetClusterVersion() < wire.ClusterVersion5 {
		commit := &r.Transaction.Commit
		commit.Deadline = storageapi.FindNextTime(now, commit.Deadline, schedule.At, schedule.MarkerAt, schedule.ValueAt)
	}
}

// clearLegacyMarkerTime removes from stored, the expiry of current, a marker's time that depends on those
// of the older versions. It reports whether stored must be committed.
func clearLegacyMarkerTime(r *userdata.Request, current *userdata.Record, stored *storageapi.Expiry) bool {
	if stored.IsHint || current.HasSummaryExpiration {
		return false
	}
	hasMarkerTime := stored.At != 0 && (current.DeleteMarker || stored.MarkerAt != 0)
	if hasMarkerTime {
		stored.At = 0
	}
	// The new revision also makes a concurrent writer of release 0.5.0 read the older versions again.
	return hasMarkerTime || r.GetClusterVersion() < wire.ClusterVersion5
}

// isLegacyExpirationMarker reports whether stored is a result of planExpirationMarker from below wire.ClusterVersion5.
// Such a marker has no time, by which release 0.5.0 would remove it above an older version.
func isLegacyExpirationMarker(stored *userdata.Record) bool {
	return stored.IsCurrentMarker() && stored.Expiry.Source == storageapi.SourceFixed && !stored.Expiry.IsHint && !stored.Expiry.HasTimes()
}

// evaluateLegacyExpirationMarker returns the schedule that marker would have if it had been stored with its time.
func evaluateLegacyExpirationMarker(rules *userdata.ExpiryRules, marker *userdata.Record) expiry.Schedule {
	hint := marker.Expiry
	hint.At = max(time.UnixMilli(marker.ModifiedMillis).Unix(), hint.NotBefore)
	return rules.Evaluate(&marker.Record, marker.Key.Kind, &hint)
}
