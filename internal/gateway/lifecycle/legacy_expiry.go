package lifecycle

import (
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
