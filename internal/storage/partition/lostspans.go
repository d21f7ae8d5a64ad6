package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// This file keeps a partition from denying the existence of a record or config in storageapi.RecoveryState.LostSpans.
// Readers get the spans before they read the index, because a restore removes a span after it has written the records.

// checkLostSpans fails if the answer for a record depends on what the lost spans may hold.
func (found *lookup) checkLostSpans(nodeClock *clock.Clock) error {
	lostSpans := found.lostSpans
	if len(lostSpans) == 0 {
		return nil
	}
	mayBeLost := found.Revision == 0 && lostSpans.Overlaps(storageapi.NewPrefixSpan(found.User, found.Key))
	// After the grace period of the restore, the bucket's rules decide whether the record has expired.
	needsLostRules := found.configRevision == 0 && lostSpans.Overlaps(storageapi.NewConfigSpan(found.User)) &&
		storageapi.HasPassed(found.Expiry.NotBefore, nodeClock.Now().Add(wire.MaxClockOffset).Unix())
	if mayBeLost || needsLostRules {
		return wire.ErrLostInBackup
	}
	return nil
}

// checkScanIsComplete fails if a lost record may match scan. The scans of restores and merges are exempt: they list
// only the records that exist.
func (r *replica) checkScanIsComplete(scan *storageapi.Scan) error {
	if scan.IsForRestore || scan.ToleratesDamage && len(scan.Prefix) > 0 {
		return nil
	}
	lostSpans, err := r.partition.GetLostSpans(scan.User)
	if err == nil && lostSpans.Overlaps(storageapi.NewPrefixSpan(scan.User, scan.Prefix)) {
		return wire.ErrLostInBackup
	}
	return err
}

func (v *backupView) GetLostSpans() storageapi.SpanSet { return v.GetFill().LostSpans }
