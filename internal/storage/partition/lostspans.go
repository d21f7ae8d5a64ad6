package partition

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/clock"
)

// This file keeps a partition from denying the existence of a record or config in storageapi.Fill.LostSpans.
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

// checkScanIsComplete fails if a lost record may match scan. Restores and merges see what exists.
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

// assumesLostConfig reports whether command relies on the default settings, although its user may have had
// others. Only a restore can write a config then, because a gateway must first read it.
func (a *applier) assumesLostConfig(command *storageapi.Command) bool {
	return command.ConfigRevision == 0 && len(command.NewConfig) == 0 &&
		a.transaction.GetState().Fill.LostSpans.Overlaps(storageapi.NewConfigSpan(command.User))
}

func deletesLostSpans(command *storageapi.Command) bool {
	return command.IsInternal && len(command.Mutations) > 0 && command.Mutations[0].Operation == storageapi.OperationDelete &&
		bytes.Equal(command.Mutations[0].Key, storageapi.LostSpansKey[:])
}

func (a *applier) removeLostSpans(user wire.StorageID) {
	if fill, span := &a.transaction.GetState().Fill, storageapi.NewPrefixSpan(user, nil); fill.LostSpans.Overlaps(span) {
		fill.LostSpans = fill.LostSpans.Subtract(storageapi.SpanSet{span})
	}
}

// replaceLostSpans gives the users that change completes the spans of change, in place of those from another backup.
func replaceLostSpans(fill, change *storageapi.Fill) {
	if len(fill.LostSpans)+len(change.LostSpans) == 0 {
		return
	}
	var completed []wire.Range
	for _, users := range change.Done {
		completed = append(completed, users.ListGaps(fill.Done)...)
	}
	kept := fill.LostSpans.Subtract(storageapi.NewRangeSpans(completed...))
	fill.LostSpans = storageapi.JoinSpans(slices.Concat(kept, change.LostSpans.SelectUsers(completed...))...)
}
